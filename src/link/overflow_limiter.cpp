#include "link/overflow_limiter.hpp"

#include <algorithm>

namespace crossflow {
namespace {

/// The standard deviation of a window's loss is then at most 2.5 percentage points.
constexpr std::uint64_t kMinWindowPackets = 400;
constexpr Duration kMinWindowDuration = 100ms;
/// Twice the highest loss of a working laser link.
constexpr double kHeavyLoss = 0.2;
/// An overflow recurs in every burst, while a fade is one long gap.
constexpr std::uint64_t kMinOverflowGapCount = 8;
/// A trial needs this many heavy windows, doubled for each failed trial.
constexpr unsigned kHeavyWindowsPerTrial = 3;
constexpr unsigned kMaxBackoffExponent = 6;
/// This much overflow keeps the bottleneck full, and finds a rate that has risen.
constexpr double kProbingGain = 1.04;
/// A limit that falls this far may be following a rise of the channel's loss, which only a new trial can measure.
constexpr double kMinLimitRatio = 0.75;

}  // namespace

bool OverflowLimiter::add_sample(const Sample& sample, TimePoint send_time, Rate unlimited_rate, TimePoint now) {
  if (!window_start_) {
    if (send_time > change_time_) window_start_ = send_time;
    return false;
  }
  window_.sent_count += sample.sent_count;
  window_.lost_count += sample.lost_count;
  window_.gap_count += sample.gap_count;
  if (window_.sent_count < kMinWindowPackets || send_time - *window_start_ < kMinWindowDuration) return false;

  const bool had_limit = limit_.has_value();
  judge_window(std::min(static_cast<double>(window_.lost_count) / static_cast<double>(window_.sent_count), 0.99),
               unlimited_rate);
  window_ = {};
  window_start_ = had_limit || limit_ ? OptionalTime() : send_time;
  change_time_ = now;
  return had_limit != limit_.has_value();
}

void OverflowLimiter::judge_window(double loss, Rate unlimited_rate) {
  if (!limit_) {
    const bool is_heavy = loss > kHeavyLoss && window_.gap_count >= kMinOverflowGapCount;
    heavy_window_count_ = is_heavy ? heavy_window_count_ + 1 : 0;
    if (heavy_window_count_ < kHeavyWindowsPerTrial << failed_trial_count_) return;
    heavy_window_count_ = 0;
    unlimited_loss_ = loss;
    channel_loss_.reset();
    limit_ = highest_limit_ = unlimited_rate * (1 - loss) / kProbingGain;
    return;
  }
  if (!channel_loss_) {
    if (loss > unlimited_loss_ / 2) {
      failed_trial_count_ = std::min(failed_trial_count_ + 1, kMaxBackoffExponent);
      return limit_.reset();
    }
    failed_trial_count_ = 0;
    channel_loss_ = loss;
  }
  channel_loss_ = std::min(*channel_loss_, loss + (kProbingGain - 1));
  *limit_ *= kProbingGain * (1 - loss) / (1 - *channel_loss_);
  highest_limit_ = std::max(highest_limit_, *limit_);
  if (*limit_ >= unlimited_rate || *limit_ < kMinLimitRatio * highest_limit_) limit_.reset();
}

}  // namespace crossflow
