// Recovers from the ledger what a gap of the release log has listed.
#pragma once

#include "releases/release_feed.hpp"

namespace crossflow {

/// Returns the file IDs of the tenant's releases from the start time of `feed` on that `feed` lacks. That must have a
/// new cursor. Includes each such file whose ledger record is unreadable. Reads the whole log, and lists the ledger.
Result<std::vector<std::string>> list_unlogged_files(DeliveryStore& store, const std::string& tenant, ReleaseFeed feed);

}  // namespace crossflow
