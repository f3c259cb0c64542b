#include "node/satellite/satellite_node.hpp"

#include "crypto/credentials.hpp"
#include "fleet_documents/fleet_agent.hpp"
#include "fleet_documents/node_roster.hpp"
#include "forwarding/backpressure_forwarder.hpp"
#include "forwarding/fewest_hops_forwarder.hpp"
#include "forwarding/mesh_forwarder.hpp"
#include "forwarding/routed_message.hpp"
#include "node/common/node_seeds.hpp"
#include "node/common/node_statistics.hpp"
#include "node/common/port_set.hpp"
#include "node/satellite/path_agent.hpp"

namespace crossflow {

std::string_view to_string(WaitReason reason) {
  static constexpr std::string_view kNames[] = {"none",       "transmit_start", "no_feedback", "no_path",
                                                "store_down", "ground_silent",  "share",       "receipt"};
  return kNames[static_cast<std::size_t>(reason)];
}

Result<std::unique_ptr<SatelliteNode>> SatelliteNode::open(const NodeSettings& settings,
                                                           const NodeEnvironment& environment, TimePoint now,
                                                           const PayloadHandler& payload) {
  auto source = std::make_unique<FileSource>(settings, environment, payload, now);
  return std::unique_ptr<SatelliteNode>(new SatelliteNode(settings, environment, std::move(source), now));
}

SatelliteNode::SatelliteNode(const NodeSettings& settings, const NodeEnvironment& environment,
                             std::unique_ptr<FileSource> source, TimePoint now)
    : MeshNode(settings, environment, now),
      id_(environment.credentials.get_identity().id),
      source_(std::move(source)),
      sender_(&source_->get_sender()),
      path_agent_(PathAgent::create(settings, id_, get_ports(), *this)),
      forwarder_(make_forwarder(settings)),
      wall_clock_(environment.wall_clock),
      transmit_start_(settings.transmit_start) {}

SatelliteNode::~SatelliteNode() = default;

OptionalTime SatelliteNode::get_wake_time() const {
  OptionalTime wake_time = get_earliest(MeshNode::get_wake_time(), sender_->get_wake_time());
  wake_time = get_earliest(wake_time, source_->get_wake_time());
  if (path_agent_) wake_time = get_earliest(wake_time, path_agent_->get_wake_time());
  if (transmit_start_) wake_time = get_earliest(wake_time, wall_clock_.to_time_point(*transmit_start_));
  return get_earliest(wake_time, forwarder_->get_wake_time());
}

void SatelliteNode::set_wall_clock(WallClock wall_clock, TimePoint now) {
  MeshNode::set_wall_clock(wall_clock, now);
  sender_->set_wall_clock(wall_clock);
  wall_clock_ = wall_clock;
}

NodeStatistics SatelliteNode::get_statistics() const {
  NodeStatistics statistics = MeshNode::get_statistics();
  statistics.forwarder = forwarder_->get_counters();
  if (path_agent_) path_agent_->add_counters(statistics.forwarder);
  source_->add_statistics(statistics);
  for (const FlowBacklog& flow : sender_->get_flows()) {
    const std::size_t index = statistics.flows.size();
    statistics.flows.push_back(
        {flow.tenant, flow.unsent_bytes, forwarder_->get_flow_totals(index).sent_bytes, get_share(index)});
  }
  return statistics;
}

WaitReason SatelliteNode::get_wait_reason(TransferState state, TimePoint now) const {
  if (is_final(state) || state == TransferState::Paused) return WaitReason::None;
  if (transmit_start_ && wall_clock_.to_wall_time(now) < *transmit_start_) return WaitReason::TransmitStart;
  if (!find_port_to_ground()) {
    for (PortIndex port = 0; port < get_ports().size(); ++port) {
      if (get_ports().get_status(port).is_silent) return WaitReason::NoFeedback;
    }
    return WaitReason::NoPath;
  }
  const GroundCondition ground = sender_->get_ground_condition();
  if (ground.is_store_down) return WaitReason::StoreDown;
  if (ground.is_silent) return WaitReason::GroundSilent;
  return state == TransferState::Queued || state == TransferState::Sending ? WaitReason::Share : WaitReason::Receipt;
}

void SatelliteNode::poll_role(TimePoint now) {
  if (transmit_start_ && wall_clock_.to_wall_time(now) >= *transmit_start_) transmit_start_.reset();
  report_new_demand(now);
  poll_controller(now);
  get_ports().set_uplink_reachable(get_controller().get_uplink_port().has_value(), now);
  const std::optional<PortIndex> port_to_ground = find_port_to_ground();
  sender_->set_path_available(port_to_ground.has_value(), now);
  get_fleet_agent().get_roster().set_port_to_ground(port_to_ground);
  if (path_agent_) path_agent_->poll(*forwarder_, now);
  forwarder_->poll(now, /*may_send_own_data=*/!transmit_start_);
  source_->poll(now);
  while (std::optional<GroundRequest> request = sender_->poll_request(now)) {
    send_routed_message(port_to_ground, {.route = {.source = id_}, .queries = std::move(*request)}, now);
  }
}

void SatelliteNode::on_session_change(PortIndex port, const NodeIdentity* peer, TimePoint now) {
  MeshNode::on_session_change(port, peer, now);
  if (path_agent_) path_agent_->handle_session_change(port);
}

void SatelliteNode::on_message(PortIndex port, MessageChannel channel, ByteView message, TimePoint now) {
  if (channel != kForwarderChannel) return MeshNode::on_message(port, channel, message, now);
  path_agent_ ? path_agent_->handle_message(port, message) : forwarder_->handle_message(port, message);
}

void SatelliteNode::handle_routed_message(RoutedMessage message, TimePoint now) {
  if (message.is_request()) {
    send_routed_message(find_port_to_ground(), message, now);
  } else if (message.route.source == id_) {
    sender_->handle_reply(message.reply_payload, now);
  }
}

void SatelliteNode::set_policy(const std::shared_ptr<const FleetPolicy>& policy) {
  MeshNode::set_policy(policy);
  forwarder_->set_policy(policy);
  get_intake().set_policy(policy);
}

void SatelliteNode::on_batch(RelayedBatch entry, TimePoint /*now*/) {
  if (path_agent_ && entry.batch.header.path_label != 0) return path_agent_->enqueue_batch(std::move(entry));
  forwarder_->enqueue_batch(std::move(entry));
}

std::span<const FlowDemand> SatelliteNode::get_demands() {
  demands_.clear();
  for (const FlowBacklog& flow : sender_->get_flows()) {
    const FlowTotals totals = forwarder_->get_flow_totals(demands_.size());
    demands_.push_back({flow.tenant, flow.unsent_bytes, totals.sent_bytes, totals.express_bytes});
  }
  return demands_;
}

Rate SatelliteNode::get_planned_rate(PortIndex port) const {
  return Rate::from_bytes_per_second(get_controller().get_planned_rate(port));
}

bool SatelliteNode::has_planned_inflow(PortIndex port) const { return get_controller().has_planned_inflow(port); }

std::optional<unsigned> SatelliteNode::get_hop_distance() const { return get_controller().get_hop_distance(); }

bool SatelliteNode::is_closer_to_ground(PortIndex port) const {
  const std::optional<unsigned> neighbor_distance = get_controller().get_neighbor_distance(port);
  return neighbor_distance && neighbor_distance < get_controller().get_hop_distance();
}

bool SatelliteNode::has_independent_route(PortIndex port) const { return get_controller().has_independent_route(port); }

Rate SatelliteNode::get_share(std::size_t flow_index) const {
  return Rate::from_bytes_per_second(get_controller().get_share(flow_index));
}

Duration SatelliteNode::get_deadline_advance(std::size_t flow_index) const {
  return get_controller().get_deadline_advance(flow_index);
}

std::unique_ptr<Forwarder> SatelliteNode::make_forwarder(const NodeSettings& settings) {
  const RoutingPlan& plan = *this;
  Egress& egress = path_agent_ ? static_cast<Egress&>(path_agent_->get_egress()) : get_ports();
  const ForwardingContext context{{settings.ports.size(), settings.symbol_format.get_symbol_bytes(),
                                   settings.poll_interval, settings.express_file_bytes, settings.relay_buffer_bytes},
                                  egress,
                                  plan,
                                  *sender_};
  if (settings.routing == RoutingMode::Bargaining) return std::make_unique<MeshForwarder>(context, plan);
  if (settings.routing == RoutingMode::Backpressure)
    return std::make_unique<BackpressureForwarder>(context, settings.policy);
  return std::make_unique<FewestHopsForwarder>(context, /*is_multipath=*/settings.routing == RoutingMode::Ecmp);
}

void SatelliteNode::report_new_demand(TimePoint now) {
  const std::span<const FlowBacklog> flows = sender_->get_flows();
  had_backlog_.resize(flows.size());
  for (std::size_t index = 0; index < flows.size(); ++index) {
    const bool has_backlog = flows[index].unsent_bytes > 0;
    if (has_backlog && !had_backlog_[index]) get_controller().handle_demand_change(now);
    had_backlog_[index] = has_backlog;
  }
}

std::optional<PortIndex> SatelliteNode::find_port_to_ground() const {
  const std::optional<PortIndex> uplink_port = get_controller().get_uplink_port();
  if (uplink_port && get_ports().get_status(*uplink_port).is_usable) return uplink_port;
  for (PortIndex port = 0; port < get_ports().size(); ++port) {
    if (get_ports().get_status(port).is_usable && is_closer_to_ground(port)) return port;
  }
  return std::nullopt;
}

}  // namespace crossflow
