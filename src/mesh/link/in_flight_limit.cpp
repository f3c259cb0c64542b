#include "mesh/link/in_flight_limit.hpp"

#include <algorithm>
#include <limits>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

constexpr Duration kMaxLag = 100ms;
constexpr Duration kTargetLag = kMaxLag / 2;
/// A receiver that has only paused catches up sooner. The rate during this time is that of the bottleneck.
constexpr Duration kMinLagDuration = 100ms;
constexpr Duration kWindowLifetime = 5s;
constexpr std::size_t kMinWindowPackets = 8;
/// Below kTargetLag, the window grows by half in each round trip.
constexpr double kGrowthRatio = 0.5;

}  // namespace

void InFlightLimit::add_feedback(std::uint64_t delivered_count, Duration lag, Duration round_time, TimePoint now) {
  round_time_ = round_time;
  if (lag <= kMaxLag) {
    lag_start_.reset();
    if (window_packets_ && lag < kTargetLag) *window_packets_ += kGrowthRatio * static_cast<double>(delivered_count);
    if (lag < kTargetLag && now >= window_end_) window_packets_.reset();
    return;
  }
  lag_delivered_count_ = lag_start_ ? lag_delivered_count_ + delivered_count : 0;
  const Duration duration = now - *(lag_start_ = lag_start_.value_or(now));
  if (duration < kMinLagDuration) return;
  window_packets_ =
      static_cast<double>(lag_delivered_count_) * to_seconds(round_time + kTargetLag) / to_seconds(duration);
  window_end_ = now + kWindowLifetime;
  lag_start_ = now;
  lag_delivered_count_ = 0;
}

std::size_t InFlightLimit::get_free_packets(std::size_t in_flight_count, Duration oldest_age) const {
  // Overdue feedback stops the sender without a measurement, also if the receiver has stopped altogether.
  const bool is_overdue = oldest_age > round_time_ + kMaxLag;
  if (!is_overdue && !window_packets_) return std::numeric_limits<std::size_t>::max();
  const auto window = is_overdue ? 0 : static_cast<std::size_t>(*window_packets_);
  return subtract_saturating(std::max(window, kMinWindowPackets), in_flight_count);
}

}  // namespace crossflow
