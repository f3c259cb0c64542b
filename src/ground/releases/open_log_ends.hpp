// Keeps a listing from succeeding while an open log chain lacks its last entries, which leaves no gap.
#pragma once

#include "base/core/time.hpp"
#include "ground/releases/release_commands.hpp"

namespace crossflow {

/// Fails with Corrupt if the history has a release of the selected tenants in the period that its open chain lacks.
/// Also fails if a chain lacks the entry of its head record, which needs no operator's access, unless that entry
/// precedes the period. Call it before the log is read, because a chain can be closed between.
Result<> check_open_log_ends(const ReleaseOptions& options, WallTime start_time, WallTime end_time);

}  // namespace crossflow
