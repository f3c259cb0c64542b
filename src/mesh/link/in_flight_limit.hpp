// Bounds the data that waits in the socket of a busy receiver, or in a deep queue on one backhaul
// (journal/backhaul.md).
#pragma once

#include <optional>

#include "base/core/time.hpp"

namespace crossflow {

/// Loss would show such a queue only after seconds, when it has taken the sender's memory and many repairs are due.
/// The *lag* is the part of a round trip that neither distance nor the queue of the sender's uplink explains.
class InFlightLimit {
 public:
  /// `round_time` is the time from a packet's departure to its feedback, without the lag.
  void add_feedback(std::uint64_t delivered_count, Duration lag, Duration round_time, TimePoint now);
  /// Returns how many more packets may be sent. `oldest_age` is the time since the first of those in flight departed.
  [[nodiscard]] std::size_t get_free_packets(std::size_t in_flight_count, Duration oldest_age) const;
  /// True from a lasting lag until the path has had none for a while.
  [[nodiscard]] bool has_window() const { return window_packets_.has_value(); }

 private:
  Duration round_time_ = 1s;
  std::optional<double> window_packets_;
  TimePoint window_end_;
  OptionalTime lag_start_;
  std::uint64_t lag_delivered_count_ = 0;  // Since lag_start_.
};

}  // namespace crossflow
