// The time grid of keepalives and discovery packets.
#pragma once

#include "base/core/time.hpp"

namespace crossflow {

using IdleIntervals = std::chrono::duration<Duration::rep, std::ratio<1, 2>>;
/// Replaces IdleIntervals for the keepalives of a node in standby. Telemetry has the same grid.
using StandbyIntervals = std::chrono::duration<Duration::rep, std::ratio<2>>;

/// Returns when an idle port that last sent at `send_time` sends again. All ports of a node use one grid, so they share
/// one wake-up.
constexpr TimePoint get_next_idle_time(TimePoint send_time, bool is_standby = false) {
  const TimePoint earliest_time = send_time + Duration(IdleIntervals(1)) / 2;
  if (is_standby) return std::chrono::ceil<StandbyIntervals>(earliest_time);
  return std::chrono::ceil<IdleIntervals>(earliest_time);
}

}  // namespace crossflow
