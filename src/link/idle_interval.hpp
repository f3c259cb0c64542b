// The time grid of keepalives and discovery packets.
#pragma once

#include "base/time.hpp"

namespace crossflow {

using IdleIntervals = std::chrono::duration<Duration::rep, std::ratio<1, 2>>;

/// Returns when an idle port that last sent at `send_time` sends again. All ports of a node use one grid, so they share
/// one wake-up.
constexpr TimePoint get_next_idle_time(TimePoint send_time) {
  return std::chrono::ceil<IdleIntervals>(send_time + Duration(IdleIntervals(1)) / 2);
}

}  // namespace crossflow
