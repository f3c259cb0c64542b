#include "tests/prices/price_mesh.hpp"

namespace crossflow::prices {
namespace {

constexpr double kLossProbability = 0.05;

}  // namespace

bool PriceMesh::Node::queue_message(Inbox Port::* inbox, PortIndex port, Bytes message, TimePoint now) {
  const std::optional<NeighborLink>& link = ports[port].link;
  CROSSFLOW_CHECK(link.has_value());
  if (refuses_messages) return false;
  TimePoint arrival = now + link->round_trip / 2;
  while (mesh.random_.draw_fraction() < kLossProbability) arrival += link->round_trip + 4 * kPollInterval;
  (mesh.nodes_[link->peer].ports[ports[port].peer_port].*inbox).emplace_back(arrival, std::move(message));
  return true;
}

void PriceMesh::connect_nodes(NodeId first, NodeId second, BytesPerSecond capacity, Duration delay) {
  const auto attach_port = [&](NodeId id, PortIndex port, NodeId peer, PortIndex peer_port) {
    nodes_[id].ports[port] = {
        NeighborLink{peer, nodes_[peer].settings.role, Rate::from_bytes_per_second(capacity), 2 * delay, true},
        peer_port};
    nodes_[id].routes->handle_session_change(port, now_);
    nodes_[id].controller->handle_session_change(port);
  };
  const PortIndex first_port = find_port(first, std::nullopt);
  const PortIndex second_port = find_port(second, std::nullopt);
  attach_port(first, first_port, second, second_port);
  attach_port(second, second_port, first, first_port);
}

void PriceMesh::disconnect_nodes(NodeId first, NodeId second) {
  const PortIndex first_port = find_port(first, second);
  const PortIndex second_port = nodes_[first].ports[first_port].peer_port;
  for (const auto& [id, port] : {std::pair(first, first_port), std::pair(second, second_port)}) {
    nodes_[id].ports[port] = {};
    nodes_[id].routes->handle_session_change(port, now_);
    nodes_[id].controller->handle_session_change(port);
  }
}

void PriceMesh::isolate_node(NodeId id) {
  for (const Port& port : nodes_[id].ports) {
    if (port.link) disconnect_nodes(id, port.link->peer);
  }
}

void PriceMesh::restart_node(NodeId id) {
  isolate_node(id);
  Node& node = nodes_[id];
  const std::uint64_t seed = random_();
  node.routes = std::make_unique<Controller>(node.settings, node.route_inputs, seed, now_);
  node.controller = std::make_unique<PriceController>(node.settings, *node.routes, node, seed, now_);
  node.controller->set_policy(policy_);
}

void PriceMesh::set_policy(FleetPolicy policy) {
  policy_ = std::make_shared<FleetPolicy>(std::move(policy));
  for (Node& node : nodes_) node.controller->set_policy(policy_);
}

std::size_t PriceMesh::add_flow(NodeId id, std::string_view tenant, std::uint64_t unsent_bytes) {
  nodes_[id].demands.push_back({tenant, unsent_bytes});
  nodes_[id].controller->handle_demand_change();
  return nodes_[id].demands.size() - 1;
}

void PriceMesh::run_for(Duration duration) {
  const auto has_due_message = [&](const Inbox& inbox) { return !inbox.empty() && inbox.front().first <= now_; };
  for (const TimePoint end = now_ + duration; now_ < end; now_ += kPollInterval) {
    for (Node& node : nodes_) {
      if (node.is_paused) continue;
      for (PortIndex port = 0; port < kPortCount; ++port) {
        for (Inbox& inbox = node.ports[port].route_inbox; has_due_message(inbox); inbox.pop_front())
          node.routes->handle_message(port, inbox.front().second, now_);
        for (Inbox& inbox = node.ports[port].price_inbox; has_due_message(inbox); inbox.pop_front())
          node.controller->handle_message(port, inbox.front().second);
      }
      node.routes->poll(now_);
      if (node.settings.role == Role::Satellite) node.controller->poll(now_);
    }
  }
}

PortIndex PriceMesh::find_port(NodeId id, std::optional<NodeId> peer) {
  const auto& ports = nodes_[id].ports;
  const auto port =
      std::ranges::find_if(ports, [&](const Port& other) { return other.link ? other.link->peer == peer : !peer; });
  CROSSFLOW_CHECK(port != ports.end());
  return static_cast<PortIndex>(port - ports.begin());
}

BytesPerSecond PriceMesh::get_planned_rate(NodeId from, NodeId to) {
  return get_controller(from).get_planned_rate(find_port(from, to));
}

std::uint64_t PriceMesh::sum_counter(std::uint64_t ControlCounters::* counter) {
  std::uint64_t sum = 0;
  for (const Node& node : nodes_)
    sum += node.routes->get_counters().*counter + node.controller->get_counters().*counter;
  return sum;
}

NodeId PriceMesh::add_node(Role role, std::string domain) {
  const auto id = static_cast<NodeId>(nodes_.size());
  ControlSettings settings = default_settings_;
  settings.has_allocation = false;
  settings.id = id;
  settings.role = role;
  settings.domain = std::move(domain);
  nodes_.emplace_back(*this, std::move(settings));
  restart_node(id);
  return id;
}

}  // namespace crossflow::prices
