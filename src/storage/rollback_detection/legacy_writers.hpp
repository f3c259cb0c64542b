// Finds ground nodes of version 0.2.0 through the store, because one that shares no station sends no telemetry here.
#pragma once

#include "storage/store/store_backend.hpp"

namespace crossflow {

/// Returns whether a history chain ends with a release that `is_recent` and was committed by version 0.2.0. Such a node
/// takes a packed history entry for a loss.
Result<bool> has_recent_legacy_writer(StoreBackend& backend, const std::function<bool(WallTime)>& is_recent);

}  // namespace crossflow
