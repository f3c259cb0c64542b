// Tracks the planned end of a contact until the link has either failed or outlived it.
#pragma once

#include "base/core/time.hpp"

namespace crossflow {

class PlannedEnd {
 public:
  /// An end that has just passed stays in force, because the plan moves to the next contact at that moment.
  void set_time(OptionalTime end, TimePoint now) {
    next_end_ = end && *end > now ? end : std::nullopt;
    if (!has_passed(now)) replace_end(next_end_);
  }

  /// Records that the peer received a packet that was sent at `send_time`.
  void record_delivery(TimePoint send_time) {
    if (end_ && send_time >= *get_probe_time()) replace_end(next_end_ > end_ ? next_end_ : std::nullopt);
  }

  /// Requires an end. Returns when draining starts, or nullopt once it has started, even if `drain_time` then shrinks.
  OptionalTime poll_drain_start(Duration drain_time, TimePoint now) {
    is_draining_ = is_draining_ || now >= *end_ - drain_time;
    return is_draining_ ? std::nullopt : OptionalTime(*end_ - drain_time);
  }

  [[nodiscard]] OptionalTime get_time() const { return end_; }
  [[nodiscard]] bool has_passed(TimePoint now) const { return end_ && *end_ <= now; }
  /// The delivery of a packet that is sent at this time or later shows that the plan or the clock is wrong.
  [[nodiscard]] OptionalTime get_probe_time() const {
    return end_ ? OptionalTime(*end_ + kClockTolerance) : std::nullopt;
  }

 private:
  static constexpr Duration kClockTolerance = 20ms;

  void replace_end(OptionalTime end) {
    is_draining_ = is_draining_ && end == end_;
    end_ = end;
  }

  OptionalTime end_;
  OptionalTime next_end_;
  bool is_draining_ = false;
};

}  // namespace crossflow
