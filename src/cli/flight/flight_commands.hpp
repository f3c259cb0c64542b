// The subcommands that a satellite needs.
#pragma once

#include "cli/common/command_line.hpp"

namespace crossflow {

struct DaemonComponents;

/// `components` must outlive `app`.
void add_node_commands(CLI::App& app, int& exit_code, const DaemonComponents& components);
void add_client_commands(CLI::App& app, int& exit_code);

}  // namespace crossflow
