#include "node/common/node.hpp"

#include "fleet/agent/fleet_agent.hpp"
#include "fleet/agent/node_registry.hpp"
#include "mesh/forwarding/routed_message.hpp"
#include "node/common/node_seeds.hpp"
#include "node/common/node_statistics.hpp"
#include "node/common/port_set.hpp"

namespace crossflow {

Node::Node(const NodeSettings& settings, const NodeEnvironment& environment, TimePoint now)
    : ports_(std::make_unique<PortSet>(settings, environment.credentials, static_cast<PortObserver&>(*this),
                                       environment.baselines, derive_seed(environment, SeedLabel::Ports), now)),
      fleet_agent_(std::make_unique<FleetAgent>(
          FleetAgentSettings{environment.state_directory + "/fleet", settings.policy,
                             derive_seed(environment, SeedLabel::Fleet), settings.ports.size(), settings.domain,
                             get_stream_key_directory(environment)},
          environment.credentials, environment.file_system, environment.executor, *ports_)) {
  ports_->set_wall_clock(environment.wall_clock, now);
}

Node::~Node() = default;

void Node::handle_datagram(PortIndex port, ByteView datagram, TimePoint arrival, TimePoint now) {
  fleet_agent_->get_operations_router().set_receive_delay(now - arrival);
  ports_->handle_datagram(port, datagram, arrival, now);
}

Link& Node::get_link(PortIndex port) { return ports_->get_link(port); }

void Node::poll(TimePoint now, DatagramSink& sink) {
  poll_fleet_agent(now, sink);
  ports_->update_links(now);
  poll_role(now);
  ports_->transmit_datagrams(now, sink);
  for (RoutedMessage& message : ports_->take_tunnel_messages())
    message.is_request() ? route_tunnel_request(std::move(message), now) : forward_reply(std::move(message), now);
}

void Node::poll_fleet_agent(TimePoint now, DatagramSink& sink) {
  FleetChanges changes = fleet_agent_->poll(now);
  if (changes.policy) set_policy(changes.policy);
  for (auto& [name, certificate] : changes.station_certificates)
    ports_->set_station_certificate(name, std::move(certificate));
  if (changes.contacts) ports_->set_contacts(std::move(*changes.contacts), now);
  if (!changes.has_new_revocations && changes.retired_peer_ids.empty()) return;
  // The revocation is queued for each neighbor. A revoked ground node that receives it signs no further release.
  ports_->transmit_datagrams(now, sink);
  ports_->close_revoked_sessions(changes.retired_peer_ids, now);
}

OptionalTime Node::get_wake_time() const {
  return get_earliest(ports_->get_wake_time(), fleet_agent_->get_wake_time());
}

bool Node::tolerates_late_steps() const { return ports_->tolerates_late_steps(); }

void Node::set_wall_clock(WallClock wall_clock, TimePoint now) { ports_->set_wall_clock(wall_clock, now); }

void Node::set_configured_contacts(std::vector<PlannedContact> contacts, TimePoint now) {
  if (fleet_agent_->get_status().plan.active_plan.chunk_count == 0) ports_->set_contacts(std::move(contacts), now);
}

void Node::add_port(const PortSettings& port, TimePoint now) {
  CROSSFLOW_CHECK(ports_->get_identity().role != Role::Satellite);
  ports_->add_port(port, now);
  fleet_agent_->add_port();
}

NodeStatistics Node::get_statistics() const {
  NodeStatistics statistics{.faults = ports_->list_faults(),
                            .relay_buffer_bytes = ports_->get_buffered_bytes(),
                            .max_relay_buffer_bytes = ports_->get_max_buffered_bytes(),
                            .required_relay_buffer_bytes = ports_->get_required_buffer_bytes(),
                            .dropped_messages = dropped_message_count_,
                            .unknown_messages = unknown_message_count_,
                            .fleet = fleet_agent_->get_status()};
  for (PortIndex port = 0; port < ports_->size(); ++port) {
    statistics.ports.push_back({ports_->get_status(port), ports_->get_link(port).get_counters()});
  }
  fleet_agent_->add_faults(statistics.faults);
  return statistics;
}

NodeId Node::get_id() const { return ports_->get_identity().id; }

void Node::on_session_change(PortIndex port, const NodeIdentity* peer, TimePoint /*now*/) {
  fleet_agent_->handle_session_change(port, peer != nullptr ? std::optional(peer->role) : std::nullopt);
  fleet_agent_->get_registry().set_neighbor_id(port, peer != nullptr ? std::optional(peer->id) : std::nullopt);
  if (peer != nullptr && peer->role == Role::Ground)
    fleet_agent_->get_operations_router().set_ground_peer_id(port, peer->id);
}

void Node::on_message(PortIndex port, MessageChannel channel, ByteView message, TimePoint now) {
  if (channel == MessageChannel::Fleet) fleet_agent_->handle_message(port, message);
  if (channel == MessageChannel::Backhaul && !handle_backhaul_message(port, message, now)) ++unknown_message_count_;
  if (channel != MessageChannel::Ground) return;
  Result<RoutedMessage> routed = decode_routed_message(message, port);
  if (!routed) {
    ++dropped_message_count_;
  } else if (!routed->is_request() && routed->reply_payload.empty()) {
    ++unknown_message_count_;
  } else if (routed->tunnel_port && routed->is_request()) {
    route_tunnel_request(std::move(*routed), now);
  } else if (routed->tunnel_port && routed->route.arrival_ports.empty()) {
    ports_->handle_tunnel_reply(*routed, now);
  } else if (routed->is_request() || routed->route.arrival_ports.empty()) {
    handle_routed_message(std::move(*routed), now);
  } else {
    forward_reply(std::move(*routed), now);
  }
}

void Node::send_routed_message(std::optional<PortIndex> port, const RoutedMessage& message, TimePoint now) {
  if (!port || *port >= ports_->size() ||
      !ports_->get_link(*port).send_message(MessageChannel::Ground, encode_routed_message(message), now)) {
    ++dropped_message_count_;
  }
}

void Node::forward_reply(RoutedMessage reply, TimePoint now) {
  const std::optional<PortIndex> port = reply.pop_return_port();
  send_routed_message(port, reply, now);
}

}  // namespace crossflow
