// Packs the permanent records of old releases, so that a release needs a small fraction of an inode and of a block.
#pragma once

#include "ground/store/store_backend.hpp"

namespace crossflow {

/// Continues after the previous call, and returns the number of records that it has packed. `is_recent` tells which
/// release times must stay unpacked. Blocking. Any process may crash in it, or run it concurrently with any other.
Result<std::uint64_t> compact_records(StoreBackend& backend, const std::function<bool(WallTime)>& is_recent);
/// Returns a test for times within `age` of `now`. One far in the future comes from a wrong clock, and must not stop
/// the compaction for good.
std::function<bool(WallTime)> make_recency_test(WallTime now, Duration age);

}  // namespace crossflow
