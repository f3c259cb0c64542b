// Spaces the steps of a busy node, as a network card moderates its interrupts (journal/step-coalescing.md).
#pragma once

#include <algorithm>
#include <utility>

#include "base/core/time.hpp"

namespace crossflow {

/// A wake-up costs as much CPU time as about 15 packets. An idle node still answers a datagram at once.
class StepCoalescer {
 public:
  /// The interval is also at most three poll intervals, which a terminal's queue outlasts.
  static constexpr Duration kMaxInterval = 3ms;

  explicit StepCoalescer(Duration poll_interval) : poll_interval_(poll_interval) {}

  /// Call it after each step, with the datagrams that it has received and sent. Without Node::tolerates_late_steps(),
  /// the interval stays `poll_interval`.
  void record_step(TimePoint start, std::size_t datagram_count, bool tolerates_late_steps) {
    const Duration max_interval =
        tolerates_late_steps ? std::clamp(kMaxInterval, poll_interval_, 3 * poll_interval_) : poll_interval_;
    const Duration elapsed = start - std::max(std::exchange(step_time_, start), start - max_interval);
    if (datagram_count < kBusyDatagramCount) return;
    const Duration interval = std::clamp(elapsed * kStepDatagramCount / static_cast<Duration::rep>(datagram_count),
                                         poll_interval_, max_interval);
    end_time_ = start - start.time_since_epoch() % poll_interval_ + interval - interval % poll_interval_;
  }

  /// Returns the multiple of `poll_interval` before which neither a datagram nor a timer starts a step.
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }

 private:
  /// A step with this many datagrams predicts more.
  static constexpr std::size_t kBusyDatagramCount = 8;
  /// The interval has this many at the recent rate, so that a fast node's bursts do not grow.
  static constexpr int kStepDatagramCount = 256;

  Duration poll_interval_;
  TimePoint step_time_ = TimePoint::min();
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace crossflow
