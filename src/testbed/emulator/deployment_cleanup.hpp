// Removes what a run has generated, and preserves the files that a user has sent through its nodes.
#pragma once

#include "testbed/emulator/deployment.hpp"

namespace crossflow {

/// Removes keys, spools and other state, and the store unless `keeps_store`. Configurations and logs remain. No node
/// may be running.
///
/// A spooled file that is not the scenario's is first copied to a new directory `undelivered-*` of the output
/// directory. A spool for which that fails remains, as does a store that has such a file. Prints the path of everything
/// it preserves.
void remove_deployment_state(const Deployment& deployment, bool keeps_store);

}  // namespace crossflow
