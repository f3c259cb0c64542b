#include "node/ground/path_sum_estimator.hpp"

#include <algorithm>
#include <utility>

namespace crossflow {
namespace {

/// Several bargaining rounds, so that the sources have followed a new offer.
constexpr Duration kInterval = 1s;
/// The first probe is small, because it fills the queue of a shared uplink.
constexpr double kFirstProbeGain = 1.25;
constexpr double kFurtherProbeGain = 1.5;
/// Multiples of the estimate: a delivery that starts a probe, and one that confirms it.
constexpr double kFullRatio = 0.8;
constexpr double kConfirmedRatio = 1.05;

}  // namespace

bool PathSumEstimator::update_estimate(const Paths& paths, ByteCount total_delivered_bytes, ByteCount queued_bytes,
                                       TimePoint now) {
  const Duration elapsed = now - interval_start_.value_or(now - kInterval);
  if (elapsed < kInterval) return false;
  interval_start_ = now;
  const Rate rate = Rate::from_bytes_and_duration(
      total_delivered_bytes - std::exchange(start_delivered_bytes_, total_delivered_bytes), elapsed);
  const Rate previous_capacity = get_capacity(paths);
  const Rate estimate = std::max(paths.max_rate, delivered_rate_);
  const bool was_probing = std::exchange(probe_gain_, 1) > 1;
  if (was_probing && rate > kConfirmedRatio * estimate) {
    delivered_rate_ = rate;
    probe_gain_ = kFurtherProbeGain;
    backoff_.reset_delay();
  } else if (was_probing) {
    next_probe_time_ = now + backoff_.take_delay();
  } else if (rate < kFullRatio * estimate) {
    if (queued_bytes > rate * kInterval) delivered_rate_ = std::min(delivered_rate_, rate);
  } else if (now >= next_probe_time_ && paths.total_rate > kFirstProbeGain * estimate) {
    probe_gain_ = kFirstProbeGain;
  }
  return get_capacity(paths) != previous_capacity;
}

Rate PathSumEstimator::get_capacity(const Paths& paths) const {
  return std::max(paths.max_rate, std::min(paths.total_rate, probe_gain_ * std::max(paths.max_rate, delivered_rate_)));
}

}  // namespace crossflow
