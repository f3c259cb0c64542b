// Decides whether one backhaul is so much slower than a station's others that its ground node should get no data.
#pragma once

#include "base/units.hpp"

namespace crossflow {

/// Each ground node gets an equal part of a station's data, so the slowest path limits all of it. Avoiding that path
/// moves its streams, whose incomplete segments must be sent again, so the verdict is slow and lasts long.
class SlowPathDetector {
 public:
  /// `equal_part` is the fastest path's capacity divided by the number of ground nodes. Returns true to avoid the path.
  bool update_verdict(Rate capacity, Rate equal_part, ByteCount queued_bytes, TimePoint now) {
    slow_start_ = capacity < kMinCapacityRatio * equal_part ? get_earliest(slow_start_, now) : std::nullopt;
    if (slow_start_ && now >= *slow_start_ + kMinSlowDuration && queued_bytes > capacity * kMaxQueueTime)
      retry_time_ = now + kRetryDelay;
    return now < retry_time_;
  }

 private:
  static constexpr double kMinCapacityRatio = 0.5;
  /// Outlasts an estimate that jitter has lowered.
  static constexpr Duration kMinSlowDuration = 3s;
  static constexpr Duration kMaxQueueTime = 500ms;
  static constexpr Duration kRetryDelay = 5min;

  OptionalTime slow_start_;
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace crossflow
