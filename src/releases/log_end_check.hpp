// Detects the loss of a log chain's last entries. That leaves no gap, because the closing entry takes the first number.
#pragma once

#include "storage/release_protocol/release_log.hpp"

namespace crossflow {

/// Returns the file IDs and release times of the tenant's last releases that the history of the session lists, but that
/// `chain` lacks. If `chain` is open, their entry may still be written.
/// Needs the operator's access. Fails only with Unavailable, and skips the records that have other errors.
Result<std::map<std::string, WallTime>> find_unlogged_last_releases(StoreBackend& backend, const std::string& tenant,
                                                                    const HistoryChain& chain);

}  // namespace crossflow
