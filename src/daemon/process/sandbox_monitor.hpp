// Repairs the mounts of a service's sandbox by a restart. systemd creates those of ReadWritePaths= only at the start,
// so a directory that appears or is replaced later is read-only, and the process has no privilege to change that.
#pragma once

#include "daemon/configuration/configuration.hpp"

namespace crossflow {

/// Sends SIGTERM to this process once a store or the directory of a watch with `move` is read-only, and is another
/// directory than at this call. Has no effect unless CROSSFLOW_RESTARTS_ON_EXIT=1 says that a supervisor restarts the
/// process. Does not block.
void start_sandbox_monitor(const NodeConfiguration& configuration);

}  // namespace crossflow
