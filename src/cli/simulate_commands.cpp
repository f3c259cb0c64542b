// `crossflow simulate`.
#include <CLI/CLI.hpp>

#include "cli/exit_code.hpp"
#include "cli/run_options.hpp"
#include "testbed/simulator/simulate_command.hpp"

namespace crossflow {
namespace {

int report_verdict(const Result<bool>& has_passed) {
  return report_result(has_passed.map([](bool is_success) { return is_success ? kExitSuccess : kExitFailure; }));
}

}  // namespace

void add_simulate_commands(CLI::App& app, int& exit_code) {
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

}  // namespace crossflow
