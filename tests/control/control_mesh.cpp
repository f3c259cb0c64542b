#include "tests/control/control_mesh.hpp"

namespace crossflow {
namespace {

constexpr double kLossProbability = 0.05;

}  // namespace

bool ControlMesh::Node::send_message(PortIndex port, Bytes message, TimePoint now) {
  const std::optional<NeighborLink>& link = ports[port].link;
  CROSSFLOW_CHECK(link.has_value());
  if (refuses_messages) return false;
  TimePoint arrival = now + link->round_trip / 2;
  while (mesh.random_.draw_fraction() < kLossProbability) arrival += link->round_trip + 4 * kPollInterval;
  mesh.nodes_[link->peer].ports[ports[port].peer_port].inbox.emplace_back(arrival, std::move(message));
  return true;
}

void ControlMesh::connect_nodes(NodeId first, NodeId second, BytesPerSecond capacity, Duration delay) {
  const auto attach_port = [&](NodeId id, PortIndex port, NodeId peer, PortIndex peer_port) {
    nodes_[id].ports[port] = {NeighborLink{peer, nodes_[peer].settings.role, capacity, 2 * delay, true}, peer_port};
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
  node.controller->set_policy(policy_);
}

void ControlMesh::set_policy(FleetPolicy policy) {
  policy_ = std::make_shared<FleetPolicy>(std::move(policy));
  for (Node& node : nodes_) node.controller->set_policy(policy_);
}

std::size_t ControlMesh::add_flow(NodeId id, std::string_view tenant, std::uint64_t unsent_bytes) {
  nodes_[id].demands.push_back({tenant, unsent_bytes});
  nodes_[id].controller->handle_demand_change(now_);
  return nodes_[id].demands.size() - 1;
}

void ControlMesh::run_for(Duration duration) {
  for (const TimePoint end = now_ + duration; now_ < end; now_ += kPollInterval) {
    for (Node& node : nodes_) {
      if (node.is_paused) continue;
      for (PortIndex port = 0; port < kPortCount; ++port) {
        for (auto& inbox = node.ports[port].inbox; !inbox.empty() && inbox.front().first <= now_; inbox.pop_front()) {
          node.controller->handle_message(port, inbox.front().second, now_);
        }
      }
      node.controller->poll(now_);
    }
  }
}

PortIndex ControlMesh::find_port(NodeId id, std::optional<NodeId> peer) {
  const auto& ports = nodes_[id].ports;
  const auto port =
      std::ranges::find_if(ports, [&](const Port& other) { return other.link ? other.link->peer == peer : !peer; });
  CROSSFLOW_CHECK(port != ports.end());
  return static_cast<PortIndex>(port - ports.begin());
}

BytesPerSecond ControlMesh::get_planned_rate(NodeId from, NodeId to) {
  return get_controller(from).get_planned_rate(find_port(from, to));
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
