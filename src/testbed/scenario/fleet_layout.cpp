#include "testbed/scenario/fleet_layout.hpp"

#include <algorithm>

#include "mesh/link/link_types.hpp"

namespace crossflow {
namespace {

constexpr PortSettings kUnusedPort{1_mbps, 1_mbps};

/// A row of links.csv as one of its two ends sees it.
struct DirectedLink {
  const ScenarioLink* row;
  PortIndex terminal;
  LinkEnd peer;
  Rate actual_rate;
  PortSettings planned_rates;
};

using DirectedLinks = std::vector<DirectedLink>;

Rate get_reverse_rate(const ScenarioLink& link, Rate forward_rate) {
  return link.reverse_rate ? std::max(*link.reverse_rate, link.reverse_rate_floor) : forward_rate;
}

double include_warm_up(double start_s) { return start_s <= 0 ? -kWarmUpSeconds : start_s; }

/// Returns each node's links, ordered by terminal and start time.
std::vector<DirectedLinks> group_links_by_node(const Scenario& scenario) {
  std::vector<DirectedLinks> node_links(scenario.nodes.size());
  for (const ScenarioLink& link : scenario.links) {
    if (link.end_s <= 0) continue;
    const Rate rate = link.conditions.rate;
    const Rate planned_rate = link.planned_rate.value_or(rate);
    const Rate planned_reverse_rate = get_reverse_rate(link, planned_rate);
    node_links[link.a.node].push_back({&link, link.a.terminal, link.b, rate, {planned_rate, planned_reverse_rate}});
    node_links[link.b.node].push_back(
        {&link, link.b.terminal, link.a, get_reverse_rate(link, rate), {planned_reverse_rate, planned_rate}});
  }
  for (DirectedLinks& links : node_links) {
    std::ranges::sort(links, {}, [](const DirectedLink& link) { return std::pair(link.terminal, link.row->start_s); });
  }
  return node_links;
}

PortIndex count_terminals(const DirectedLinks& links) { return links.empty() ? 0 : links.back().terminal + 1; }

/// A terminal's configured rate is the highest planned rate of its links.
std::vector<PortSettings> derive_terminals(const DirectedLinks& links) {
  std::vector<PortSettings> ports(count_terminals(links));
  for (const DirectedLink& link : links) {
    PortSettings& port = ports[link.terminal];
    port.send_rate = std::max(port.send_rate, link.planned_rates.send_rate);
    port.receive_rate = std::max(port.receive_rate, link.planned_rates.receive_rate);
  }
  std::ranges::replace_if(
      ports, [](const PortSettings& port) { return (port.send_rate + port.receive_rate).is_zero(); }, kUnusedPort);
  return ports;
}

bool is_link_boundary(const DirectedLink& first, const DirectedLink& second) {
  return first.terminal != second.terminal || first.peer != second.peer || first.row->end_s != second.row->start_s;
}

/// Appends one contact for each run of equal planned rates in `rows`, the consecutive rows of one link.
void append_contacts(const Scenario& scenario, std::span<const DirectedLink> rows, WallTime time_origin,
                     std::vector<PlannedContact>& contacts) {
  const ScenarioLink& first = *rows.front().row;
  const ScenarioLink& last = *rows.back().row;
  if (!last.is_planned) return;
  const double start_s = include_warm_up(first.planned_start_s.value_or(first.start_s));
  const double end_s = last.planned_end_s.value_or(last.end_s);
  for (const DirectedLink& link : rows) {
    const auto [send_rate, receive_rate] = link.planned_rates;
    const bool is_first = link.row == &first;
    if (!is_first && contacts.back().send_rate == send_rate && contacts.back().receive_rate == receive_rate) continue;
    contacts.push_back({.port = link.terminal,
                        .peer_name = scenario.nodes[link.peer.node].name,
                        .start = time_origin + from_seconds(is_first ? start_s : std::max(start_s, link.row->start_s)),
                        .end = time_origin + from_seconds(end_s),
                        .send_rate = send_rate,
                        .receive_rate = receive_rate});
  }
}

/// Where planned contacts of one port overlap, the later one ends the earlier one.
std::vector<PlannedContact> derive_contacts(const Scenario& scenario, const DirectedLinks& links,
                                            WallTime time_origin) {
  std::vector<PlannedContact> contacts;
  for (auto first = links.begin(); first != links.end();) {
    auto end = std::adjacent_find(first, links.end(), is_link_boundary);
    if (end != links.end()) ++end;
    append_contacts(scenario, {first, end}, time_origin, contacts);
    first = end;
  }
  const auto is_empty = [](const PlannedContact& contact) { return contact.end <= contact.start; };
  std::erase_if(contacts, is_empty);
  std::ranges::stable_sort(contacts, {},
                           [](const PlannedContact& contact) { return std::pair(contact.port, contact.start); });
  for (std::size_t index = 1; index < contacts.size(); ++index) {
    PlannedContact& previous = contacts[index - 1];
    if (previous.port == contacts[index].port) previous.end = std::min(previous.end, contacts[index].start);
  }
  std::erase_if(contacts, is_empty);
  return contacts;
}

/// A long interval saves wake-ups in a scaled-down fleet, but adds to the delay of every hop. It saves little once an
/// interval of the fastest link has a few hundred packets, so a fleet at full rate gets a real node's 1 ms.
Duration select_poll_interval(const Scenario& scenario) {
  const ByteCount max_burst_bytes = std::min<ByteCount>(512 << 10, scenario.relay_buffer_bytes / 16);
  Rate max_rate;
  for (const ScenarioLink& link : scenario.links)
    max_rate = std::max(max_rate, link.planned_rate.value_or(link.conditions.rate));
  for (const Duration interval : {10ms, 5ms, 2ms}) {
    if (max_rate * interval <= max_burst_bytes) return interval;
  }
  return 1ms;
}

NodeSettings derive_common_settings(const Scenario& scenario, const ProtocolOptions& options) {
  NodeSettings settings;
  settings.policy = std::make_shared<FleetPolicy>(scenario.policy);
  settings.symbol_format.mtu = scenario.mtu;
  settings.path_count = options.path_count.value_or(settings.path_count);
  settings.generation_size = options.generation_size.value_or(settings.generation_size);
  settings.routing = options.routing;
  settings.coding = options.coding;
  settings.round_period = options.round_period.value_or(settings.round_period);
  settings.poll_interval = options.poll_interval.value_or(select_poll_interval(scenario));
  settings.relay_buffer_bytes = scenario.relay_buffer_bytes;
  settings.source_rate = scenario.source_rate;
  settings.spool_bytes = scenario.spool_bytes;
  for (std::uint64_t* size :
       {&settings.express_file_bytes, &settings.striped_file_bytes, &settings.min_segment_bytes}) {
    *size = static_cast<std::uint64_t>(static_cast<double>(*size) * scenario.scale);
  }
  // Syncs do not shrink with the scale, so segments have a floor. With its header, 272 KiB almost fills 198 symbols.
  settings.min_segment_bytes =
      std::clamp<std::uint64_t>(settings.min_segment_bytes / 4096 * 4096, 272 << 10, NodeSettings{}.min_segment_bytes);
  return settings;
}

void append_backhaul_links(const Scenario& scenario, const std::vector<DirectedLinks>& node_links,
                           std::vector<std::vector<PortLink>>& port_links) {
  const std::vector<BackhaulPath> paths = list_backhaul_paths(scenario);
  std::vector<PortIndex> port_counts;
  std::ranges::transform(node_links, std::back_inserter(port_counts), count_terminals);
  std::set<NodeIndex> nodes_with_rules;
  for (const BackhaulPath& path : paths) {
    if (path.has_rule) nodes_with_rules.insert(path.node);
  }
  for (const BackhaulPath& path : paths) {
    const LinkEnd first{path.node, port_counts[path.node]++};
    const LinkEnd second{path.ground_node, port_counts[path.ground_node]++};
    const bool is_station = scenario.nodes[first.node].role == Role::Station;
    for (const auto& [start_s, end_s, conditions] : path.intervals) {
      port_links[second.node].push_back({second.terminal, first, start_s, end_s, conditions});
      if (!is_station) port_links[first.node].push_back({first.terminal, second, start_s, end_s, conditions});
    }
    if (!is_station) continue;
    PortLink& uplink = port_links[first.node].emplace_back(
        PortLink{first.terminal, second, -kWarmUpSeconds, path.intervals.back().end_s, {scenario.backhaul_rate}});
    if (const PortIndex shared_port = count_terminals(node_links[first.node]); first.terminal != shared_port)
      uplink.via_port = shared_port;
    if (nodes_with_rules.contains(first.node)) {
      uplink.path_intervals = path.intervals;
    } else {
      uplink.conditions.delay = scenario.backhaul_delay;
    }
  }
}

}  // namespace

std::vector<NodeSettings> derive_node_settings(const Scenario& scenario, const ProtocolOptions& options,
                                               WallTime time_origin) {
  const std::vector<DirectedLinks> node_links = group_links_by_node(scenario);
  std::vector<std::size_t> path_counts(scenario.nodes.size());
  for (const BackhaulPath& path : list_backhaul_paths(scenario)) {
    for (const NodeIndex node : {path.node, path.ground_node}) ++path_counts[node];
  }
  std::vector node_settings(scenario.nodes.size(), derive_common_settings(scenario, options));
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    NodeSettings& settings = node_settings[node];
    settings.ports = derive_terminals(node_links[node]);
    settings.contacts = derive_contacts(scenario, node_links[node], time_origin);
    if (scenario.nodes[node].role == Role::Satellite) {
      settings.domain = scenario.nodes[node].domain;
      settings.transmit_start = time_origin;
    } else {
      settings.ports.insert(settings.ports.end(), path_counts[node], {scenario.backhaul_rate, scenario.backhaul_rate});
    }
    if (settings.ports.empty()) settings.ports.push_back(kUnusedPort);
  }
  return node_settings;
}

std::set<std::string> list_receive_only_stations(const Scenario& scenario, const NodeSettings& settings) {
  std::set<std::string> names;
  for (const PlannedContact& contact : settings.contacts) {
    if (contact.receive_rate < kMinLinkRate) names.insert(contact.peer_name);
  }
  for (const auto& node : scenario.nodes) {
    if (node.role != Role::Station) names.erase(node.name);
  }
  return names;
}

std::vector<std::vector<PortLink>> derive_port_links(const Scenario& scenario) {
  const std::vector<DirectedLinks> node_links = group_links_by_node(scenario);
  std::vector<std::vector<PortLink>> port_links(scenario.nodes.size());
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    for (const DirectedLink& link : node_links[node]) {
      if (link.actual_rate.is_zero()) continue;
      port_links[node].push_back(
          {link.terminal, link.peer, include_warm_up(link.row->start_s), link.row->end_s, link.row->conditions});
      port_links[node].back().conditions.rate = link.actual_rate;
    }
  }
  append_backhaul_links(scenario, node_links, port_links);
  return port_links;
}

}  // namespace crossflow
