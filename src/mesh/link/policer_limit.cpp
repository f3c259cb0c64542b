#include "mesh/link/policer_limit.hpp"

#include <utility>

namespace crossflow {
namespace {

constexpr Duration kMinInterval = 1s;
/// Without a limit, an interval needs this many gaps, so that a few fades start none. With one, it needs the packets.
constexpr std::uint64_t kMinGapCount = 64;
constexpr std::uint64_t kMinPacketCount = 64;
/// The odds of loss above which a limit starts, above which it falls, and below which it doubles.
constexpr double kStartOdds = 1;
constexpr double kReductionOdds = 0.45;
constexpr double kNegligibleOdds = 0.01;
/// The limit's multiple of the delivery rate. It covers kMaxLaserLoss.
constexpr double kHeadroomRatio = 1.15;
/// After a reduction, a channel with kReductionOdds delivers 0.79 as much, and a policer all of it.
constexpr double kMinPolicedDeliveryRatio = 0.85;
constexpr Duration kRetryDelay = 1min;
/// From this many intervals after a reduction, the limit doubles until the next one. Channel loss would otherwise keep
/// the limit of a policer that has gone, or of a burst of loss.
constexpr unsigned kProbeIntervalCount = 3;

}  // namespace

void PolicerLimit::add_sample(const LossSample& sample, Rate max_policed_rate, Rate link_rate, TimePoint now) {
  interval_sample_ += sample;
  if (sample.sent_count == 0 || (!limit_ && interval_sample_.get_odds() < kReductionOdds)) {
    interval_sample_ = {};
    interval_start_ = now;
    return;
  }
  const bool is_measured =
      limit_ ? interval_sample_.sent_count >= kMinPacketCount : interval_sample_.gap_count >= kMinGapCount;
  if (!is_measured || now < interval_start_ + kMinInterval) return;

  const LossSample interval = std::exchange(interval_sample_, {});
  const Rate delivery_rate = Rate::from_bytes_and_duration((interval.get_delivered_count() + 1) * packet_bytes_,
                                                           now - std::exchange(interval_start_, now));
  if (limit_) {
    update_limit(interval, delivery_rate, now);
  } else if (interval.get_odds() > kStartOdds && delivery_rate < max_policed_rate && now >= retry_time_) {
    reduce_limit(delivery_rate);
  }
  if (limit_ && limit_->rate >= link_rate) limit_.reset();
}

void PolicerLimit::reduce_limit(Rate delivery_rate) { limit_ = Limit{kHeadroomRatio * delivery_rate, delivery_rate}; }

void PolicerLimit::update_limit(const LossSample& sample, Rate delivery_rate, TimePoint now) {
  const bool follows_reduction = ++limit_->interval_count == 1;
  if (sample.get_odds() < kReductionOdds) {
    const bool is_probe = sample.get_odds() < kNegligibleOdds || limit_->interval_count >= kProbeIntervalCount;
    limit_->rate = std::max(limit_->rate, (is_probe ? 2 : kHeadroomRatio) * delivery_rate);
    limit_->capacity = limit_->rate / (1 + sample.get_odds());
  } else if (follows_reduction && delivery_rate < kMinPolicedDeliveryRatio * limit_->capacity) {
    limit_.reset();
    retry_time_ = now + kRetryDelay;
  } else {
    reduce_limit(delivery_rate);
  }
}

}  // namespace crossflow
