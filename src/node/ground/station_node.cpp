#include "node/ground/station_node.hpp"

#include "mesh/forwarding/routed_message.hpp"
#include "node/common/port_set.hpp"

namespace crossflow {

Result<std::unique_ptr<StationNode>> StationNode::open(const NodeSettings& settings, const NodeEnvironment& environment,
                                                       TimePoint now) {
  return std::unique_ptr<StationNode>(new StationNode(settings, environment, now));
}

StationNode::StationNode(const NodeSettings& settings, const NodeEnvironment& environment, TimePoint now)
    : MeshNode(settings, environment, now),
      forwarder_(settings.ports.size(), settings.symbol_format.get_symbol_bytes(), settings.poll_interval, get_ports(),
                 selector_),
      reporter_(get_id(), get_ports(), selector_) {}

OptionalTime StationNode::get_wake_time() const {
  return get_earliest(MeshNode::get_wake_time(), forwarder_.get_wake_time());
}

void StationNode::add_port(const PortSettings& port, TimePoint now) {
  MeshNode::add_port(port, now);
  get_controller().add_port();
  forwarder_.add_port();
  reporter_.add_port();
}

void StationNode::poll_role(TimePoint now) {
  update_path_states(now);
  poll_controller(now);
  reporter_.poll(now);
  const Rate capacity = get_backhaul_capacity();
  forwarder_.poll(capacity, now);
  if (meter_.update_limit(forwarder_.count_queued_bytes(), forwarder_.get_sent_bytes(), capacity,
                          get_controller().get_reaction_time(), now))
    get_controller().handle_input_change(now);
}

void StationNode::update_path_states(TimePoint now) {
  if (slow_paths_.empty()) return;
  Rate max_rate;
  for (const auto& [port, detector] : slow_paths_)
    max_rate = std::max(max_rate, get_ports().get_status(port).unshared_rate);
  const Rate equal_part = max_rate / static_cast<double>(slow_paths_.size());
  for (auto& [port, detector] : slow_paths_) {
    const LinkStatus& status = get_ports().get_status(port);
    const bool is_slow =
        detector.update_verdict(status.unshared_rate, equal_part, forwarder_.get_queued_bytes(port), now);
    const PathState usable_state = is_slow ? PathState::Slow : PathState::Working;
    if (!selector_.set_path_state(port, status.is_mtu_black_hole ? PathState::Blocked : usable_state)) continue;
    forwarder_.reassign_batches();
    get_controller().handle_input_change(now);
  }
}

void StationNode::handle_routed_message(RoutedMessage message, TimePoint now) {
  if (!message.is_request()) return;
  if (!message.route.uplink) message.route.uplink = reporter_.get_uplink_share(message.route.arrival_ports.back());
  std::map<std::optional<PortIndex>, GroundRequest> requests;
  for (GroundQuery& query : message.queries)
    requests[selector_.select_port(query.destination)].push_back(std::move(query));
  for (auto& [port, queries] : requests) send_routed_message(port, {message.route, std::move(queries)}, now);
}

void StationNode::route_tunnel_request(RoutedMessage request, TimePoint now) {
  const bool is_from_satellite = !request.route.uplink;
  if (is_from_satellite) request.route.uplink = reporter_.get_uplink_share(request.route.arrival_ports.back());
  if (get_ports().accept_tunnel_request(request, now) || !is_from_satellite) return;
  // The ground nodes take turns, because some may not reach the receive-only station.
  send_routed_message(selector_.select_port({++tunnel_request_count_}), request, now);
}

void StationNode::on_session_change(PortIndex port, const NodeIdentity* peer, TimePoint now) {
  MeshNode::on_session_change(port, peer, now);
  reporter_.handle_session_change(port);
  selector_.remove_port(port);
  slow_paths_.erase(port);
  if (peer != nullptr && peer->role == Role::Ground) {
    selector_.add_ground_node(port, peer->id);
    slow_paths_.try_emplace(port);
  }
  forwarder_.reassign_batches();
  get_controller().handle_input_change(now);
}

void StationNode::on_message(PortIndex port, MessageChannel channel, ByteView message, TimePoint now) {
  if (channel != MessageChannel::Control || !selector_.has_port(port) || message.size() != 1)
    return MeshNode::on_message(port, channel, message, now);
  selector_.set_fault_level(port, message[0]);  // A StoreState.
  forwarder_.reassign_batches();
}

void StationNode::on_batch(RelayedBatch entry, TimePoint /*now*/) { forwarder_.enqueue_batch(std::move(entry)); }

Rate StationNode::get_backhaul_capacity() const {
  Rate capacity;  // The ground nodes share one backhaul, so their capacities do not add.
  for (PortIndex port = 0; port < get_ports().size(); ++port) {
    const LinkStatus& status = get_ports().get_status(port);
    if (status.peer && status.peer->role == Role::Ground && !status.is_mtu_black_hole)
      capacity = std::max(capacity, status.capacity);
  }
  return capacity;
}

}  // namespace crossflow
