// The command-line options that `emulate` and `simulate` share.
#pragma once

#include "cli/testbed/testbed_commands.hpp"
#include "testbed/run_record/run_options.hpp"

namespace crossflow {

/// Adds SCENARIO, --output, --scale, --routing, --coding and the tuning options. `options` must outlive the parse.
void add_run_options(CLI::App& command, RunOptions& options);
/// Adds only --routing and --poll-interval-ms.
void add_mesh_options(CLI::App& command, ProtocolOptions& protocol);

}  // namespace crossflow
