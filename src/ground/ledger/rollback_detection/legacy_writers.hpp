// Finds ground nodes of version 0.2.0 through the store, because one that shares no station sends no telemetry here.
#pragma once

#include "ground/ledger/rollback_detection/store_history.hpp"

namespace crossflow {

/// Returns the readable ledger records of the releases of the last entry of the history chain `directory` that adds
/// any. The search skips a bounded number of entries.
Result<std::vector<LedgerRecord>> read_last_releases(StoreBackend& backend, const HistoryDirectory& directory);

/// Returns the name of the node that has signed a release, or nullopt if that node is known to be upgraded or revoked.
using SignerLookup = std::function<std::optional<std::string>(const LedgerRecord&)>;

/// Version 0.2.0 takes a packed history entry for a loss.
struct LegacyWriters {
  bool has_recent_release = false;  ///< A history chain ends with a recent release by that version.
  std::vector<std::string> names;   ///< The nodes whose latest release was committed by that version.
};

Result<LegacyWriters> find_legacy_writers(StoreBackend& backend, const std::function<bool(WallTime)>& is_recent,
                                          const SignerLookup& find_unseen_signer);

}  // namespace crossflow
