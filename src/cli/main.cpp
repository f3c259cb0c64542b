#include <CLI/CLI.hpp>
#include <exception>

#include "cli/commands.hpp"
#include "cli/exit_code.hpp"

namespace crossflow {
namespace {

int run_command(int argument_count, char** arguments) {
  CLI::App app("Crossflow delivers files from a satellite mesh to the ground.", "crossflow");
  app.set_version_flag("--version", "crossflow " CROSSFLOW_VERSION);
  app.footer("Exit codes: 0 success, 1 failure, 2 bad input, 3 no space, 4 unavailable, 5 not found, 6 conflict.");
  app.require_subcommand(0, 1);
  int exit_code = kExitSuccess;

  // Client.
  add_node_commands(app, exit_code);
  add_client_commands(app, exit_code);

  // Operations.
  add_releases_commands(app, exit_code);
  add_keys_commands(app, exit_code);
  add_policy_commands(app, exit_code);
  add_plan_commands(app, exit_code);

  // Testbed.
  add_emulate_commands(app, exit_code);
  add_simulate_commands(app, exit_code);
  add_scenario_commands(app, exit_code);
  add_report_commands(app, exit_code);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitSuccess : kExitBadInput;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return kExitBadInput;
  }
  return exit_code;
}

}  // namespace
}  // namespace crossflow

int main(int argc, char** argv) {
  try {
    return crossflow::run_command(argc, argv);
  } catch (const std::exception& exception) {
    return crossflow::report_error({crossflow::ErrorCode::Io, exception.what()});
  }
}
