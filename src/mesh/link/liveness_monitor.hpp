// Decides when to probe the peer, and what its silence means.
#pragma once

#include <cstdint>

#include "base/core/time.hpp"

namespace crossflow {

/// Only feedback that reports a new packet counts as progress, so a link that works in one direction fails at both
/// ends. Each verdict needs unanswered probes as well as time, so a node that was itself paused asks before it judges.
///
/// An outage passes through four stages, each of which implies the earlier ones: overdue, silent, stalled and failed.
/// A link that has recovered from recent fades stays in the first for as long as another fade explains it, or
/// in the second while the fade is known to be one of its own direction (journal/long-fades.md).
class LivenessMonitor {
 public:
  /// The first probe is due at `now`. A link that cannot fade is silent once overdue, and has failed once stalled.
  LivenessMonitor(bool can_fade, TimePoint now) : progress_time_(now), probe_time_(now), can_fade_(can_fade) {}

  /// `feedback_timeout` is the longest expected time from a packet's departure to its feedback, and `packet_time` the
  /// link time of a data packet.
  void set_timing(Duration feedback_timeout, Duration packet_time);

  /// An early verdict serves to move data to another path. Without one, it would only idle the link after each fade.
  void set_only_path(bool is_only_path) { is_only_path_ = is_only_path; }
  [[nodiscard]] bool is_only_path() const { return is_only_path_; }

  /// Standby delays the probe of a peer without keepalives. When it ends, that probe may be due at once.
  void set_standby(bool is_standby);
  [[nodiscard]] bool is_standby() const { return is_standby_; }

  /// Records a packet that the peer must answer: data or a message fragment.
  void record_request(std::uint64_t number, TimePoint departure);
  void record_probe(std::uint64_t number, TimePoint departure, TimePoint now);
  /// Records any feedback. If that reports nothing new, the fade is one of the sending direction.
  void record_feedback(TimePoint arrival) { feedback_time_ = arrival; }
  /// Records feedback that reports `highest_number` for the first time. `is_mostly_lost` refers to the packets since
  /// the previous one.
  void record_progress(std::uint64_t highest_number, bool is_mostly_lost, TimePoint arrival, TimePoint now);
  /// Makes a probe due at `time` at the latest, unless an answer is already awaited or progress is recorded first.
  void request_probe(TimePoint time);
  /// Like request_probe(), at a short interval after the last progress. Repeated calls cause a bounded probe rate.
  void request_periodic_probe();

  [[nodiscard]] TimePoint get_probe_time() const { return probe_time_; }
  [[nodiscard]] Duration get_feedback_timeout() const { return feedback_timeout_; }
  [[nodiscard]] bool has_unanswered_probe() const { return probe_count_ > 0; }
  /// The peer may have been replaced, so a handshake may start.
  [[nodiscard]] bool is_overdue() const { return stage_ >= Stage::Overdue; }
  /// The link should get no new data.
  [[nodiscard]] bool is_silent() const { return stage_ >= Stage::Silent; }
  /// The data that the link holds should take another path.
  [[nodiscard]] bool is_stalled() const { return stage_ >= Stage::Stalled; }
  [[nodiscard]] bool has_failed() const { return stage_ == Stage::Failed; }
  /// True if the peer has answered at least once.
  [[nodiscard]] bool has_progress() const { return has_progress_; }

 private:
  enum class Stage : std::uint8_t { Answering, Overdue, Silent, Stalled, Failed };

  [[nodiscard]] Stage get_stage(TimePoint now) const;
  void record_fade(Duration duration, TimePoint now);

  Duration feedback_timeout_ = 500ms;
  Duration packet_time_{};
  TimePoint progress_time_;
  TimePoint probe_time_;
  TimePoint feedback_time_ = TimePoint::min();
  OptionalTime waiting_since_;  // Set while a request is unanswered.
  std::uint64_t last_request_number_ = 0;
  unsigned probe_count_ = 0;  // Since the last progress.
  bool has_progress_ = false;
  bool can_fade_;
  bool is_only_path_ = false;
  bool is_standby_ = false;
  Stage stage_ = Stage::Answering;
  Duration fade_allowance_{};
  TimePoint fade_history_end_ = TimePoint::min();
};

}  // namespace crossflow
