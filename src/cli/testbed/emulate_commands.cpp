// `crossflow emulate` and `crossflow merge`.
#include <CLI/CLI.hpp>

#include "cli/common/exit_code.hpp"
#include "cli/testbed/run_options.hpp"
#include "testbed/emulator/emulator.hpp"

namespace crossflow {
namespace {

constexpr int kExitInterrupted = 130;
constexpr const char* kExitCodeHelp =
    "Exit codes: 0 every promise held, 1 a promise was violated, 2 bad input or the run could not be carried out, 130 "
    "interrupted.";

/// Exit code 1 is reserved for a violation.
int report_verdict(const Result<RunVerdict>& verdict) {
  if (!verdict) return report_error({ErrorCode::InvalidArgument, verdict.error().message});
  if (*verdict == RunVerdict::Interrupted) return kExitInterrupted;
  return *verdict == RunVerdict::Passed ? kExitSuccess : kExitFailure;
}

CLI::Option* add_host_options(CLI::App& command, HostOptions& options) {
  command.option_defaults()->group("Across several hosts");
  CLI::Option* hosts = command.add_option("--hosts", options.addresses, "Names or IPv4 addresses, separated by commas");
  hosts->delimiter(',')->allow_extra_args(false);
  for (CLI::Option* option :
       {command.add_option("--host-index", options.index, "This host's index in --hosts, from 0"),
        command.add_option("--start-time", options.start_time_s, "The Unix time of second 0"),
        command.add_option("--keys", options.key_directory, "A copy of one `crossflow keys init` directory")}) {
    hosts->needs(option->needs(hosts));
  }
  command.add_option("--first-port", options.first_port, "First UDP port; a host uses one for each of its nodes")
      ->capture_default_str()
      ->check(CLI::Range(1, 65'535))
      ->needs(hosts);
  command.add_option("--pack-bytes", options.pack_bytes, "Join packets for another host into datagrams of this size")
      ->check(CLI::Range(0, 65'507))
      ->needs(hosts);
  command.add_option("--placement", options.placement_path, "A CSV table with the host index of each node")
      ->needs(hosts);
  command.add_flag("--resume", options.is_resumed, "Rejoin the run after this host has lost power")->needs(hosts);
  return hosts;
}

void add_emulate_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<EmulationOptions>();
  CLI::App* command = app.add_subcommand("emulate", "Run a scenario in real time, with one process per node");
  add_run_options(*command, options->run);
  command->add_flag("--keep-files", options->keeps_files, "Leave the delivered files in the store");
  CLI::Option* keep_running =
      command->add_flag("--keep-running", options->keeps_running, "Run until Ctrl-C, to send your own files");
  command
      ->add_option("--store", options->store_locations,
                   "A directory or s3://BUCKET/PREFIX for the store; may be repeated")
      ->allow_extra_args(false);
  command->add_option("--catalog", options->catalog, "The postgresql:// URI of an empty database. Default: SQLite");
  command
      ->add_option("--node-executable", options->node_executable,
                   "The crossflow-testbed of another build, or the crossflow of 0.3.0")
      ->check(CLI::ExistingFile);
  command
      ->add_option("--sample-program", options->sampled_programs,
                   "Report the CPU time of the processes with this name; may be repeated")
      ->allow_extra_args(false);
  CLI::Option* warm_up =
      command->add_option("--warm-up", options->warm_up_s, "Seconds of control traffic before time 0");
  warm_up->capture_default_str()->check(CLI::Range(0.0, kWarmUpSeconds));
  CLI::Option* report_port = command->add_option("--report-port", options->report_port,
                                                 "Loopback TCP port of the live report (default: any free one)");
  add_host_options(*command, options->hosts)->excludes(keep_running, warm_up, report_port);
  command->footer(kExitCodeHelp);
  command->callback([options, &exit_code] { exit_code = report_verdict(run_emulation(*options)); });
}

void add_merge_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<MergeOptions>();
  CLI::App* command = app.add_subcommand("merge", "Combine and check the parts of an emulation across several hosts");
  command->add_option("scenario", options->scenario_directory, "The scenario directory")->required();
  command->add_option("parts", options->part_directories, "The output directory of each host")->required();
  command->add_option("-o,--output", options->output_directory, "Directory for the run record")->required();
  command->add_option("--measured-scenario", options->measured_scenario_directory,
                      "Score against the links of this copy of the scenario");
  command->add_option("--clock-tolerance", options->clock_tolerance_s, "Seconds by which the hosts' clocks may differ")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 10.0));
  command->footer(kExitCodeHelp);
  command->callback([options, &exit_code] { exit_code = report_verdict(merge_emulation(*options)); });
}

}  // namespace

void add_emulate_commands(CLI::App& app, int& exit_code) {
  add_emulate_command(app, exit_code);
  add_merge_command(app, exit_code);
}

}  // namespace crossflow
