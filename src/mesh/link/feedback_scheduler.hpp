// Decides when feedback is sent: soon enough for repair and credit, rarely enough for a narrow link and an idle node.
#pragma once

#include <algorithm>

#include "mesh/link/idle_interval.hpp"

namespace crossflow {

class FeedbackScheduler {
 public:
  /// Returns the shortest interval of feedback that occupies the link for `link_time`. Feedback uses a third of its
  /// direction. Where that delays repair by more than half a second, it uses up to 60%.
  static constexpr Duration get_interval(Duration link_time) {
    return std::max(link_time * 5 / 3, std::min<Duration>(3 * link_time, 500ms));
  }
  /// The same while messages wait. Feedback then yields down to a tenth, as long as it is sent every 100 ms.
  static constexpr Duration get_yielding_interval(Duration link_time) {
    return std::max(get_interval(link_time), std::min<Duration>(10 * link_time, 100ms));
  }

  FeedbackScheduler(Duration poll_interval, TimePoint now)
      : min_interval_(std::max<Duration>(5ms, poll_interval * 3 / 2)),
        requested_time_(now),
        piggyback_time_(now),
        standalone_time_(now) {}

  void set_standby(bool is_standby, TimePoint now) {
    is_standby_ = is_standby;
    requested_time_ = std::min(requested_time_, get_next_idle_time(now, is_standby));
  }

  /// For a change that the peer must act on.
  void request_prompt_feedback() { requested_time_ = standalone_time_; }
  /// For a change that can wait until another change or a message shares its packet.
  void request_delayed_feedback(TimePoint now) { requested_time_ = std::min(requested_time_, now + get_max_delay()); }

  /// `link_time` is the time that the feedback occupies the link.
  void record_feedback(Duration link_time, bool has_waiting_messages, TimePoint now) {
    link_time_ = link_time;
    requested_time_ = get_next_idle_time(now, is_standby_);
    piggyback_time_ = now + (has_waiting_messages ? get_yielding_interval(link_time) : get_interval(link_time));
    standalone_time_ = std::max(piggyback_time_, now + min_interval_);
  }

  /// Returns when feedback needs a packet of its own. Without a request, that is the next keepalive.
  [[nodiscard]] TimePoint get_send_time() const { return std::max(requested_time_, standalone_time_); }
  /// True if a packet that is sent anyway may carry feedback.
  [[nodiscard]] bool can_piggyback(TimePoint now) const { return now >= piggyback_time_; }
  [[nodiscard]] Duration get_max_delay() const { return 2 * min_interval_; }
  /// These two assume more feedback of the size of the last one.
  [[nodiscard]] Duration get_current_interval() const { return std::max(min_interval_, get_interval(link_time_)); }
  [[nodiscard]] double get_yielding_fraction() const {
    return to_seconds(link_time_) / to_seconds(std::max(min_interval_, get_yielding_interval(link_time_)));
  }

 private:
  Duration link_time_{};
  Duration min_interval_;
  TimePoint requested_time_;
  TimePoint piggyback_time_;
  TimePoint standalone_time_;
  bool is_standby_ = false;
};

}  // namespace crossflow
