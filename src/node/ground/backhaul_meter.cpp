#include "node/ground/backhaul_meter.hpp"

#include <utility>

namespace crossflow {
namespace {

/// Without a queue, the estimate doubles in each interval.
constexpr Duration kInterval = 500ms;
/// A queue drains over this time, or this multiple of the reaction time, which keeps the loop from ringing.
constexpr Duration kMinDrainTime = 3s;
constexpr int kDrainReactionTimes = 3;
/// A stalled store must not end the route, because queries and their error replies use it.
constexpr double kMinDrainRatio = 1e-4;

}  // namespace

bool BackhaulMeter::update_limit(ByteCount queued_bytes, ByteCount total_sent_bytes, Rate link_capacity,
                                 Duration reaction_time, TimePoint now) {
  min_queued_bytes_ = std::min(min_queued_bytes_, queued_bytes);
  const Duration elapsed = now - interval_start_.value_or(now - kInterval);
  if (elapsed < kInterval) return false;
  interval_start_ = now;
  const Rate sent_rate =
      Rate::from_bytes_and_duration(total_sent_bytes - std::exchange(start_sent_bytes_, total_sent_bytes), elapsed);
  const ByteCount standing_bytes = std::exchange(min_queued_bytes_, queued_bytes);
  const double previous_ratio = drain_ratio_ * queue_ratio_;
  if (!link_capacity.is_positive()) {
    drain_ratio_ = queue_ratio_ = 1;
  } else {
    // A shorter queue only shows that the link is full.
    const bool is_drain_limited = standing_bytes > sent_rate * kInterval;
    const double measured_ratio =
        is_drain_limited ? sent_rate / link_capacity : 2 * std::max(drain_ratio_, sent_rate / link_capacity);
    drain_ratio_ = std::clamp(measured_ratio, kMinDrainRatio, 1.0);
    const Duration queue_time = standing_bytes / (link_capacity * drain_ratio_);
    const Duration drain_time = std::max(kMinDrainTime, kDrainReactionTimes * reaction_time);
    queue_ratio_ = std::max(0.5, 1 - to_seconds(queue_time) / to_seconds(drain_time));
  }
  return drain_ratio_ * queue_ratio_ != previous_ratio;
}

}  // namespace crossflow
