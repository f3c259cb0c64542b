// Decides when feedback is sent: soon enough for repair and credit, rarely enough for a narrow link and an idle node.
#pragma once

#include "link/idle_interval.hpp"

namespace crossflow {

class FeedbackScheduler {
 public:
  /// Feedback uses at most this fraction of the sending direction.
  static constexpr double kMaxLinkFraction = 0.35;

  FeedbackScheduler(Duration poll_interval, TimePoint now)
      : min_interval_(std::max<Duration>(5ms, poll_interval * 3 / 2)),
        requested_time_(now),
        piggyback_time_(now),
        standalone_time_(now) {}

  /// For a change that the peer must act on.
  void request_prompt_feedback() { requested_time_ = standalone_time_; }
  /// For a change that can wait until another change or a message shares its packet.
  void request_delayed_feedback(TimePoint now) { requested_time_ = std::min(requested_time_, now + get_max_delay()); }

  /// `link_time` is the time that the feedback occupies the link.
  void record_feedback(Duration link_time, TimePoint now) {
    requested_time_ = get_next_idle_time(now);
    piggyback_time_ = now + std::chrono::duration_cast<Duration>(link_time / kMaxLinkFraction);
    standalone_time_ = std::max(piggyback_time_, now + min_interval_);
  }

  /// Returns when feedback needs a packet of its own. Without a request, that is the next keepalive.
  [[nodiscard]] TimePoint get_send_time() const { return std::max(requested_time_, standalone_time_); }
  /// True if a packet that is sent anyway may carry feedback.
  [[nodiscard]] bool can_piggyback(TimePoint now) const { return now >= piggyback_time_; }
  [[nodiscard]] Duration get_max_delay() const { return 2 * min_interval_; }

 private:
  Duration min_interval_;
  TimePoint requested_time_;
  TimePoint piggyback_time_;
  TimePoint standalone_time_;
};

}  // namespace crossflow
