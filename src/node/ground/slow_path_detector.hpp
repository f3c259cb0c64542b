// Decides whether one backhaul is so much slower than a station's others that its ground node should get no data.
#pragma once

#include <algorithm>

#include "base/core/units.hpp"

namespace crossflow {

/// Each ground node gets an equal part of a station's data, so the slowest path limits all of it. Avoiding that path
/// moves its streams, whose incomplete segments must be sent again, so the verdict is slow. Only data shows that the
/// path has recovered, so it is retried, after a delay that grows while the verdict recurs.
class SlowPathDetector {
 public:
  /// `equal_part` is the fastest path's capacity divided by the number of ground nodes. Returns true to avoid the path.
  bool update_verdict(Rate capacity, Rate equal_part, ByteCount queued_bytes, TimePoint now) {
    if (now < retry_time_ || capacity >= kMinCapacityRatio * equal_part) {
      slow_start_.reset();
    } else if (queued_bytes > 0) {
      // The estimate of an idle path may be stale, so kMinSlowDuration starts with its first data.
      slow_start_ = get_earliest(slow_start_, now);
    }
    if (slow_start_ && now >= *slow_start_ + kMinSlowDuration && queued_bytes > capacity * kMaxQueueTime)
      avoid_path(now);
    return now < retry_time_;
  }

  /// Makes the verdict true until the next retry, for a cause that the capacity does not show.
  void avoid_path(TimePoint now) {
    if (now < retry_time_) return;
    const bool is_recurrence = now < retry_time_ + kMaxRetryDelay;
    retry_delay_ = is_recurrence ? std::min(kBackoffFactor * retry_delay_, kMaxRetryDelay) : kMinRetryDelay;
    retry_time_ = now + retry_delay_;
    slow_start_.reset();
  }

 private:
  static constexpr double kMinCapacityRatio = 0.5;
  /// Outlasts an estimate that jitter has lowered.
  static constexpr Duration kMinSlowDuration = 3s;
  static constexpr Duration kMaxQueueTime = 500ms;
  static constexpr Duration kMinRetryDelay = 10s;
  static constexpr Duration kMaxRetryDelay = 5min;
  static constexpr int kBackoffFactor = 4;

  OptionalTime slow_start_;
  Duration retry_delay_ = kMinRetryDelay;
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace crossflow
