// Time units. Protocol code receives `now` as an argument and never reads a clock.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

namespace crossflow {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// Monotonic time. The origin differs between nodes and between restarts.
using TimePoint = std::chrono::steady_clock::time_point;
/// UTC, for contact plans and records. It may be wrong or jump, so no promise depends on it.
using WallTime = std::chrono::system_clock::time_point;
/// A state machine returns one from get_wake_time(): when it must next be polled, or nullopt if only an input can
/// create work.
using OptionalTime = std::optional<TimePoint>;

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// Saturates at about 30 years in either direction, so the result of a division by a zero rate can be added to a time.
constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(std::clamp(seconds, -1e9, 1e9)));
}

constexpr OptionalTime get_earliest(OptionalTime first, OptionalTime second) {
  if (!first) return second;
  return second && *second < *first ? second : first;
}

/// Converts between monotonic time and UTC. The driver keeps `offset` current.
struct WallClock {
  Duration offset{};

  [[nodiscard]] WallTime to_wall_time(TimePoint time) const { return WallTime(time.time_since_epoch() + offset); }
  [[nodiscard]] TimePoint to_time_point(WallTime time) const { return TimePoint(time.time_since_epoch() - offset); }
};

}  // namespace crossflow
