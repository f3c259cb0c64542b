// A ground node's periodic work on the stores' records: it updates the usage index and packs old records.
#pragma once

#include "base/core/time.hpp"
#include "ground/ledger/rollback_detection/legacy_writers.hpp"
#include "ground/releases/release_commands.hpp"

namespace crossflow {

/// Version 0.2.0 cannot read packed records, so a downgrade stays possible for this long after an upgrade.
inline constexpr Duration kCompactionStartDelay = 7 * 24h;
/// Packing waits until no collector of an earlier version has run for this long.
inline constexpr Duration kMinLegacyProbeAge = 24h;

/// Blocking. Fails as `crossflow usage` would.
Result<> update_usage_index(const std::vector<std::string>& stores);
/// Blocking. Acts as `releases compact`, from kCompactionStartDelay after the first call for a store. Call it only
/// while every ground node with telemetry can read packed records. Fails with Conflict for a store in which the latest
/// release of a node that `find_unseen_signer` names is by version 0.2.0.
Result<> compact_due_records(
    const std::vector<std::string>& stores, WallTime now,
    const SignerLookup& find_unseen_signer = [](const LedgerRecord&) { return std::nullopt; });

}  // namespace crossflow
