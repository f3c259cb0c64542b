// A ground node's periodic work on the stores' records: it updates the usage index and packs old records.
#pragma once

#include "base/time.hpp"
#include "releases/release_commands.hpp"

namespace crossflow {

/// Version 0.2.0 cannot read packed records, so a downgrade stays possible for this long after an upgrade.
inline constexpr Duration kCompactionStartDelay = 7 * 24h;

/// Blocking. Fails as `crossflow usage` would.
Result<> update_usage_index(const std::vector<std::string>& stores);
/// Blocking. Acts as `releases compact`, from kCompactionStartDelay after the first call for a store. Call it only
/// while every ground node can read packed records.
Result<> compact_due_records(const std::vector<std::string>& stores, WallTime now);

}  // namespace crossflow
