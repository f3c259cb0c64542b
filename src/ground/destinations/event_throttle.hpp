// Decides which events may go to a webhook. A pause stops all events, so the events that start one must not always be
// first: each is sent once a round, and a round ends when no other event waits.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/core/time.hpp"

namespace crossflow {

/// Reads no clock, and is not thread-safe.
class EventThrottle {
 public:
  /// Returns whether the event may be sent at `now`. Otherwise the caller should ask again within a minute.
  bool admit_event(const std::string& id, TimePoint now);
  /// `pause` is the time for which the receiver has asked for no request.
  void record_response(const std::string& id, Duration pause, TimePoint now);
  /// The request has failed after `duration`. Only two different events in a row show an outage.
  void record_missing_response(const std::string& id, Duration duration, TimePoint now);
  [[nodiscard]] TimePoint get_pause_end_time() const { return pause_end_time_; }

 private:
  void start_pause(const std::string& id, Duration pause, TimePoint now);

  TimePoint pause_end_time_;
  std::set<std::string> pausing_ids_;  // Have started a pause in this round.
  std::set<std::string> waiting_ids_;  // Have been held back, and not sent in this round.
  TimePoint last_wait_time_;
  std::optional<std::string> unanswered_id_;  // Of the last request, unless it got a response.
};

}  // namespace crossflow
