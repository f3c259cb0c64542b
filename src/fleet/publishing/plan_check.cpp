#include "fleet/publishing/plan_check.hpp"

namespace crossflow {

Result<std::size_t> check_plan_nodes(const FleetPlan& plan, const PortCounts& port_counts) {
  std::vector<PortIndex> max_ports(plan.node_names.size());
  for (const PlannedLink& link : plan.links) {
    for (const PlannedLink::End& end : link.ends)
      max_ports[end.node_index] = std::max(max_ports[end.node_index], end.port);
  }
  std::size_t unchecked_count = 0;
  for (std::size_t index = 0; index < plan.node_names.size(); ++index) {
    const std::string& name = plan.node_names[index];
    const auto entry = port_counts.find(name);
    if (entry == port_counts.end()) {
      return make_error(ErrorCode::InvalidArgument,
                        "the plan names the node '{}', which has no valid certificate in the key directory and has not "
                        "announced itself; correct the name, or pass --force",
                        name);
    }
    if (!entry->second) {
      ++unchecked_count;
    } else if (max_ports[index] >= *entry->second) {
      return make_error(ErrorCode::InvalidArgument,
                        "the plan uses terminal {} of {}, which has {} terminals, numbered from 0; correct it, or pass "
                        "--force",
                        max_ports[index], name, *entry->second);
    }
  }
  return unchecked_count;
}

}  // namespace crossflow
