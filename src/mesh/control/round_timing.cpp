#include "mesh/control/round_timing.hpp"

#include <numeric>

namespace crossflow {
namespace {

/// Summaries may use these parts of the slowest and of the mean crosslink, unless a round then exceeds the limit.
constexpr double kMaxSlowestLinkLoad = 0.25;
constexpr double kMaxSummaryLoad = 0.04;
constexpr double kMaxLoadLimitedSeconds = 2;
/// The mean latencies are multiplied by this, so that a retransmission seldom makes a message late.
constexpr double kLatencyMargin = 1.25;
/// Waiting makes the domains' parts fit, which gains 0.01 of efficiency, but it delays every reaction of every domain
/// (journal/splits-and-merges.md).
constexpr double kMaxExchangePeriods = 1.5;
/// Every new file waits for the activation delay, while a member that gets its allocation slightly late catches up.
/// The delay therefore covers the slowest member with a margin only up to this time, and a fraction of the rest.
constexpr double kFullDelaySeconds = 0.15;
constexpr double kDelayFraction = 0.75;

}  // namespace

Duration compute_load_limited_period(double summary_bytes, std::span<const BytesPerSecond> capacities) {
  if (capacities.empty()) return {};
  const BytesPerSecond mean =
      std::reduce(capacities.begin(), capacities.end()) / static_cast<double>(capacities.size());
  const BytesPerSecond budget = std::min(kMaxSummaryLoad * mean, kMaxSlowestLinkLoad * std::ranges::min(capacities));
  return from_seconds(std::min(summary_bytes / budget, kMaxLoadLimitedSeconds));
}

Duration compute_own_period(const RoundDelays& delays, Duration min_period) {
  return std::max(compute_local_period(delays, min_period), delays.solution.get_value());
}

Duration compute_local_period(const RoundDelays& delays, Duration min_period) {
  return std::max(min_period, delays.distribution.get_value() / 2);
}

bool is_solver_slow(const RoundDelays& delays, Duration local_period, bool was_slow) {
  return delays.solution.get_value() > (was_slow ? local_period / 2 : local_period * 3 / 4);
}

Duration compute_max_exchange_time(Duration own_period) {
  return from_seconds(kMaxExchangePeriods * to_seconds(own_period));
}

Duration compute_min_period(const RoundDelays& delays, Duration own_period, Duration exchange_time) {
  return std::max(own_period, from_seconds(kLatencyMargin * to_seconds(exchange_time + delays.solution.get_value())));
}

Duration compute_min_activation_delay(const RoundDelays& delays, Duration exchange_time) {
  const double seconds = to_seconds(std::max(
      exchange_time + delays.solution.get_value() + delays.distribution.get_value(), delays.allocation.get_value()));
  return from_seconds(kLatencyMargin * std::min(seconds, kFullDelaySeconds) +
                      kDelayFraction * std::max(0.0, seconds - kFullDelaySeconds));
}

}  // namespace crossflow
