// Each function registers one group of subcommands, whose callbacks store their result in `exit_code`.
#pragma once

namespace CLI {
class App;
}

namespace crossflow {

// Client.
void add_node_commands(CLI::App& app, int& exit_code);
void add_client_commands(CLI::App& app, int& exit_code);

// Operations.
void add_releases_commands(CLI::App& app, int& exit_code);
void add_keys_commands(CLI::App& app, int& exit_code);
void add_policy_commands(CLI::App& app, int& exit_code);
void add_plan_commands(CLI::App& app, int& exit_code);

// Testbed.
void add_emulate_commands(CLI::App& app, int& exit_code);
void add_simulate_commands(CLI::App& app, int& exit_code);
void add_scenario_commands(CLI::App& app, int& exit_code);
void add_report_commands(CLI::App& app, int& exit_code);

}  // namespace crossflow
