// The operating system's clocks.
#pragma once

#include "base/core/time.hpp"

namespace crossflow {

/// Returns the current offset between the clocks, even if the thread is preempted during the call.
inline WallClock read_wall_clock() {
  while (true) {
    const TimePoint before = TimePoint::clock::now();
    const WallTime wall_time = WallTime::clock::now();
    if (TimePoint::clock::now() - before < 50us) return {wall_time.time_since_epoch() - before.time_since_epoch()};
  }
}

}  // namespace crossflow
