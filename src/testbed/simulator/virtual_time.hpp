// The simulator's clock. Its origin is second 0 of the scenario.
#pragma once

#include "base/core/time.hpp"

namespace crossflow {

/// Second 0 is 2030-01-01T00:00:00Z.
inline constexpr WallClock kSimulatedWallClock{1'893'456'000s};

constexpr TimePoint to_virtual_time(double run_seconds) { return TimePoint(from_seconds(run_seconds)); }
constexpr double to_run_seconds(TimePoint time) { return to_seconds(time.time_since_epoch()); }

}  // namespace crossflow
