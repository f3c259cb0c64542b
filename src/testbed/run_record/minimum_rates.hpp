// Divides each tenant's minimum rate, which is a total for the fleet, between its flows as equally as the links allow.
#pragma once

#include "testbed/run_record/share_oracle.hpp"

namespace crossflow {

/// The flows of one tenant that have one minimum rate. A tenant has several if the terms of its domains differ.
struct RateGuarantee {
  BytesPerSecond min_rate = 0;
  BytesPerSecond target_rate = 0;    ///< The lower of `min_rate` and the flows' demand.
  BytesPerSecond max_flow_rate = 0;  ///< The largest part that one flow may carry. Set by assign_max_flow_rates().
  std::vector<std::size_t> flow_indices;
};

std::vector<RateGuarantee> list_rate_guarantees(std::span<const OracleFlow> flows);

/// Sets each `max_flow_rate` to the lowest value with which `graph` carries as much of the targets as without a limit.
void assign_max_flow_rates(const CapacityGraph& graph, std::span<const OracleFlow> flows,
                           std::span<RateGuarantee> guarantees);

}  // namespace crossflow
