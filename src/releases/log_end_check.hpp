// Detects the loss of a log chain's last entries. That leaves no gap, because the closing entry takes the first number.
#pragma once

#include "storage/release_protocol/release_log.hpp"

namespace crossflow {

/// Returns whether the closed `chain` lacks one of the tenant's last releases that the history of its session lists.
/// Needs the operator's access. Fails only with Unavailable, and skips the records that have other errors.
Result<bool> has_lost_last_entry(StoreBackend& backend, const std::string& tenant, const HistoryChain& chain);

}  // namespace crossflow
