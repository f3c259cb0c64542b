// Estimates the rate and the loss of the sending direction.
#pragma once

#include <array>

#include "base/core/time.hpp"
#include "base/core/units.hpp"
#include "base/wire/control_packet.hpp"
#include "mesh/link/link_types.hpp"
#include "mesh/link/loss_sample.hpp"

namespace crossflow {

/// Packets that are sent back to back arrive at the rate of the bottleneck, whatever the loss, pacing, credit or
/// demand. Every burst is therefore a probe, in both directions of change (journal/capacity-estimation.md).
class CapacityEstimator {
 public:
  /// `packet_bytes` is the size of a data packet.
  explicit CapacityEstimator(ByteCount packet_bytes) : packet_bytes_(static_cast<double>(packet_bytes)) {}

  /// The estimate never exceeds `rate`.
  void set_planned_rate(Rate rate);

  /// `feedback` must report a higher packet than the previous one. `excess_delay` is DelayEstimator's value.
  /// `follows_outage` excludes the reported packets from the loss estimate. Returns the packets that it has not
  /// excluded.
  LossSample add_feedback(const Feedback& feedback, Duration excess_delay, bool follows_outage, TimePoint now);

  [[nodiscard]] bool has_rate_sample() const { return sample_count_ > 0; }
  [[nodiscard]] std::size_t get_sample_count() const { return sample_count_; }
  /// True if the estimate is below the planned rate by more than its noise.
  [[nodiscard]] bool has_bottleneck() const { return bottleneck_rate_ < 0.9 * planned_rate_; }
  [[nodiscard]] bool has_standing_queue() const;
  /// In UDP payload bytes, lost packets included. Always positive.
  [[nodiscard]] Rate get_link_rate() const { return std::min(planned_rate_, bottleneck_rate_); }
  /// The link rate, reduced while an unintended queue drains.
  [[nodiscard]] Rate get_pacing_rate() const { return pacing_gain_ * get_link_rate(); }
  [[nodiscard]] double get_loss() const { return std::min(lost_weight_ / std::max(sent_weight_, 32.0), 0.99); }
  /// Returns the runs of lost packets per sent packet: near get_loss() for independent loss, far below it for fades.
  /// Assumes a few percent while there are too few packets to measure that.
  [[nodiscard]] double get_loss_event_rate() const { return (gap_weight_ + 1) / (sent_weight_ + 32); }
  /// The packets of the session that were reported missing.
  [[nodiscard]] std::uint64_t get_lost_packet_count() const { return missing_packet_count_; }

 private:
  static constexpr Rate kMaxRate = Rate::from_bytes_per_second(1e12);

  void update_rate(const Feedback& feedback, Duration excess_delay);
  void update_loss(const LossSample& sample, Duration elapsed);

  double packet_bytes_;
  Rate planned_rate_ = kMinLinkRate;
  Rate bottleneck_rate_ = kMaxRate;
  Duration standing_delay_{};
  double pacing_gain_ = 1;
  Duration previous_excess_delay_{};
  std::array<Rate, 3> rate_samples_{};
  std::size_t sample_count_ = 0;
  unsigned unsampled_report_count_ = 0;
  double sent_weight_ = 0;
  double lost_weight_ = 0;
  double gap_weight_ = 0;

  // The totals that earlier samples have consumed.
  std::uint64_t pair_nanoseconds_ = 0;
  std::uint64_t pair_count_ = 0;
  std::uint64_t highest_packet_number_ = 0;
  std::uint64_t missing_packet_count_ = 0;
  std::uint64_t gap_count_ = 0;
  OptionalTime feedback_time_;
};

}  // namespace crossflow
