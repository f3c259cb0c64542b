#include "mesh/link/congestion_controller.hpp"

#include <utility>

namespace crossflow {
namespace {

/// An overflow multiplies the window by this factor. The mean is then 0.96 of a bottleneck that has no queue.
constexpr double kDecreaseFactor = 0.85;
/// Packets for each round. With kDecreaseFactor, it gives the throughput of TCP Reno (RFC 9438, section 4.3).
constexpr double kAdditiveIncrease = 3 * (1 - kDecreaseFactor) / (1 + kDecreaseFactor);
/// Each round multiplies a laser link's window by this factor while it keeps packets in a queue.
constexpr double kQueueDecreaseFactor = 0.97;
constexpr Duration kMinSharedQueueDelay = 500us;
/// The jitter of a host looks like a queue, so the delay leaves this part of the window at the last overflow.
constexpr double kMinDrainRatio = 0.5;
/// The window regains its size after this many rounds. At the second count it is 20 times as large, and is removed.
constexpr double kRecoveryRounds = 64;
constexpr double kExpiryRounds = 6 * kRecoveryRounds;
constexpr Duration kMinGrowthRoundTime = 12ms;
/// A window's base round time is at most this multiple of a reported one (journal/congestion-control.md).
constexpr int kMaxRoundTimeRatio = 4;
constexpr double kMinWindowPackets = 8;
/// With less queueing delay than this, loss up to these odds is never overflow. It would hold the window far below the
/// link's rate, but too steadily for the bound to be corrected.
constexpr Duration kMinQueueingDelay = 1ms;
constexpr double kUnqueuedOdds = 0.01;
/// Odds up to this multiple of the bound restart the test, so that a long normal period does not hide an overflow.
constexpr double kToleratedOddsRatio = 1.25;
/// CoDel's interval (RFC 8289). A queue that drains sooner comes from a burst, or from a pause of a host.
constexpr Duration kMinLongQueueDuration = 100ms;
constexpr Duration kMinDeliveryInterval = 50ms;
/// The senders of other nodes need this long to detect a shared overflow, and to reduce their rates too.
constexpr Duration kReactionTime = 6s;

/// A decrease of the odds by this factor shows that the reductions take effect.
constexpr double kFallenOddsRatio = 2;

/// Enough to give the odds within an eighth.
constexpr std::uint64_t kMinMeasuredGaps = 64;
constexpr double kMaxLaserOdds = kMaxLaserLoss / (1 - kMaxLaserLoss);
/// A degraded laser link may lose a third of its packets at random.
constexpr double kMaxRandomLaserOdds = 0.5;
/// One report of this much lost link time, without a queue, is an outage that was too short for the liveness monitor.
constexpr Duration kMinOutageDuration = 100ms;

bool is_random_loss(const LossSample& sample) {
  return sample.gap_count >= kMinMeasuredGaps && sample.has_independent_losses();
}

}  // namespace

CongestionController::CongestionController(ByteCount packet_bytes, Duration poll_interval, bool is_backhaul,
                                           TimePoint now)
    : packet_bytes_(packet_bytes),
      pacer_(poll_interval * 3 / 2, now),
      is_backhaul_(is_backhaul),
      delivery_intervals_{{{now}, {now}}},
      report_time_(now) {
  reset_loss_bound();
}

void CongestionController::reset_loss_bound() {
  if (!fallback_odds_) fallback_odds_ = std::max(max_channel_odds_, is_backhaul_ ? 0 : kMaxLaserOdds);
  max_channel_odds_ = std::max(max_channel_odds_, is_backhaul_ ? kMaxLaserOdds : kMaxRandomLaserOdds);
  channel_sample_ = excess_sample_ = {};
}

void CongestionController::remove_window() {
  window_.reset();
  measurement_.reset();
  channel_sample_ = excess_sample_ = {};
}

void CongestionController::accelerate_growth() {
  constexpr double kSpeed = 8;
  if (window_) window_->growth_speed = kSpeed;
}

void CongestionController::end_provisional_bound(bool is_confirmed) {
  const std::optional<double> odds = std::exchange(fallback_odds_, std::nullopt);
  if (odds && !is_confirmed) max_channel_odds_ = std::min(max_channel_odds_, *odds);
}

double CongestionController::Window::get_packets() const {
  const double cubic_ratio = 1 + (1 - kDecreaseFactor) * std::pow(round_count / kRecoveryRounds - 1, 3);
  // The additive increase equalizes the windows of competing senders.
  return std::max(overflow_packets * cubic_ratio, overflow_packets * kDecreaseFactor + kAdditiveIncrease * round_count);
}

void CongestionController::add_report(const Report& report, TimePoint now) {
  update_base_round_time(report.base_round_time);
  // Growth slows with the queue, as TCP's does, but little with the distance, so that a long link recovers in seconds.
  const Duration growth_round_time = kMinGrowthRoundTime + base_round_time_ / 4 + queueing_delay_;
  const double elapsed_rounds = to_seconds(now - std::exchange(report_time_, now)) / to_seconds(growth_round_time);
  if (window_) window_->round_count += window_->growth_speed * elapsed_rounds;
  if (window_ && window_->round_count > kExpiryRounds) window_.reset();

  // The sender that has most of the bottleneck keeps a deep queue short. One with less yields only to loss.
  const Rate delivery_rate = measure_delivery_rate(report.sample, now);
  const bool causes_long_queue = report.long_queue_start && delivery_rate > report.link_rate / 2;
  const Rate previous_packet_rate = to_rate(1);
  queueing_delay_ += (report.queueing_delay - queueing_delay_) / 8;
  if (window_ && report.long_queue_start && !causes_long_queue)
    window_->overflow_packets *= previous_packet_rate / to_rate(1);
  excess_delay_ += (report.excess_delay - excess_delay_) / 8;
  if (window_ && !is_backhaul_) drain_shared_queue(elapsed_rounds);

  // It would inflate initial_odds_, and the channel's own loss would then look like overflow that has fallen.
  if (!window_ && !report.has_standing_queue &&
      report.sample.lost_count * packet_bytes_ > report.link_rate * kMinOutageDuration)
    return;

  const bool has_lasting_queue = causes_long_queue && now >= *report.long_queue_start + kMinLongQueueDuration;
  if (report.previous_send_time > overflow_time_ && delivery_rate > to_rate(kMinWindowPackets / 2) &&
      (detect_overflow(report.sample) || has_lasting_queue)) {
    end_provisional_bound(/*is_confirmed=*/false);
    handle_overflow(report, delivery_rate, now);
    overflow_time_ = now;
  } else if (channel_sample_.gap_count >= kMinMeasuredGaps) {
    end_provisional_bound(is_random_loss(channel_sample_) && !report.has_standing_queue);
  }
  if (window_) pacer_.set_rate(to_rate(window_->get_packets()));
}

// Links with different round trips report in any order, which must not change the rate of a window. But the value at
// the window's start can include a queue of many seconds, and would slow its growth long after that queue has drained.
void CongestionController::update_base_round_time(Duration base_round_time) {
  if (!window_) base_round_time_ = base_round_time;
  if (!window_ || base_round_time_ <= kMaxRoundTimeRatio * base_round_time) return;
  const Rate previous_packet_rate = to_rate(1);
  base_round_time_ = base_round_time;
  const double packets = std::max(window_->overflow_packets, window_->get_packets());
  window_->overflow_packets = std::max(packets * (previous_packet_rate / to_rate(1)), kMinWindowPackets);
  window_->round_count = 0;
}

// Each laser link takes a different part of an overflow for its channel's loss, but all see the same queue.
void CongestionController::drain_shared_queue(double elapsed_rounds) {
  const double queued_packets = window_->get_packets() * to_seconds(excess_delay_) / to_seconds(get_round_time());
  if (excess_delay_ < kMinSharedQueueDelay || queued_packets <= kMinWindowPackets) return;
  const double factor = std::max({std::pow(kQueueDecreaseFactor, elapsed_rounds), kMinDrainRatio / window_->drain_ratio,
                                  kMinWindowPackets / window_->overflow_packets});
  if (factor >= 1) return;
  window_->overflow_packets *= factor;
  window_->drain_ratio *= factor;
}

Rate CongestionController::measure_delivery_rate(const LossSample& sample, TimePoint now) {
  auto& [previous, current] = delivery_intervals_;
  current.byte_count += sample.get_delivered_count() * packet_bytes_;
  const Rate rate = Rate::from_bytes_and_duration(previous.byte_count + current.byte_count, now - previous.start + 1ns);
  if (now - current.start >= std::max(kMinDeliveryInterval, get_round_time())) previous = std::exchange(current, {now});
  return rate;
}

bool CongestionController::detect_overflow(const LossSample& sample) {
  if (measurement_) measurement_->sample += sample;
  channel_sample_ += sample;
  excess_sample_ += sample;
  const double max_odds = std::max(max_channel_odds_, queueing_delay_ < kMinQueueingDelay ? kUnqueuedOdds : 0);
  if (excess_sample_.get_odds() <= kToleratedOddsRatio * max_odds) excess_sample_ = {};
  if (sample.lost_count == 0) return false;
  max_channel_odds_ = std::min(max_channel_odds_, channel_sample_.get_max_odds());
  return excess_sample_.exceeds_odds(max_odds);
}

void CongestionController::handle_overflow(const Report& report, Rate delivery_rate, TimePoint now) {
  const LossSample sample = std::exchange(excess_sample_, {});
  const LossSample recent = std::exchange(channel_sample_, {});
  if (!window_) {
    // `sample` was selected for its loss, so it overstates the odds.
    initial_odds_ = std::max(recent.get_odds(), sample.get_odds() / std::sqrt(sample.get_odds_margin()));
    window_start_ = now;
    initial_delivery_rate_ = {};
  }
  if (now < window_start_ + kReactionTime) initial_delivery_rate_ = std::max(initial_delivery_rate_, delivery_rate);

  const Rate rate = window_ ? to_rate(window_->get_packets()) : std::max(report.link_rate, delivery_rate);
  if (!may_be_channel_loss(recent, rate) || report.has_standing_queue) {
    measurement_.reset();
  } else if (!measurement_ || sample.get_odds() * kFallenOddsRatio < measurement_->sample.get_odds()) {
    measurement_ = {now, sample};
  } else if (const LossSample measured = measurement_->sample;
             is_random_loss(measured) || now > measurement_->start + kReactionTime) {
    if (is_random_loss(measured) && measured.exceeds_odds(max_channel_odds_)) window_.reset();
    // The confidence margin of so few gaps would allow too much overflow beside TCP.
    max_channel_odds_ =
        std::max(max_channel_odds_, measured.get_odds() * (is_random_loss(measured) ? kToleratedOddsRatio : 1));
    return measurement_.reset();
  } else if (window_->round_count < kRecoveryRounds / 4) {
    return;
  }
  // The delivery rate of a link with little demand says little about the bottleneck, so one step at most halves.
  const Rate overflow_rate =
      std::clamp(delivery_rate * (1 + max_channel_odds_ / 2), std::min(rate, report.link_rate) / 2, rate);
  window_ = {std::max(overflow_rate / to_rate(1), kMinWindowPackets),
             std::clamp(delivery_rate / overflow_rate, 1 - get_max_channel_loss(), 1.0)};
}

/// `recent` is the loss since the last overflow, and `rate` that of the window.
bool CongestionController::may_be_channel_loss(const LossSample& recent, Rate rate) const {
  if (!window_) return false;
  if (window_->overflow_packets <= kMinWindowPackets) return true;
  if (is_backhaul_) return rate < initial_delivery_rate_ / 2;
  // Loss that has fallen with the rate is overflow at least in part.
  if (recent.get_odds() * kFallenOddsRatio < initial_odds_)
    return rate < initial_delivery_rate_ / (recent.has_independent_losses() ? 1 : 4);
  // A slow link needs so long to detect an overflow that its window is then always large.
  return rate < initial_delivery_rate_ || kToleratedOddsRatio * max_channel_odds_ < initial_odds_;
}

std::optional<Rate> CongestionController::get_capacity() const {
  if (!window_) return std::nullopt;
  const double packets = window_->round_count < kRecoveryRounds ? window_->overflow_packets : window_->get_packets();
  return to_rate(packets) * window_->delivery_ratio;
}

Rate CongestionController::get_min_rate() const { return to_rate(kMinWindowPackets); }

Rate CongestionController::to_rate(double window_packets) const {
  return window_packets * Rate::from_bytes_and_duration(packet_bytes_, get_round_time());
}

}  // namespace crossflow
