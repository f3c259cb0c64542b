#include "testbed/emulator/emulator.hpp"

#include "testbed/emulator/deployment_cleanup.hpp"
#include "testbed/emulator/host_record_file.hpp"
#include "testbed/emulator/launcher.hpp"
#include "testbed/report/live_report.hpp"
#include "testbed/run_record/run_directory.hpp"
#include "testbed/run_record/time_table.hpp"

namespace crossflow {
namespace {

constexpr double kUnlimitedSeconds = 1e9;
constexpr double kMaxStartDelaySeconds = 86'400;

Result<> check_fault_actions(const Scenario& scenario) {
  const auto fault = std::ranges::find_if(scenario.faults, is_simulation_only, &ScenarioFault::action);
  if (fault == scenario.faults.end()) return {};
  return make_error(ErrorCode::InvalidArgument, "faults.csv: the action {} ({} at {} s) needs `crossflow simulate`",
                    to_string(fault->action), scenario.nodes[fault->node].name, fault->at_s);
}

Result<> check_start_time(const HostOptions& hosts) {
  const double now_s = to_seconds(WallTime::clock::now().time_since_epoch());
  if (!hosts.is_distributed() || (hosts.start_time_s > now_s && hosts.start_time_s < now_s + kMaxStartDelaySeconds))
    return {};
  return make_error(ErrorCode::InvalidArgument,
                    "--start-time {} must be within a day after the current Unix time {:.0f}", hosts.start_time_s,
                    now_s);
}

/// The links that are up at the end of the scenario stay up.
void extend_final_links(Scenario& scenario) {
  const double end_s = scenario.get_end_s();
  std::erase_if(scenario.links, [end_s](const ScenarioLink& link) { return link.start_s >= end_s; });
  for (ScenarioLink& link : scenario.links) {
    if (link.end_s < end_s) continue;
    link.end_s = kUnlimitedSeconds;
    link.planned_end_s.reset();
  }
}

Result<RunVerdict> publish_record(const RunRecord& record, const std::string& directory) {
  RETURN_IF_ERROR(write_run_record(record, directory));
  fmt::print("\n{}The run record is in {}.\n", format_run_summary(record), directory);
  if (!record.has_passed()) return RunVerdict::Failed;
  return record.description.is_finished ? RunVerdict::Passed : RunVerdict::Interrupted;
}

/// Returns an empty record, or the checkpoint that a resumed launcher continues.
Result<HostRecord> load_history(const Deployment& deployment, const EmulationOptions& options) {
  const Scenario& scenario = deployment.scenario;
  const HostRecord empty_record{.scenario_fingerprint = compute_scenario_fingerprint(scenario),
                                .overrides = options.run.overrides,
                                .protocol = options.run.protocol,
                                .start_time_s = options.hosts.start_time_s,
                                .host_count = std::max<std::size_t>(1, options.hosts.addresses.size()),
                                .host_index = options.hosts.index};
  if (!options.hosts.is_resumed) return empty_record;
  // Decode events and removed files since the checkpoint cannot be observed again.
  if (std::ranges::any_of(scenario.list_nodes(Role::Ground),
                          [&](NodeIndex node) { return deployment.is_local(node); }) ||
      (deployment.has_s3_store && !options.keeps_files)) {
    return make_error(ErrorCode::InvalidArgument,
                      "--resume needs a host without ground nodes, and --keep-files with an S3 store");
  }
  ASSIGN_OR_RETURN(HostRecord record, read_host_record(deployment.output_directory));
  if (!is_same_run(record, empty_record) || record.host_index != options.hosts.index || record.is_finished) {
    return make_error(ErrorCode::InvalidArgument, "--resume needs the scenario and options of the unfinished run in {}",
                      options.run.output_directory);
  }
  RETURN_IF_ERROR(validate_host_record(record, scenario));
  record.observations.releases.clear();  // The final scan of the store finds them again.
  record.unexpected_exits.push_back(
      fmt::format("host {} was resumed from its checkpoint at {:.1f} s", record.host_index, record.end_s));
  return record;
}

Result<RunVerdict> publish_host_record(const HostRecord& record, const std::string& directory) {
  RETURN_IF_ERROR(write_host_record(record, directory));
  fmt::print("The part of host {} is in {}/{}. Check all {} parts with `crossflow merge`.\n", record.host_index,
             directory, kPartialRecordFileName, record.host_count);
  return record.is_finished ? RunVerdict::Passed : RunVerdict::Interrupted;
}

/// Runs the nodes, and writes the final record.
Result<RunVerdict> run_deployment(const Deployment& deployment, const EmulationOptions& options,
                                  const HostRecord& history, LiveReport& live_report) {
  const std::string& directory = options.run.output_directory;
  Result<std::optional<HostRecord>> result = run_local_nodes(deployment, options, history, live_report);
  remove_deployment_state(deployment, /*keeps_store=*/options.keeps_files || options.keeps_running);
  ASSIGN_OR_RETURN(std::optional<HostRecord> host, std::move(result));
  if (!host) return RunVerdict::Interrupted;
  if (options.hosts.is_distributed()) return publish_host_record(*host, directory);

  std::vector<HostRecord> hosts;
  hosts.push_back(std::move(*host));
  const RunRecord record = evaluate_host_records(deployment.scenario, std::move(hosts), 0);
  // The printed summary covers only the scenario's files.
  if (options.keeps_running && deployment.scenario.transfers.empty())
    return write_run_record(record, directory).map([] { return RunVerdict::Passed; });
  ASSIGN_OR_RETURN(const RunVerdict verdict, publish_record(record, directory));
  return options.keeps_running && verdict == RunVerdict::Interrupted ? RunVerdict::Passed : verdict;
}

}  // namespace

Result<RunVerdict> run_emulation(const EmulationOptions& options) {
  const std::string& directory = options.run.output_directory;
  ASSIGN_OR_RETURN(Scenario scenario, read_scenario(options.run.scenario_directory, options.run.overrides));
  RETURN_IF_ERROR(check_fault_actions(scenario));
  if (!options.hosts.is_resumed) RETURN_IF_ERROR(check_start_time(options.hosts));
  if (options.keeps_running) extend_final_links(scenario);
  ASSIGN_OR_RETURN(const FileDescriptor lock,
                   options.hosts.is_resumed ? lock_run_directory(directory) : claim_run_directory(directory));
  ASSIGN_OR_RETURN(const Deployment deployment, create_deployment(scenario, options));
  ASSIGN_OR_RETURN(const HostRecord history, load_history(deployment, options));

  LiveReport live_report(deployment.output_directory);
  Result<RunVerdict> verdict = run_deployment(deployment, options, history, live_report);
  std::fflush(stdout);
  live_report.publish_outcome(verdict ? "" : verdict.error().message);
  return verdict;
}

Result<RunVerdict> merge_emulation(const MergeOptions& options) {
  ASSIGN_OR_RETURN(std::vector<HostRecord> hosts, read_host_records(options.part_directories));
  ASSIGN_OR_RETURN(Scenario scenario, read_scenario(options.scenario_directory, hosts.front().overrides));
  for (const HostRecord& host : hosts) RETURN_IF_ERROR(validate_host_record(host, scenario));
  if (!options.measured_scenario_directory.empty()) {
    ASSIGN_OR_RETURN(Scenario measured, read_scenario(options.measured_scenario_directory, hosts.front().overrides));
    if (!std::ranges::equal(measured.nodes, scenario.nodes, {}, &ScenarioNode::name, &ScenarioNode::name)) {
      return make_error(ErrorCode::InvalidArgument, "--measured-scenario {} has other nodes than {}",
                        options.measured_scenario_directory, options.scenario_directory);
    }
    scenario.links = std::move(measured.links);
    scenario.name += " with measured links";
  }
  for (const std::string& directory : options.part_directories) {
    if (std::error_code error; std::filesystem::equivalent(directory, options.output_directory, error)) {
      return make_error(ErrorCode::InvalidArgument, "--output {} is one of the parts; choose another directory",
                        directory);
    }
  }
  ASSIGN_OR_RETURN(const FileDescriptor lock, claim_run_directory(options.output_directory));
  const RunRecord record = evaluate_host_records(scenario, std::move(hosts), options.clock_tolerance_s);
  fmt::print("{}", format_time_table(record));
  return publish_record(record, options.output_directory);
}

}  // namespace crossflow
