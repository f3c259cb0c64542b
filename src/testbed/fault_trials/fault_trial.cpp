#include "testbed/fault_trials/fault_trial.hpp"

#include "node/satellite/satellite_node.hpp"
#include "testbed/fault_trials/command_trial.hpp"
#include "testbed/fault_trials/delivery_trial.hpp"
#include "testbed/fault_trials/random_operator_errors.hpp"
#include "testbed/fault_trials/random_scenario.hpp"
#include "testbed/fault_trials/random_setup.hpp"
#include "testbed/fault_trials/simulated_operator.hpp"
#include "testbed/fault_trials/store_trial.hpp"
#include "testbed/random_trials/random_choices.hpp"
#include "testbed/random_trials/seed_runner.hpp"
#include "testbed/run_record/promise_checker.hpp"

namespace crossflow {
namespace {

std::string describe_progress(const SimulatedHost& host, const FileKey& key) {
  if (host.get_start_error()) return "its satellite fails to start: " + host.get_start_error()->message;
  SatelliteNode* satellite = host.get_satellite();
  const auto status = satellite != nullptr ? satellite->get_sender().get_status(key) : std::nullopt;
  if (!status) return "its satellite does not have it";
  return fmt::format("its state is {}, with {} of {} bytes sent and {} confirmed", to_string(status->state),
                     status->sent_bytes, status->size, status->confirmed_bytes);
}

void check_liveness(Simulation& simulation, const Scenario& scenario, TrialResult& result) {
  for (const RowIndex row : simulation.get_unfinished_rows()) {
    const SimulatedHost& host = simulation.get_hosts()[scenario.transfers[row].node];
    result.violations.push_back(
        {Promise::Drain, fmt::format("{} is unfinished {} s after the last fault: {}", describe_row(scenario, row),
                                     scenario.drain_s, describe_progress(host, scenario.get_file_key(row)))});
  }
}

void check_relay_memory(const RunRecord& record, TrialResult& result) {
  for (const NodeReport& report : record.observations.reports) {
    if (report.identity.role == Role::Ground ||
        report.node.max_relay_buffer_bytes <= record.scenario.relay_buffer_bytes)
      continue;
    result.violations.push_back({Promise::ExplicitRefusal,
                                 fmt::format("{} buffered {} bytes, and relay_buffer_bytes is {}", report.identity.name,
                                             report.node.max_relay_buffer_bytes, record.scenario.relay_buffer_bytes)});
  }
}

void count_recovery_paths(const RunRecord& record, FaultCounts& counts) {
  counts["files_released"] = record.observations.releases.size();
  for (const Delivery& delivery : record.deliveries) counts["files_refused"] += delivery.refusal_count > 0;
  for (const NodeReport& report : record.observations.reports) {
    counts["files_cancelled"] += report.node.sender.cancelled_files;
    counts["files_evicted"] += report.node.sender.evicted_files;
    counts["files_expired"] += report.node.sender.expired_files;
    counts["files_failed"] += report.node.sender.failed_files;
    counts["segments_corrupt"] += report.node.receiver.corrupt_segments;
    counts["segments_with_unknown_key"] += report.node.receiver.unknown_key_segments;
    counts["segments_restarted"] += report.node.sender.restarted_segments;
    counts["repair_symbols"] += report.node.sender.repair_symbols;
    counts["spilled_bytes"] += report.node.receiver.spilled_bytes;
  }
}

/// The store trial covers two copies together with the loss of a store's data.
bool draw_two_copies(std::uint64_t seed, std::size_t store_count, std::span<const OperatorErrorSetup> operator_errors,
                     Simulation& simulation) {
  const auto changes_store = [](const OperatorErrorSetup& setup) {
    return setup.kind >= OperatorErrorKind::StoreEmpty && setup.kind <= OperatorErrorKind::GroundRestored;
  };
  if (store_count < 2 || std::ranges::any_of(operator_errors, changes_store) ||
      RandomChoices(derive_seed(seed, 42)).draw_event(0.5))
    return false;
  std::vector<std::string> directories;
  for (std::size_t index = 0; index < store_count; ++index) directories.push_back(get_simulated_store_directory(index));
  const std::unique_ptr<FileSystem> file_system = simulation.get_store_disk().mount_observer();
  const auto store =
      open_simulated_store(simulation.get_catalog().connect(), *file_system, directories, {.seed = seed});
  CROSSFLOW_CHECK(store->get_guard().set_copy_count("", 2));
  simulation.get_store_auditor().require_second_copies();
  return true;
}

std::string format_time(std::optional<double> time_s) { return time_s ? fmt::format("at {:.2f} s", *time_s) : "never"; }

std::string format_final_state(Simulation& simulation, const RunRecord& record) {
  std::string text;
  for (RowIndex row = 0; row < record.deliveries.size(); ++row) {
    const Delivery& delivery = record.deliveries[row];
    text += fmt::format("row {:2} accepted {}, released {}, acknowledged {}\n", row, format_time(delivery.accepted_s),
                        format_time(delivery.released_s), format_time(delivery.acknowledged_s));
  }
  for (const SimulatedHost& host : simulation.get_hosts()) {
    const std::optional<NodeReport> report = host.get_report();
    if (!report) continue;
    const NodeStatistics& node = report->node;
    text += fmt::format(
        "{}: hop_distance {}, relay_buffer_bytes {}, original_symbols {}, repair_symbols {}, requests {}, replies {}, "
        "store_errors {} {}\n",
        report->identity.name, node.hop_distance ? std::to_string(*node.hop_distance) : "none", node.relay_buffer_bytes,
        node.sender.original_symbols, node.sender.repair_symbols, node.sender.requests, node.sender.replies,
        node.receiver.store_errors, node.receiver.last_store_error);
    for (const PortStatistics& port : node.ports) {
      const LinkStatus& status = port.status;
      if (!status.peer) continue;
      text += fmt::format(
          "  to {}: is_usable {}, capacity {:.0f}, planned_rate {:.0f}, credit_symbols {}, outstanding_symbols {}, "
          "unconfirmed_symbols {}\n",
          status.peer->name, status.is_usable, status.capacity.to_bytes_per_second(),
          port.planned_rate.to_bytes_per_second(), status.credit_symbols, status.outstanding_symbols,
          status.unconfirmed_symbols);
    }
  }
  return text;
}

TrialResult run_transfer_trial(Scenario& scenario, RandomSetup random_setup,
                               const std::vector<OperatorErrorSetup>& operator_errors) {
  TrialResult result{.log = format_random_setup(scenario, random_setup)};
  const std::size_t store_count = random_setup.setup.store_count;
  Simulation simulation(scenario, std::move(random_setup.setup));
  const bool has_two_copies = draw_two_copies(scenario.seed, store_count, operator_errors, simulation);
  OperatorRecord operator_record = run_with_operator(scenario, simulation, operator_errors);
  const RunRecord record = simulation.finish_run();

  result.violations = std::move(operator_record.violations);
  std::ranges::copy(record.violations, std::back_inserter(result.violations));
  result.operator_error_counts = std::move(operator_record.counts);
  result.log += operator_record.log;
  check_liveness(simulation, scenario, result);
  check_relay_memory(record, result);
  result.counts = simulation.get_fault_counts();
  result.counts["two_copies"] = has_two_copies ? 1 : 0;
  for (std::size_t index = 0; index < kLinkFaultKindCount; ++index) {
    const auto kind = static_cast<LinkFaultKind>(index);
    result.counts.emplace(to_string(kind), std::ranges::count(random_setup.link_faults, kind, &LinkFault::kind));
  }
  count_recovery_paths(record, result.counts);
  result.recovery_s = operator_record.end_s - scenario.duration_s;
  result.log += format_final_state(simulation, record);
  return result;
}

/// Repeats the transfers of `seed` with evictions and expiries.
void run_removal_trial(std::uint64_t seed, TrialResult& result) {
  Scenario scenario = make_random_scenario(seed);
  add_removal_terms(scenario);
  RandomSetup random_setup = make_random_setup(scenario);
  // An expiry time relies on the clock of either the satellite or the ground.
  const Role skewed_role = seed % 8 == 0 ? Role::Ground : Role::Satellite;
  std::vector<SimulatedFault>& faults = random_setup.setup.faults;
  std::erase_if(faults, [](const SimulatedFault& fault) { return fault.kind == FaultKind::ClockSkew; });
  for (const NodeIndex node : scenario.list_nodes(skewed_role)) {
    if (derive_seed(seed, node) % 2 == 0)
      faults.push_back(
          {FaultKind::ClockSkew, node, to_virtual_time(node % 4), from_seconds(scenario.duration_s / 2), 30});
  }
  std::vector<OperatorErrorSetup> operator_errors = draw_operator_errors(scenario, random_setup.setup);
  // The checker compares each outcome with the catalog, which these mistakes can take back.
  std::erase_if(operator_errors, [](const OperatorErrorSetup& error) {
    return error.kind >= OperatorErrorKind::StoreEmpty && error.kind <= OperatorErrorKind::CatalogLost;
  });
  TrialResult removal = run_transfer_trial(scenario, std::move(random_setup), operator_errors);
  for (Violation& violation : removal.violations)
    result.violations.emplace_back(std::move(violation)).message.insert(0, "with removal terms, ");
  for (const char* name : {"files_evicted", "files_expired"}) result.counts[name] = removal.counts[name];
  result.log += "With removal terms:\n" + removal.log;
}

}  // namespace

TrialResult run_fault_trial(std::uint64_t seed) {
  Scenario scenario = make_random_scenario(seed);
  RandomSetup random_setup = make_random_setup(scenario);
  const std::vector<OperatorErrorSetup> operator_errors = draw_operator_errors(scenario, random_setup.setup);
  TrialResult result = run_transfer_trial(scenario, std::move(random_setup), operator_errors);
  if (seed % 4 == 0) run_removal_trial(seed, result);
  run_delivery_trial(seed, result);
  run_command_trial(seed, result);
  run_store_trial(seed, result);
  return result;
}

std::string format_reproduction(std::uint64_t seed) { return format_reproduction("simulate-faults", seed); }

}  // namespace crossflow
