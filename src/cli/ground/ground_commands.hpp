// The subcommands of a fleet's operator and tenants.
#pragma once

#include "cli/common/command_line.hpp"

namespace crossflow {

void add_releases_commands(CLI::App& app, int& exit_code);
void add_store_commands(CLI::App& app, int& exit_code);
void add_fleet_commands(CLI::App& app, int& exit_code);
void add_inventory_commands(CLI::App& app, int& exit_code);
void add_keys_commands(CLI::App& app, int& exit_code);
void add_policy_commands(CLI::App& app, int& exit_code);
void add_plan_commands(CLI::App& app, int& exit_code);

}  // namespace crossflow
