#include "fleet/operations/entitlement_sampler.hpp"

#include <algorithm>
#include <utility>

#include "fleet/operations/fleet_table.hpp"

namespace crossflow {
namespace {

constexpr Duration kMaxShareAge = 5s;

using Component = std::vector<const NodeTelemetry*>;

/// Returns the groups of current satellites that crosslinks connect. Each group bargains separately.
std::map<std::uint32_t, Component> find_components(const FleetSnapshot& snapshot) {
  std::map<std::uint32_t, std::uint32_t> parent_ids;
  const auto find_root = [&](std::uint32_t id) {
    while (parent_ids[id] != id) id = parent_ids[id] = parent_ids[parent_ids[id]];
    return id;
  };
  Component satellites;
  for (const NodeTelemetry& node : snapshot.nodes) {
    if (node.summary->role() != static_cast<std::uint32_t>(Role::Satellite)) continue;
    parent_ids[node.summary->id()] = node.summary->id();
    if (snapshot.time <= node.stale_time) satellites.push_back(&node);
  }
  for (const NodeTelemetry* node : satellites) {
    for (const telemetry::Summary::Link& link : node->summary->links()) {
      if (!link.is_usable() || !link.has_peer_id() || !parent_ids.contains(link.peer_id())) continue;
      const std::uint32_t root_id = find_root(link.peer_id());
      parent_ids[root_id] = find_root(node->summary->id());
    }
  }
  std::map<std::uint32_t, Component> components;
  for (const NodeTelemetry* node : satellites) components[find_root(node->summary->id())].push_back(node);
  return components;
}

/// Returns the IDs of the nodes that are known to be no satellites, and of the satellites with a current report.
std::set<std::uint32_t> find_known_ids(const FleetSnapshot& snapshot) {
  std::set<std::uint32_t> ids;
  for (const NodeTelemetry& node : snapshot.nodes) {
    const auto role = static_cast<Role>(node.summary->role());
    if (role != Role::Satellite || snapshot.time <= node.stale_time) ids.insert(node.summary->id());
    // A station's first report can follow that of its satellite.
    for (const telemetry::Summary::Link& link : node.summary->links()) {
      if (role == Role::Ground && link.has_peer_id()) ids.insert(link.peer_id());
    }
  }
  return ids;
}

std::set<std::uint32_t> list_member_ids(const Component& satellites, const std::set<std::uint32_t>& known_ids) {
  std::set<std::uint32_t> ids;
  for (const NodeTelemetry* node : satellites) {
    ids.insert(node->summary->id());
    for (const telemetry::Summary::Link& link : node->summary->links()) {
      if (link.is_usable() && !known_ids.contains(link.peer_id())) ids.insert(GroupEntitlements::kUnknownSatellite);
    }
  }
  return ids;
}

}  // namespace

EntitlementSample EntitlementSampler::sample_bytes(const FleetSnapshot& snapshot) {
  const TimePoint now = snapshot.time;
  const Duration interval = std::min(kMaxShareAge, now - std::exchange(sample_time_, now).value_or(now));
  auto earlier_bytes = std::exchange(unconfirmed_bytes_, {});
  const std::set<std::uint32_t> known_ids = find_known_ids(snapshot);
  EntitlementSample sample;
  for (auto& [root_id, satellites] : find_components(snapshot)) {
    TenantBytes& bytes = sample.emplace_back(list_member_ids(satellites, known_ids)).bytes;
    // Each satellite with a tenant's data reports its share in the whole component, so the newest report counts.
    std::ranges::stable_sort(satellites, std::greater(), &NodeTelemetry::summary_time);
    std::map<std::string, const NodeTelemetry*> newest_nodes;
    for (const NodeTelemetry* node : satellites) {
      for (const telemetry::Summary::Tenant& tenant : node->summary->tenants()) {
        if (tenant.tenant_share() == 0) continue;
        const NodeTelemetry* newest = newest_nodes.try_emplace(tenant.name(), node).first->second;
        double& sum = now - newest->summary_time > kMaxShareAge ? unconfirmed_bytes_[{tenant.name(), newest->name}]
                                                                : bytes[tenant.name()];
        sum += earlier_bytes[{tenant.name(), node->name}];
        if (node == newest) sum += static_cast<double>(tenant.tenant_share()) * to_seconds(interval);
      }
    }
  }
  return sample;
}

}  // namespace crossflow
