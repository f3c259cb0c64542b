#include "node/common/mesh_node.hpp"

#include "base/crypto/credentials.hpp"
#include "mesh/forwarding/routed_message.hpp"
#include "node/common/control_timer.hpp"
#include "node/common/node_seeds.hpp"
#include "node/common/node_statistics.hpp"
#include "node/common/port_set.hpp"
#include "node/common/round_executor.hpp"

namespace crossflow {
namespace {

/// The part of a relay's buffer that the data in flight on one path through it can fill. The rest is its queue.
constexpr double kInFlightBufferFraction = 0.75;

}  // namespace

MeshNode::MeshNode(const NodeSettings& settings, const NodeEnvironment& environment, TimePoint now)
    : Node(settings, environment, now),
      controller_(
          {.id = environment.credentials.get_identity().id,
           .role = environment.credentials.get_identity().role,
           .domain = settings.domain,
           .port_count = settings.ports.size(),
           .has_allocation = settings.routing == RoutingMode::Bargaining,
           .round_period = settings.round_period,
           .poll_interval = settings.poll_interval,
           .summary_codec =
               environment.round_executor != nullptr ? environment.round_executor->get_summary_codec() : nullptr},
          *this, derive_seed(environment, SeedLabel::Control), now),
      relay_buffer_bytes_(settings.relay_buffer_bytes),
      control_timer_(environment.control_timer),
      round_executor_(environment.round_executor) {}

OptionalTime MeshNode::get_wake_time() const {
  return get_earliest(Node::get_wake_time(),
                      get_ports().is_standby() ? controller_.get_standby_wake_time() : controller_.get_wake_time());
}

NodeStatistics MeshNode::get_statistics() const {
  NodeStatistics statistics = Node::get_statistics();
  statistics.hop_distance = controller_.get_hop_distance();
  statistics.control = controller_.get_counters();
  return statistics;
}

void MeshNode::poll_controller(TimePoint now) {
  const bool is_timed = control_timer_ != nullptr && controller_.get_wake_time().value_or(TimePoint::max()) <= now;
  if (!is_timed) return controller_.poll(now);
  control_timer_->start_interval();
  controller_.poll(now);
  control_timer_->stop_interval();
}

void MeshNode::route_tunnel_request(RoutedMessage request, TimePoint now) {
  if (const std::optional<PortIndex> port = controller_.get_uplink_port()) send_routed_message(port, request, now);
}

void MeshNode::on_session_change(PortIndex port, const NodeIdentity* peer, TimePoint now) {
  Node::on_session_change(port, peer, now);
  controller_.handle_session_change(port, now);
}

void MeshNode::on_usability_change(PortIndex /*port*/, TimePoint now) { controller_.handle_input_change(now); }

void MeshNode::on_message(PortIndex port, MessageChannel channel, ByteView message, TimePoint now) {
  if (channel == MessageChannel::Control) {
    if (control_timer_ != nullptr) control_timer_->start_interval();
    controller_.handle_message(port, message, now);
    if (control_timer_ != nullptr) control_timer_->stop_interval();
  } else {
    Node::on_message(port, channel, message, now);
  }
}

std::optional<NeighborLink> MeshNode::get_link(PortIndex port) {
  const LinkStatus& status = get_ports().get_status(port);
  if (!status.peer) return std::nullopt;
  // A relay with a small buffer cannot keep a fast link busy. The neighbor's buffer is assumed to equal this node's.
  const Duration hold_time = std::max<Duration>(1ms, status.send_hold_time + status.receive_hold_time);
  const Rate relay_rate = kInFlightBufferFraction * Rate::from_bytes_and_duration(relay_buffer_bytes_, hold_time);
  const Rate capacity = status.peer->role == Role::Satellite ? std::min(status.capacity, relay_rate) : status.capacity;
  return NeighborLink{status.peer->id,  status.peer->role, capacity,          status.round_trip,
                      status.is_usable, status.is_one_way, status.planned_end};
}

bool MeshNode::send_message(PortIndex port, Bytes message, TimePoint now) {
  return get_ports().get_link(port).send_message(MessageChannel::Control, std::move(message), now);
}

void MeshNode::start_round(std::shared_ptr<const RoundInput> input, RoundCallback callback) {
  if (round_executor_ != nullptr) return round_executor_->start_round(std::move(input), std::move(callback));
  callback(std::make_shared<const RoundOutput>(solve_round(*input)));
}

}  // namespace crossflow
