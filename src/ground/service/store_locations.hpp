// Turns a ground node's configuration into its stores.
#pragma once

#include "daemon/configuration/configuration.hpp"
#include "node/ground/store_supervisor.hpp"

namespace crossflow {

/// Touches no store. Fails only for what needs a restart to correct, such as a malformed location.
Result<GroundStores> configure_stores(const NodeConfiguration& configuration,
                                      const std::stop_token& read_stop_token = {});
/// Fails if the node has run before, and store.locations has more entries than its catalog. A catalog that cannot be
/// read is no failure.
Result<> check_store_count(const NodeConfiguration& configuration);

}  // namespace crossflow
