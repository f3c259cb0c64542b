// Derives the shortest period and activation delay that one domain can keep from the delays that it measures.
#pragma once

#include "mesh/control/control_context.hpp"

namespace crossflow {

/// The moving averages of one coordinator.
struct RoundDelays {
  MovingAverage<Duration> collection;  ///< From the beginning of a round until it has the summaries that it awaits.
  MovingAverage<Duration> solution;
  MovingAverage<Duration> distribution;  ///< To the farthest member, as estimated from the links.
  MovingAverage<Duration> allocation;    ///< All three together, as the slowest member reports them.
};

/// Returns the period at which `summary_bytes` in each round leave crosslinks with these `capacities` to the data.
Duration compute_load_limited_period(double summary_bytes, std::span<const BytesPerSecond> capacities);
/// Returns the period that the domain needs without waiting for any other, which is at least `min_period`.
Duration compute_own_period(const RoundDelays& delays, Duration min_period);
/// Returns the period that the domain's distances need, which is at least `min_period`.
Duration compute_local_period(const RoundDelays& delays, Duration min_period);
/// Returns whether the fleet's round takes so long to solve that local rounds gain more than they cost.
bool is_solver_slow(const RoundDelays& delays, Duration local_period, bool was_slow);
/// Returns how long a round may wait for a summary. A more distant domain takes part with its newest one.
Duration compute_max_exchange_time(Duration own_period);
Duration compute_min_period(const RoundDelays& delays, Duration own_period, Duration exchange_time);
Duration compute_min_activation_delay(const RoundDelays& delays, Duration exchange_time);

}  // namespace crossflow
