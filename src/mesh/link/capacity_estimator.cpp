#include "mesh/link/capacity_estimator.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMinPairsPerSample = 3;
/// Timestamp noise can also spread a burst, so a lower rate is accepted only with this much excess delay.
constexpr Duration kBottleneckDelay = 2ms;
/// Excess delay above the tolerance drains with this time constant.
constexpr Duration kDelayTolerance = 10ms;
constexpr Duration kDrainTimeConstant = 400ms;
constexpr double kMinPacingGain = 0.25;
/// With more excess delay, missing packets may be queue overflows, which say nothing about the channel.
constexpr Duration kOverflowDelay = 20ms;
/// The loss estimate averages over at least this time and this many packets.
constexpr Duration kLossTimeConstant = 5s;
constexpr double kMinLossPackets = 500;
/// The estimate doubles after this many reports of data without a rate sample or a queue.
constexpr unsigned kMaxUnsampledReportCount = 16;

}  // namespace

void CapacityEstimator::set_planned_rate(Rate rate) { planned_rate_ = std::clamp(rate, kMinLinkRate, kMaxRate); }

bool CapacityEstimator::has_standing_queue() const { return standing_delay_ > kBottleneckDelay; }

LossSample CapacityEstimator::add_feedback(const Feedback& feedback, Duration excess_delay, bool follows_outage,
                                           TimePoint now) {
  update_rate(feedback, excess_delay);

  standing_delay_ = std::min(excess_delay, previous_excess_delay_);
  previous_excess_delay_ = excess_delay;
  pacing_gain_ = std::clamp(1 - to_seconds(standing_delay_ - kDelayTolerance) / to_seconds(kDrainTimeConstant),
                            kMinPacingGain, 1.0);

  // The reported count decreases when a reordered packet arrives; later losses then make up the difference.
  const std::uint64_t missing_count = std::max(feedback.missing_packet_count, missing_packet_count_);
  LossSample sample;
  if (!follows_outage && feedback_time_) {
    sample = {feedback.highest_packet_number - highest_packet_number_, missing_count - missing_packet_count_,
              feedback.gap_count - gap_count_};
    if (excess_delay < kOverflowDelay) update_loss(sample, now - *feedback_time_);
  }
  highest_packet_number_ = feedback.highest_packet_number;
  missing_packet_count_ = missing_count;
  gap_count_ = feedback.gap_count;
  feedback_time_ = now;
  return sample;
}

void CapacityEstimator::update_rate(const Feedback& feedback, Duration excess_delay) {
  const std::uint64_t pair_count = feedback.pair_count - pair_count_;
  if (pair_count >= kMinPairsPerSample) {
    const double seconds = 1e-9 * std::max(1.0, static_cast<double>(feedback.pair_nanoseconds - pair_nanoseconds_));
    rate_samples_[sample_count_++ % rate_samples_.size()] =
        std::max(Rate::from_bytes_per_second(static_cast<double>(pair_count) * packet_bytes_ / seconds), kMinLinkRate);
    unsampled_report_count_ = 0;
    pair_count_ = feedback.pair_count;
    pair_nanoseconds_ = feedback.pair_nanoseconds;
  }
  if (!has_rate_sample()) return;
  const Rate rate = std::ranges::max(rate_samples_);
  // The first feedback of a session has no earlier delay to compare with.
  const bool is_initial_bottleneck = sample_count_ == 1 && bottleneck_rate_ == kMaxRate && rate < planned_rate_ / 2;
  if (rate > bottleneck_rate_ || excess_delay > kBottleneckDelay || is_initial_bottleneck) bottleneck_rate_ = rate;

  // At a low estimate, data can leave one packet at a time, and then no pair shows that the bottleneck has gone.
  const std::uint64_t packet_count = feedback.highest_packet_number - highest_packet_number_;
  if (feedback.short_packet_run < packet_count) ++unsampled_report_count_;
  if (excess_delay > kBottleneckDelay || bottleneck_rate_ >= planned_rate_) unsampled_report_count_ = 0;
  if (unsampled_report_count_ < kMaxUnsampledReportCount) return;
  unsampled_report_count_ = 0;
  bottleneck_rate_ *= 2;
}

void CapacityEstimator::update_loss(const LossSample& sample, Duration elapsed) {
  const auto sent_count = static_cast<double>(sample.sent_count);
  const double decay = std::min(to_seconds(elapsed) / to_seconds(kLossTimeConstant), sent_count / kMinLossPackets);
  sent_weight_ = (sent_weight_ + sent_count) / (1 + decay);
  lost_weight_ = (lost_weight_ + static_cast<double>(sample.lost_count)) / (1 + decay);
  gap_weight_ = (gap_weight_ + static_cast<double>(sample.gap_count)) / (1 + decay);
}

}  // namespace crossflow
