#include "cli/common/command_line.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <exception>
#include <iostream>
#include <span>

#include "cli/common/exit_code.hpp"

namespace crossflow {
namespace {

/// Makes each operation on a closed standard stream fail. Its number would otherwise go to the next file or socket.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

/// Returns false if any write to standard output has failed.
bool flush_standard_output() {
  return std::cout.flush().good() && std::fflush(stdout) == 0 && std::ferror(stdout) == 0;
}

void ignore_environment(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) option->envname("");
  for (CLI::App* child : command.get_subcommands([](CLI::App* /*command*/) { return true; }))
    ignore_environment(*child);
}

/// CLI11 also reads the environment for subcommands that are not selected. Siblings share their variables, so that
/// would overwrite an explicit option.
void limit_environment_to_selected_subcommand(CLI::App& parent) {
  const std::vector<CLI::App*> commands = parent.get_subcommands([](CLI::App* /*command*/) { return true; });
  for (CLI::App* command : commands) {
    limit_environment_to_selected_subcommand(*command);
    command->preparse_callback([commands, command](std::size_t /*argument_count*/) {
      for (CLI::App* sibling : commands) {
        if (sibling != command) ignore_environment(*sibling);
      }
    });
  }
}

/// CLI11 reads "[a,b]" as the two values a and b, and "++" as the end of a subcommand. This suffix, which no argument
/// can contain, hides both forms from it.
constexpr char kLiteralSuffix = '\0';

/// Returns the arguments in the reverse order that CLI11 expects.
std::vector<std::string> escape_arguments(std::span<char*> arguments) {
  std::vector<std::string> escaped(arguments.begin(), arguments.end());
  bool accepts_options = true;
  for (std::string& argument : escaped) {
    accepts_options = accepts_options && argument != "--";
    // CLI11 would take the next argument for the value.
    if (accepts_options && argument.starts_with("--") && argument.find('=') == argument.size() - 1)
      throw CLI::ValidationError(argument, "the value is empty");
    if (argument == "++" || argument.ends_with(']')) argument += kLiteralSuffix;
  }
  std::ranges::reverse(escaped);
  return escaped;
}

/// Makes each option remove kLiteralSuffix. A named option refuses an empty value, as an unset shell variable gives,
/// because CLI11 converts that to zero or to the default.
void add_value_filters(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const auto filter_value = [allows_empty = option->get_positional()](std::string& value) {
      if (value.ends_with(kLiteralSuffix)) value.pop_back();
      return std::string(value.empty() && !allows_empty ? "the value is empty" : "");
    };
    option->transform(CLI::Validator(filter_value, ""));
  }
  for (CLI::App* child : command.get_subcommands([](CLI::App* /*command*/) { return true; })) add_value_filters(*child);
}

int run_command(const std::string& program_name, int argument_count, char** arguments,
                const CommandRegistrar& add_commands) {
  CLI::App app("Crossflow delivers files from a satellite mesh to the ground.", program_name);
  app.set_version_flag("--version", program_name + " " CROSSFLOW_VERSION);
  app.footer("Exit codes: 0 success, 1 failure, 2 bad input, 3 no space, 4 unavailable, 5 not found, 6 conflict.");
  app.require_subcommand(0, 1);
  int exit_code = kExitSuccess;
  add_commands(app, exit_code);
  limit_environment_to_selected_subcommand(app);
  add_value_filters(app);

  try {
    app.parse(escape_arguments({arguments + std::min(argument_count, 1), arguments + argument_count}));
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
  reserve_standard_descriptors();
  try {
    const int exit_code = run_command(program_name, argument_count, arguments, add_commands);
    if (exit_code != kExitSuccess || flush_standard_output()) return exit_code;
    return report_error({ErrorCode::Io, "cannot write to standard output, so the output is incomplete"});
  } catch (const std::exception& exception) {
    return report_error({ErrorCode::Io, exception.what()});
  }
}

}  // namespace crossflow
