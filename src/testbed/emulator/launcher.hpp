// Runs this host's nodes through the phases of a run: start-up, onboard files, warm-up, the run itself, and the audit.
#pragma once

#include "testbed/emulator/deployment.hpp"
#include "testbed/emulator/host_record.hpp"

namespace crossflow {

class LiveReport;

/// Returns `history` with this run added, or nullopt after a stop signal before time 0. No node is running when it
/// returns.
Result<std::optional<HostRecord>> run_local_nodes(const Deployment& deployment, const EmulationOptions& options,
                                                  const HostRecord& history, LiveReport& live_report);

}  // namespace crossflow
