// The subcommands that generate, run and report scenarios.
#pragma once

#include "cli/common/command_line.hpp"

namespace crossflow {

void add_emulate_commands(CLI::App& app, int& exit_code);
void add_simulate_commands(CLI::App& app, int& exit_code);
void add_scenario_commands(CLI::App& app, int& exit_code);
void add_report_commands(CLI::App& app, int& exit_code);

}  // namespace crossflow
