#include "testbed/emulator/placement.hpp"

#include <set>

#include "base/text/csv_reader.hpp"

namespace crossflow {
namespace {

/// All ground nodes together need about as much CPU time as one in this many of the other nodes.
constexpr std::size_t kMeshToGroundLoadRatio = 5;

/// For each node, the milliseconds for which it has a link to each peer.
using LinkWeights = std::vector<std::map<NodeIndex, std::int64_t>>;

LinkWeights compute_link_weights(const Scenario& scenario) {
  LinkWeights weights(scenario.nodes.size());
  for (const ScenarioLink& link : scenario.links) {
    const std::int64_t weight =
        from_seconds(std::min(link.end_s, scenario.get_end_s()) - std::max(link.start_s, 0.0)) / 1ms;
    if (weight <= 0) continue;
    weights[link.a.node][link.b.node] += weight;
    weights[link.b.node][link.a.node] += weight;
  }
  return weights;
}

/// Returns the satellites and stations in an order in which every prefix has a small cut: greedy graph growing, where
/// the next node is the one that most reduces the weight between ordered and unordered nodes.
std::vector<NodeIndex> order_by_locality(const Scenario& scenario) {
  const LinkWeights weights = compute_link_weights(scenario);
  std::vector<std::int64_t> cut_increases(scenario.nodes.size());
  std::set<std::pair<std::int64_t, NodeIndex>> candidates;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    for (const auto& [peer, weight] : weights[node]) cut_increases[node] += weight;
    if (scenario.nodes[node].role != Role::Ground) candidates.emplace(cut_increases[node], node);
  }
  std::vector<NodeIndex> order;
  while (!candidates.empty()) {
    order.push_back(candidates.extract(candidates.begin()).value().second);
    for (const auto& [peer, weight] : weights[order.back()]) {
      if (candidates.erase({cut_increases[peer], peer}) > 0)
        candidates.emplace(cut_increases[peer] -= 2 * weight, peer);
    }
  }
  return order;
}

}  // namespace

std::vector<std::size_t> assign_hosts(const Scenario& scenario, std::size_t host_count, bool has_shared_store) {
  const std::vector<NodeIndex> mesh_nodes = order_by_locality(scenario);
  const std::vector<NodeIndex> ground_nodes = scenario.list_nodes(Role::Ground);
  std::vector<std::size_t> hosts(scenario.nodes.size());
  std::vector<std::size_t> loads(host_count);
  for (std::size_t index = 0; index < ground_nodes.size(); ++index) {
    const std::size_t host = has_shared_store ? index % host_count : 0;
    hosts[ground_nodes[index]] = host;
    loads[host] += mesh_nodes.size() / kMeshToGroundLoadRatio / ground_nodes.size();
  }
  std::vector<std::size_t> slots(mesh_nodes.size());
  for (std::size_t& host : slots) {
    host = std::ranges::min_element(loads) - loads.begin();
    ++loads[host];
  }
  std::ranges::sort(slots);
  for (std::size_t index = 0; index < slots.size(); ++index) hosts[mesh_nodes[index]] = slots[index];
  return hosts;
}

Result<std::vector<std::size_t>> read_placement(const std::filesystem::path& path, const Scenario& scenario,
                                                std::size_t host_count, bool has_shared_store) {
  std::map<std::string_view, NodeIndex> unplaced_nodes;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) unplaced_nodes[scenario.nodes[node].name] = node;
  std::vector<std::size_t> hosts(scenario.nodes.size());
  RETURN_IF_ERROR(read_csv_file(path, {{"node", "host"}}, [&](CsvRow& row) {
    const auto entry = unplaced_nodes.extract(row.get_text("node"));
    if (!entry) return row.reject_cell("node", "the node is repeated, or is not in the scenario");
    const NodeIndex node = entry.mapped();
    hosts[node] = row.get_integer("host", 0, host_count - 1).value_or(0);
    if (!has_shared_store && scenario.nodes[node].role == Role::Ground && hosts[node] != 0)
      row.reject_cell("host", "a ground node with a directory store must be on host 0");
  }));
  if (unplaced_nodes.empty()) return hosts;
  return make_error(ErrorCode::InvalidArgument, "{} has no row for node {}", path.string(),
                    unplaced_nodes.begin()->first);
}

}  // namespace crossflow
