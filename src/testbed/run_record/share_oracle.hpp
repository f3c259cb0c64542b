// The exact weighted Nash bargaining solution. It shares no logic with the nodes' solver, which it judges.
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

/// Returns the rate of each flow. Their sum is the maximum flow from the demands to the ground.
std::vector<BytesPerSecond> compute_bargained_rates(const CapacityGraph& graph, std::span<const OracleFlow> flows,
                                                    std::size_t tenant_count);

}  // namespace crossflow
