// Models the queue of a terminal, so that a sender keeps it short but never empty.
#pragma once

#include "base/core/time.hpp"
#include "base/core/units.hpp"

namespace crossflow {

/// The terminal's queue must outlast a poll that is two intervals late, and stay below its 50 ms limit.
constexpr Duration select_queue_target(Duration poll_interval) {
  return std::clamp<Duration>(poll_interval * 7 / 2, 2ms, 40ms);
}

class Pacer {
 public:
  /// Sending is allowed while the modelled queue is no longer than `queue_target`. Call set_rate() before any send.
  Pacer(Duration queue_target, TimePoint now) : queue_target_(queue_target), busy_until_(now) {}

  /// `rate` must be positive.
  void set_rate(Rate rate) { nanoseconds_per_byte_ = 1e9 / rate.to_bytes_per_second(); }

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
