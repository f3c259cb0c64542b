// Compares a contact plan with the nodes that exist.
#pragma once

#include <map>

#include "fleet/documents/fleet_plan.hpp"

namespace crossflow {

/// Maps the name of each known node to its number of ports, if that is known.
using PortCounts = std::map<std::string, std::optional<std::size_t>>;

/// Fails with InvalidArgument if the plan names an unknown node or terminal. Returns the number of the plan's nodes
/// whose terminals could not be checked.
Result<std::size_t> check_plan_nodes(const FleetPlan& plan, const PortCounts& port_counts);

}  // namespace crossflow
