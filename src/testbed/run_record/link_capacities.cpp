#include "testbed/run_record/link_capacities.hpp"

namespace crossflow {

LinkCapacities::LinkCapacities(const Scenario& scenario)
    : scenario_(scenario),
      links_(scenario.nodes.size()),
      outages_(scenario.nodes.size()),
      backhaul_paths_(list_backhaul_paths(scenario)) {
  std::vector<const ScenarioLink*> ordered_links;
  for (const ScenarioLink& link : scenario.links) ordered_links.push_back(&link);
  std::ranges::sort(ordered_links, {}, &ScenarioLink::start_s);
  for (const ScenarioLink* link : ordered_links) {
    for (const auto [node, terminal] : {link->a, link->b}) {
      if (links_[node].size() <= terminal) links_[node].resize(terminal + 1);
      links_[node][terminal].push_back(link);
    }
    transitions_s_.insert(transitions_s_.end(), {link->start_s, link->end_s});
  }
  for (const ScenarioFault& fault : scenario.faults) {
    if (!is_outage(fault.action)) continue;
    outages_[fault.node].push_back(&fault);
    transitions_s_.insert(transitions_s_.end(), {fault.at_s, fault.get_end_s()});
  }
  for (const BackhaulPath& path : backhaul_paths_) {
    for (const PathInterval& interval : std::span(path.intervals).subspan(1))
      transitions_s_.push_back(interval.start_s);
  }
  std::ranges::sort(transitions_s_);
  transitions_s_.erase(std::ranges::unique(transitions_s_).begin(), transitions_s_.end());
}

std::span<const double> LinkCapacities::find_transitions(double start_s, double end_s) const {
  return {std::ranges::upper_bound(transitions_s_, start_s), std::ranges::lower_bound(transitions_s_, end_s)};
}

std::size_t LinkCapacities::count_mesh_nodes() const {
  return scenario_.nodes.size() - std::ranges::count(scenario_.nodes, Role::Ground, &ScenarioNode::role);
}

double LinkCapacities::get_outage_s(NodeIndex node, double start_s, double end_s) const {
  double total_s = 0;
  for (const ScenarioFault* fault : outages_[node]) {
    total_s += std::max(0.0, std::min(end_s, fault->get_end_s()) - std::max(start_s, fault->at_s));
  }
  return total_s;
}

std::vector<LinkOverlap> LinkCapacities::find_links(LinkEnd sender, double start_s, double end_s) const {
  std::vector<LinkOverlap> overlaps;
  if (sender.terminal >= links_[sender.node].size()) return overlaps;
  const std::vector<const ScenarioLink*>& links = links_[sender.node][sender.terminal];
  for (auto entry = std::ranges::upper_bound(links, start_s, {}, &ScenarioLink::end_s);
       entry != links.end() && (*entry)->start_s < end_s; ++entry) {
    const ScenarioLink& link = **entry;
    const double from_s = std::max(start_s, link.start_s);
    const double to_s = std::min(end_s, link.end_s);
    const double uptime_s =
        to_s - from_s - get_outage_s(link.a.node, from_s, to_s) - get_outage_s(link.b.node, from_s, to_s);
    if (uptime_s <= 0) continue;
    const bool is_forward = link.a == sender;
    const Rate rate = link.conditions.rate;
    overlaps.push_back(
        {(is_forward ? link.b : link.a).node, uptime_s, &link, is_forward ? rate : link.reverse_rate.value_or(rate)});
  }
  return overlaps;
}

std::vector<double> LinkCapacities::sum_path_capacities(double start_s, double end_s) const {
  std::vector<double> capacities(scenario_.nodes.size());
  for (const BackhaulPath& path : backhaul_paths_) {
    for (const auto& [from_s, to_s, conditions] : path.intervals) {
      const double fraction = std::max(0.0, std::min(end_s, to_s) - std::max(start_s, from_s)) / (end_s - start_s);
      if (get_outage_s(path.ground_node, start_s, end_s) < end_s - start_s)
        capacities[path.node] += fraction * conditions.rate.to_bytes_per_second() * (1 - conditions.loss);
    }
  }
  return capacities;
}

CapacityGraph LinkCapacities::build_graph(double start_s, double end_s) const {
  const std::size_t node_count = scenario_.nodes.size();
  const double duration_s = end_s - start_s;
  CapacityGraph graph{std::vector<std::vector<CapacityGraph::Arc>>(node_count), std::vector<double>(node_count)};
  graph.source_capacity = scenario_.source_rate.to_bytes_per_second();
  double ground_uptime = 0;
  for (const NodeIndex node : scenario_.list_nodes(Role::Ground)) {
    ground_uptime = std::max(ground_uptime, 1 - get_outage_s(node, start_s, end_s) / duration_s);
  }
  const double backhaul_capacity = scenario_.backhaul_rate.to_bytes_per_second();
  for (const NodeIndex node : scenario_.list_nodes(Role::Satellite)) {
    for (PortIndex terminal = 0; terminal < links_[node].size(); ++terminal) {
      for (const LinkOverlap& overlap : find_links({node, terminal}, start_s, end_s)) {
        const double capacity = overlap.get_capacity_bytes() / duration_s;
        const bool is_downlink = scenario_.nodes[overlap.peer].role != Role::Satellite;
        graph.arcs[node].push_back({overlap.peer, is_downlink ? capacity * ground_uptime : capacity});
        if (is_downlink) graph.ground_capacities[overlap.peer] += capacity;
      }
    }
  }
  const std::vector<double> path_capacities = sum_path_capacities(start_s, end_s);
  for (NodeIndex node = 0; node < node_count; ++node) {
    double& capacity = graph.ground_capacities[node];
    capacity = std::min({capacity, backhaul_capacity, path_capacities[node]}) * ground_uptime;
  }
  return graph;
}

}  // namespace crossflow
