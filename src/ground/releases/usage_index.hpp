// Caches each tenant's totals by day and by hour in the first store, so that a query reads only the releases since the
// previous one.
#pragma once

#include "ground/queries/usage_totals.hpp"
#include "ground/releases/release_feed.hpp"

namespace crossflow {

/// Returns the totals of options.tenant for the releases from `start_time` until `end_time`. If
/// options.min_usage_update_count allows, it updates the index in `records`, and rebuilds a damaged one. Without an
/// index, it reads the log from `start_time`. Sets `completeness` to the result of ReleaseFeed::check_completeness() if
/// that fails.
Result<usage::Totals> read_usage(const ReleaseOptions& options, StoreBackend* records, WallTime start_time,
                                 WallTime end_time, Result<>& completeness);

}  // namespace crossflow
