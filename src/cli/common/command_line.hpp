// Parses the arguments of an executable and runs the selected subcommand.
#pragma once

#include <functional>

namespace CLI {
class App;
}

namespace crossflow {

/// Registers subcommands, whose callbacks store their result in `exit_code`.
using CommandRegistrar = std::function<void(CLI::App& app, int& exit_code)>;

/// Returns the exit code of the process.
int run_command_line(const char* program_name, int argument_count, char** arguments,
                     const CommandRegistrar& add_commands);

}  // namespace crossflow
