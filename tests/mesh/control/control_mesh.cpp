#include "tests/mesh/control/control_mesh.hpp"

namespace crossflow {
namespace {

constexpr double kLossProbability = 0.05;

}  // namespace

bool ControlMesh::Node::send_message(PortIndex port, Bytes message, TimePoint now) {
  const std::optional<NeighborLink>& link = ports[port].link;
  CROSSFLOW_CHECK(link.has_value() && message.size() <= 64 << 10);
  if (refuses_messages) return false;
  TimePoint arrival = now + link->round_trip / 2;
  while (mesh.random_.draw_fraction() < kLossProbability) arrival += link->round_trip + 4 * kPollInterval;
  mesh.nodes_[link->peer].ports[ports[port].peer_port].inbox.emplace_back(arrival, std::move(message));
  return true;
}

void ControlMesh::connect_nodes(NodeId first, NodeId second, BytesPerSecond capacity, Duration delay) {
  const auto attach_port = [&](NodeId id, PortIndex port, NodeId peer, PortIndex peer_port) {
    nodes_[id].ports[port] = {
        NeighborLink{peer, nodes_[peer].settings.role, Rate::from_bytes_per_second(capacity), 2 * delay, true},
        peer_port};
    nodes_[id].controller->handle_session_change(port, now_);
  };
  const PortIndex first_port = find_port(first, std::nullopt);
  const PortIndex second_port = find_port(second, std::nullopt);
  attach_port(first, first_port, second, second_port);
  attach_port(second, second_port, first, first_port);
}

void ControlMesh::disconnect_nodes(NodeId first, NodeId second) {
  const PortIndex first_port = find_port(first, second);
  const PortIndex second_port = nodes_[first].ports[first_port].peer_port;
  for (const auto& [id, port] : {std::pair(first, first_port), std::pair(second, second_port)}) {
    nodes_[id].ports[port] = {};
    nodes_[id].controller->handle_session_change(port, now_);
  }
}

void ControlMesh::isolate_node(NodeId id) {
  for (const Port& port : nodes_[id].ports) {
    if (port.link) disconnect_nodes(id, port.link->peer);
  }
}

void ControlMesh::restart_node(NodeId id) {
  isolate_node(id);
  Node& node = nodes_[id];
  node.controller = std::make_unique<Controller>(node.settings, node, random_(), now_);
}

void ControlMesh::add_flow(NodeId id, TenantKey tenant, double weight) {
  nodes_[id].flows.push_back({.tenant = tenant, .weight = weight, .classes = {{kRanksPerPriority, 1e9}}});
  nodes_[id].controller->handle_input_change(now_);
}

void ControlMesh::run_step() {
  for (Node& node : nodes_) {
    if (node.is_paused) continue;
    for (PortIndex port = 0; port < kPortCount; ++port) {
      for (auto& inbox = node.ports[port].inbox; !inbox.empty() && inbox.front().first <= now_; inbox.pop_front()) {
        node.controller->handle_message(port, inbox.front().second, now_);
      }
    }
    if (node.finish_round && now_ >= node.solution_time) std::exchange(node.finish_round, nullptr)();
    node.controller->poll(now_);
  }
  now_ += kPollInterval;
}

PortIndex ControlMesh::find_port(NodeId id, std::optional<NodeId> peer) {
  const auto& ports = nodes_[id].ports;
  const auto port =
      std::ranges::find_if(ports, [&](const Port& other) { return other.link ? other.link->peer == peer : !peer; });
  CROSSFLOW_CHECK(port != ports.end());
  return static_cast<PortIndex>(port - ports.begin());
}

BytesPerSecond ControlMesh::get_planned_rate(NodeId from, NodeId to) {
  const std::vector<PortAllocation> ports = get_recent_allocation(from).ports;
  const auto port = std::ranges::find(ports, find_port(from, to), &PortAllocation::port);
  return port == ports.end() ? 0 : port->rate.to_bytes_per_second();
}

BytesPerSecond ControlMesh::get_granted_rate(NodeId id) {
  Rate rate;
  for (const Grant& grant : get_recent_allocation(id).grants) rate += grant.next_file_rate;
  return rate.to_bytes_per_second();
}

SatelliteAllocation ControlMesh::get_recent_allocation(NodeId id) {
  const ScheduledAllocation& round = nodes_[id].round;
  return now_ < round.start + 3 * round.period ? round.allocation : SatelliteAllocation{};
}

std::uint64_t ControlMesh::sum_counter(std::uint64_t ControlCounters::* counter) {
  std::uint64_t sum = 0;
  for (const Node& node : nodes_) sum += node.controller->get_counters().*counter;
  return sum;
}

NodeId ControlMesh::add_node(Role role, std::string domain) {
  const auto id = static_cast<NodeId>(nodes_.size());
  ControlSettings settings = default_settings_;
  settings.id = id;
  settings.role = role;
  settings.domain = std::move(domain);
  nodes_.emplace_back(*this, std::move(settings));
  restart_node(id);
  return id;
}

}  // namespace crossflow
