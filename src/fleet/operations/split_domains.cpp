#include "fleet/operations/split_domains.hpp"

#include <boost/pending/disjoint_sets.hpp>

namespace crossflow {

std::set<std::string> find_split_domains(const FleetSnapshot& snapshot) {
  std::map<NodeId, std::size_t> indices;
  for (std::size_t index = 0; index < snapshot.nodes.size(); ++index) {
    const NodeTelemetry& node = snapshot.nodes[index];
    if (static_cast<Role>(node.summary->role()) == Role::Satellite && snapshot.time <= node.stale_time)
      indices[node.summary->id()] = index;
  }
  const auto get_domain = [&](std::size_t index) { return snapshot.nodes[index].summary->domain(); };
  boost::disjoint_sets_with_storage<> groups(snapshot.nodes.size());
  boost::disjoint_sets_with_storage<> parts(snapshot.nodes.size());
  for (const auto& [id, index] : indices) {
    for (const telemetry::Summary::Link& link : snapshot.nodes[index].summary->links()) {
      const auto peer = link.is_usable() ? indices.find(link.peer_id()) : indices.end();
      if (peer == indices.end()) continue;
      groups.union_set(index, peer->second);
      if (get_domain(index) == get_domain(peer->second)) parts.union_set(index, peer->second);
    }
  }
  // Groups that no crosslink joins elect their own coordinators.
  std::map<std::pair<std::string, std::size_t>, std::map<std::size_t, std::size_t>> part_sizes;
  for (const auto& [id, index] : indices)
    ++part_sizes[{get_domain(index), groups.find_set(index)}][parts.find_set(index)];
  std::set<std::string> domains;
  for (const auto& [key, sizes] : part_sizes) {
    std::size_t total_size = 0;
    std::size_t max_size = 0;
    for (const auto& [part, size] : sizes) {
      total_size += size;
      max_size = std::max(max_size, size);
    }
    if (10 * (total_size - max_size) > total_size) domains.insert(key.first);
  }
  return domains;
}

}  // namespace crossflow
