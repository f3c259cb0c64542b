// Models the queue of a terminal, so that a sender keeps it short but never empty.
#pragma once

#include <algorithm>
#include <utility>

#include "base/core/time.hpp"
#include "base/core/units.hpp"

namespace crossflow {

/// Below the 50 ms limit of a terminal's queue.
inline constexpr Duration kMaxQueueTarget = 40ms;

/// The terminal's queue must outlast a poll that is two intervals late.
constexpr Duration select_queue_target(Duration poll_interval) {
  return std::clamp<Duration>(poll_interval * 7 / 2, 2ms, kMaxQueueTarget);
}

/// Lengthens the terminal's queue on a host whose polls are late (journal/late-polls.md). The target grows by the time
/// for which a late poll would have left the link idle, and shrinks by 0.5% of the elapsed time. Below its limit,
/// late polls therefore cost the link at most 0.5% of its time.
class AdaptiveQueueTarget {
 public:
  AdaptiveQueueTarget(Duration poll_interval, TimePoint now)
      : min_target_(select_queue_target(poll_interval)), target_(min_target_), update_time_(now), poll_time_(now) {}

  /// Call it for every event of the link. `wake_time` is the next poll that the link requests.
  Duration update_target(TimePoint wake_time, Rate link_rate, TimePoint now) {
    constexpr int kDecayDivisor = 200;
    // A fast link's own bursts make a busy processor late, so without this limit they would lengthen each other.
    constexpr ByteCount kMaxQueueBytes = 4 << 20;
    const Duration max_target = std::clamp(kMaxQueueBytes / link_rate, min_target_, kMaxQueueTarget);
    const Duration required_target = now > poll_time_ ? now - poll_time_ + get_refill_time() : 0s;
    const Duration decayed_target = target_ - (now - std::exchange(update_time_, now)) / kDecayDivisor;
    poll_time_ = std::max(wake_time, now);
    return target_ = std::clamp(std::max(required_target, decayed_target), min_target_, max_target);
  }
  /// Returns how much of a full queue drains before the sender refills it, which makes the bursts large on a fast link.
  [[nodiscard]] Duration get_refill_time() const { return min_target_ / 5; }

 private:
  Duration min_target_;
  Duration target_;
  TimePoint update_time_;
  TimePoint poll_time_;
};

class Pacer {
 public:
  /// Sending is allowed while the modelled queue is no longer than `queue_target`. Call set_rate() before any send.
  Pacer(Duration queue_target, TimePoint now) : queue_target_(queue_target), busy_until_(now) {}

  /// `rate` must be positive.
  void set_rate(Rate rate) { nanoseconds_per_byte_ = 1e9 / rate.to_bytes_per_second(); }
  void set_queue_target(Duration queue_target) { queue_target_ = queue_target; }

  /// Accounts for any idle time up to `now`.
  void advance_time(TimePoint now) {
    if (now <= busy_until_) return;
    utilization_ *= get_retention(now - busy_until_);
    busy_until_ = now;
  }

  /// Returns the time at which the last of the bytes leaves the modelled queue.
  TimePoint record_send(ByteCount byte_count, TimePoint now) {
    advance_time(now);
    const Duration link_time = get_link_time(byte_count);
    utilization_ = 1 - (1 - utilization_) * get_retention(link_time);
    return busy_until_ += link_time;
  }

  [[nodiscard]] Duration get_link_time(ByteCount byte_count) const {
    return Duration(static_cast<Duration::rep>(static_cast<double>(byte_count) * nanoseconds_per_byte_));
  }
  /// Returns the earliest time at which sending is allowed.
  [[nodiscard]] TimePoint get_send_time() const { return busy_until_ - queue_target_; }
  /// Returns the bytes that fill the modelled queue to its target. Requires get_send_time() <= now.
  [[nodiscard]] ByteCount get_allowed_bytes(TimePoint now) const {
    const Duration free_time = std::min(queue_target_, now - get_send_time());
    return static_cast<ByteCount>(static_cast<double>(free_time.count()) / nanoseconds_per_byte_);
  }
  [[nodiscard]] Duration get_queue_target() const { return queue_target_; }
  /// Returns the busy fraction of the recent past.
  [[nodiscard]] double get_utilization() const { return utilization_; }

 private:
  static constexpr Duration kUtilizationTimeConstant = 500ms;

  static double get_retention(Duration elapsed) {
    return static_cast<double>(kUtilizationTimeConstant.count()) /
           static_cast<double>((kUtilizationTimeConstant + elapsed).count());
  }

  Duration queue_target_;
  TimePoint busy_until_;
  double nanoseconds_per_byte_ = 0;
  double utilization_ = 0;
};

}  // namespace crossflow
