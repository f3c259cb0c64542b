// `crossflow simulate`, `simulate-faults` and `simulate-fleets`.
#include <CLI/CLI.hpp>

#include "cli/common/exit_code.hpp"
#include "cli/testbed/run_options.hpp"
#include "testbed/fault_trials/trials_command.hpp"
#include "testbed/fleet_trials/fleets_command.hpp"
#include "testbed/simulator/simulate_command.hpp"

namespace crossflow {
namespace {

int report_verdict(const Result<bool>& has_passed) {
  return report_result(has_passed.map([](bool is_success) { return is_success ? kExitSuccess : kExitFailure; }));
}

void add_simulate_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<SimulateOptions>();
  CLI::App* command = app.add_subcommand("simulate", "Run a scenario in one process, in virtual time");
  add_run_options(*command, options->run);
  command->add_flag_callback(
      "--no-payload", [options] { options->has_payload = false; },
      "Keep packets, lengths and ranks, but skip file bytes, hashes and ciphers");
  command->add_option("--threads", options->thread_count, "Threads that step the nodes; no score depends on it")
      ->check(CLI::Range(1, 1024));
  command->footer("Exit codes: 0 every promise held, 1 a promise was violated, 2 bad input.");
  command->callback([options, &exit_code] { exit_code = report_verdict(simulate_scenario(*options)); });
}

void add_trials_options(CLI::App& command, TrialsOptions& options, const std::string& verbose_description) {
  command.add_option("--seed", options.first_seed, "The first seed")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command.add_option("--count", options.seed_count, "The number of consecutive seeds")
      ->check(CLI::Range(1, 100'000'000))
      ->capture_default_str();
  command.add_option("--threads", options.thread_count, "Seeds that run at once; the default is the core count")
      ->check(CLI::Range(1, 1024));
  command.add_flag("-v,--verbose", options.is_verbose, verbose_description);
  command.footer("Exit codes: 0 every seed passed, 1 a seed failed, 2 bad input.");
}

void add_faults_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<TrialsOptions>();
  CLI::App* command = app.add_subcommand("simulate-faults", "Check the promises on random fleets under random faults");
  add_trials_options(*command, *options, "Print each seed's links, files, faults and final state");
  command->callback([options, &exit_code] { exit_code = report_verdict(run_fault_trials(*options)); });
}

void add_fleets_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<FleetsOptions>();
  CLI::App* command = app.add_subcommand("simulate-fleets", "Check fairness, efficiency and latency on random fleets");
  add_trials_options(*command, options->trials, "Print each fleet, its scores over time and its worst window");
  add_mesh_options(*command, options->trial.protocol);
  command->add_option("--max-satellites", options->max_satellite_count, "Skip the seeds of larger fleets")
      ->check(CLI::PositiveNumber);
  command->add_option_function<std::string>(
      "-o,--output", [options](const std::string& path) { options->trial.output_directory = path; },
      "Directory for each seed's scenarios and run records");
  command->callback([options, &exit_code] { exit_code = report_verdict(run_fleet_trials(*options)); });
}

}  // namespace

void add_simulate_commands(CLI::App& app, int& exit_code) {
  add_simulate_command(app, exit_code);
  add_faults_command(app, exit_code);
  add_fleets_command(app, exit_code);
}

}  // namespace crossflow
