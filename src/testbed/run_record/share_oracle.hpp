// The exact weighted Nash bargaining solution. It shares only the minimum cut with the nodes' solver, which it judges.
#pragma once

#include <span>

#include "testbed/run_record/link_capacities.hpp"

namespace crossflow {

struct OracleFlow {
  NodeIndex node = 0;
  std::size_t tenant_index = 0;
  double weight = 1;
  BytesPerSecond min_rate = 0;
  BytesPerSecond demand = 0;  ///< Positive.
};

struct FlowShare {
  /// A tenant's sum is exact. Where links limit its minimum rate, that rate's division between the flows is
  /// approximate.
  double bytes = 0;
  bool has_path = false;
  bool is_saturated = false;  ///< The flow crosses a cut that the demands fill.
};

/// A part of a second in which the capacities are constant.
struct IntervalShares {
  double start_s = 0;
  double end_s = 0;
  std::vector<FlowShare> flows;  ///< Their sum is the maximum flow from the demands to the ground.
};

/// Mean capacities can form a path that never exists, so a second is split at its link and fault transitions. The
/// seconds of a fleet with more than 1,000 nodes are not split, which bounds the time.
std::vector<IntervalShares> compute_second_shares(const LinkCapacities& capacities, std::size_t second,
                                                  std::span<const OracleFlow> flows, std::size_t tenant_count);

}  // namespace crossflow
