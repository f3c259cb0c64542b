// The fast time scale: one domain's round on its own link state, within the border rates of the fleet's plan.
#pragma once

#include "mesh/allocation/round_output.hpp"

namespace crossflow {

struct LocalRound {
  RoundOutput output;
  /// By tenant: what the plan has charged to its account, minus what the account should pay for.
  std::map<TenantKey, BytesPerSecond> unused_rates;
  std::map<TenantKey, BytesPerSecond> start_rates;  ///< By tenant: what it has used of compute_start_rate().
};

/// `input` has the current state of the members, and the planned state of their neighbors. `is_member` and
/// `plan.satellites` are parallel to `input.satellites`.
LocalRound solve_local_round(const RoundInput& input, const std::vector<bool>& is_member, RoundOutput plan);

/// Returns the rate that a tenant may add to its planned one, because the plan found it without a backlog.
BytesPerSecond compute_start_rate(const RoundOutput& plan, const SatelliteAllocation& satellite, const FlowState& flow);

}  // namespace crossflow
