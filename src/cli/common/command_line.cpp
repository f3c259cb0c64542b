#include "cli/common/command_line.hpp"

#include <CLI/CLI.hpp>
#include <exception>

#include "cli/common/exit_code.hpp"

namespace crossflow {
namespace {

int run_command(const std::string& program_name, int argument_count, char** arguments,
                const CommandRegistrar& add_commands) {
  CLI::App app("Crossflow delivers files from a satellite mesh to the ground.", program_name);
  app.set_version_flag("--version", program_name + " " CROSSFLOW_VERSION);
  app.footer("Exit codes: 0 success, 1 failure, 2 bad input, 3 no space, 4 unavailable, 5 not found, 6 conflict.");
  app.require_subcommand(0, 1);
  int exit_code = kExitSuccess;
  add_commands(app, exit_code);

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

int run_command_line(const char* program_name, int argument_count, char** arguments,
                     const CommandRegistrar& add_commands) {
  try {
    return run_command(program_name, argument_count, arguments, add_commands);
  } catch (const std::exception& exception) {
    return report_error({ErrorCode::Io, exception.what()});
  }
}

}  // namespace crossflow
