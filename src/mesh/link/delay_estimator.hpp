// Derives round-trip time and queueing delay from feedback. The two clocks need not agree.
#pragma once

#include <array>
#include <optional>

#include "base/wire/control_packet.hpp"
#include "mesh/link/sent_packet_log.hpp"

namespace crossflow {

class DelayEstimator {
 public:
  explicit DelayEstimator(bool is_backhaul) : is_backhaul_(is_backhaul) {}

  /// `packet` is the highest one that `feedback` reports, and `arrival` the receive timestamp of the feedback.
  void add_sample(const SentPacket& packet, const Feedback& feedback, TimePoint arrival, TimePoint now);

  /// Each result is 0 before the first sample.
  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_.get_minimum(); }
  /// From a packet's modelled departure to the processing of its feedback, without the peer's deliberate delay.
  [[nodiscard]] Duration get_smoothed_round_trip() const { return smoothed_round_trip_; }
  /// The latest round trip minus the minimum.
  [[nodiscard]] Duration get_queueing_delay() const { return latest_round_trip_ - get_min_round_trip(); }
  /// The queueing delay in the sending direction that the pacer's model does not explain.
  [[nodiscard]] Duration get_excess_delay() const { return excess_delay_; }
  /// The same above the lowest median of a few consecutive samples, which rare early packets do not lower.
  [[nodiscard]] Duration get_excess_over_usual_delay() const { return excess_over_usual_delay_; }

 private:
  /// The minimum of the samples of the last one to two periods.
  class WindowedMinimum {
   public:
    void add_sample(Duration sample, Duration period, TimePoint now);
    [[nodiscard]] Duration get_minimum() const { return std::min(current_, previous_); }

   private:
    OptionalTime period_end_;
    Duration current_{};
    Duration previous_{};
  };

  bool is_backhaul_;
  std::optional<std::uint32_t> clock_offset_microseconds_;  // Includes the one-way delay of the first sample.
  WindowedMinimum min_one_way_delay_;
  WindowedMinimum min_usual_delay_;
  std::array<Duration, 15> recent_delays_{};  // One way, as a ring.
  std::size_t sample_count_ = 0;
  WindowedMinimum min_round_trip_;
  Duration latest_round_trip_{};
  Duration smoothed_round_trip_{};
  Duration excess_delay_{};
  Duration excess_over_usual_delay_{};
};

}  // namespace crossflow
