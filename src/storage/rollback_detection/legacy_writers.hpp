// Finds ground nodes of version 0.2.0 through the store, because one that shares no station sends no telemetry here.
#pragma once

#include "storage/rollback_detection/store_history.hpp"

namespace crossflow {

/// Returns the readable ledger records of the releases of the last entry of the history chain `directory` that adds
/// any. The search skips a bounded number of entries.
Result<std::vector<LedgerRecord>> read_last_releases(StoreBackend& backend, const HistoryDirectory& directory);

/// Returns whether a history chain ends with a release that `is_recent` and was committed by version 0.2.0. Such a node
/// takes a packed history entry for a loss.
Result<bool> has_recent_legacy_writer(StoreBackend& backend, const std::function<bool(WallTime)>& is_recent);

}  // namespace crossflow
