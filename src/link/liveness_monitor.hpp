// Decides when to probe the peer, when the link is silent and when the session has failed.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace crossflow {

/// Only feedback that reports a new packet counts as progress, so a link that works in one direction fails at both
/// ends. Each verdict needs unanswered probes as well as time, so a node that was itself paused asks before it judges.
class LivenessMonitor {
 public:
  /// The first probe is due at `now`.
  explicit LivenessMonitor(TimePoint now) : progress_time_(now), probe_time_(now) {}

  /// `feedback_timeout` is the longest expected time from a packet's departure to its feedback, and `packet_time` the
  /// link time of a data packet.
  void set_timing(Duration feedback_timeout, Duration packet_time);

  /// Records a packet that the peer must answer: data or a message fragment.
  void record_request(std::uint32_t number, TimePoint departure);
  void record_probe(std::uint32_t number, TimePoint departure, TimePoint now);
  /// Records feedback that reports `highest_number` for the first time.
  void record_progress(std::uint32_t highest_number, TimePoint arrival, TimePoint now);
  /// Makes a probe due at `time` at the latest, unless an answer is already awaited or progress is recorded first.
  void request_probe(TimePoint time);
  /// Like request_probe(), at a short interval after the last progress. Repeated calls cause a bounded probe rate.
  void request_periodic_probe();

  [[nodiscard]] TimePoint get_probe_time() const { return probe_time_; }
  [[nodiscard]] Duration get_feedback_timeout() const { return feedback_timeout_; }
  [[nodiscard]] bool has_unanswered_probe() const { return probe_count_ > 0; }
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  /// True if the peer has answered at least once and the link is not silent.
  [[nodiscard]] bool is_responsive() const { return has_progress_ && !is_silent_; }

 private:
  Duration feedback_timeout_ = 500ms;
  Duration packet_time_{};
  TimePoint progress_time_;
  TimePoint probe_time_;
  OptionalTime waiting_since_;  // Set while a request is unanswered.
  std::uint32_t last_request_number_ = 0;
  unsigned probe_count_ = 0;  // Since the last progress.
  bool has_progress_ = false;
  bool is_silent_ = false;
  bool has_failed_ = false;
};

}  // namespace crossflow
