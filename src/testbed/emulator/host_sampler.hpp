// Records what the cores and the disks of this host do during a run.
#pragma once

#include "testbed/emulator/node_processes.hpp"

namespace crossflow {

/// Samples from now until the end of the run. Each sample counts from the first. `processes` must outlive the loop.
void start_host_sampling(const RunContext& context, const NodeProcesses& processes);

}  // namespace crossflow
