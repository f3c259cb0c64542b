#include "node/ground/backhaul_meter.hpp"

#include <utility>

namespace crossflow {
namespace {

/// About the time in which a new limit takes effect. Without a queue, the estimate doubles in each interval.
constexpr Duration kInterval = 500ms;
/// A queue drains over this many intervals, which keeps the loop from ringing.
constexpr int kDrainIntervals = 6;
/// A stalled store must not end the route, because queries and their error replies use it.
constexpr double kMinDrainRatio = 1e-4;

}  // namespace

bool BackhaulMeter::update_limit(ByteCount queued_bytes, ByteCount total_sent_bytes, Rate link_capacity,
                                 TimePoint now) {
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
    queue_ratio_ = std::max(0.5, 1 - to_seconds(queue_time) / to_seconds(kDrainIntervals * kInterval));
  }
  return drain_ratio_ * queue_ratio_ != previous_ratio;
}

}  // namespace crossflow
