// `crossflow scenario generate`, which runs the Python package in tools/scenario_generator.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <filesystem>

#include "cli/common/exit_code.hpp"
#include "cli/testbed/testbed_commands.hpp"

namespace crossflow {
namespace {

/// The interpreter for which the distribution installs python3-numpy and python3-sgp4.
constexpr const char* kPython = "/usr/bin/python3";

Result<std::filesystem::path> find_tools_directory() {
  const std::filesystem::path binary_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  for (const char* relative_path : {"tools", "../share/crossflow/tools"}) {  // A build tree, then an installation.
    if (exists(binary_directory / relative_path / "scenario_generator")) return binary_directory / relative_path;
  }
  return make_error(ErrorCode::NotFound, "{}/../share/crossflow/tools/scenario_generator is not installed",
                    binary_directory.string());
}

/// Returns only on failure.
Result<> execute_generator(const std::vector<std::string>& arguments) {
  ASSIGN_OR_RETURN(const std::filesystem::path tools_directory, find_tools_directory());
  ::setenv("PYTHONPATH", tools_directory.c_str(), /*replace=*/1);
  // -P keeps the working directory out of the module search path.
  std::vector<const char*> command = {kPython, "-B", "-P", "-m", "scenario_generator"};
  for (const std::string& argument : arguments) command.push_back(argument.c_str());
  command.push_back(nullptr);
  ::execv(kPython, const_cast<char* const*>(command.data()));
  return make_error(ErrorCode::Io, "cannot run {}: {}", kPython, std::strerror(errno));
}

}  // namespace

void add_scenario_commands(CLI::App& app, int& exit_code) {
  CLI::App* scenario =
      app.add_subcommand("scenario", "Create scenarios for simulate and emulate")->require_subcommand(1);
  CLI::App* generate = scenario->add_subcommand("generate", "Generate a scenario from orbits and station sites");
  generate->prefix_command()->set_help_flag();
  generate->callback([generate, &exit_code] { exit_code = report_result(execute_generator(generate->remaining())); });
}

}  // namespace crossflow
