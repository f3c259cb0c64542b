// Recovers from the ledger what a gap of the release log has listed.
#pragma once

#include "ground/releases/release_feed.hpp"

namespace crossflow {

/// Returns the file IDs of the tenant's releases from the start time of `feed` on that `feed` lacks. That must have a
/// new cursor. Includes each such file whose ledger record is unreadable. Reads the whole log, and lists the ledger.
/// Omits the stores whose indices are in `failed_stores`.
Result<std::vector<std::string>> list_unlogged_files(DeliveryStore& store, const std::string& tenant, ReleaseFeed feed,
                                                     const std::set<std::size_t>& failed_stores = {});

/// These keep the `checked_heads` of ReleaseFeed::list_unlogged_last_files() in the store. Their loss costs only time.
LogHeads read_checked_heads(StoreBackend& records, const std::string& tenant, std::size_t store_count);
void save_checked_heads(StoreBackend& records, const LogHeads& checked_heads, const LogHeads& saved_heads);

}  // namespace crossflow
