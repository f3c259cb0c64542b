#include "node/ground/station_node.hpp"

#include "base/core/arithmetic.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "mesh/forwarding/routed_message.hpp"
#include "node/common/node_statistics.hpp"
#include "node/common/port_set.hpp"
#include "node/ground/backhaul.pb.h"
#include "transfer/format/status_format.pb.h"

namespace crossflow {
namespace {

bool is_withholding_credit(const LinkStatus& status) {
  const std::size_t withheld_symbols = subtract_saturating(status.outstanding_symbols, status.unconfirmed_symbols);
  return withheld_symbols > status.unconfirmed_symbols + status.credit_symbols;
}

}  // namespace

Result<std::unique_ptr<StationNode>> StationNode::open(const NodeSettings& settings, const NodeEnvironment& environment,
                                                       TimePoint now) {
  return std::unique_ptr<StationNode>(new StationNode(settings, environment, now));
}

StationNode::StationNode(const NodeSettings& settings, const NodeEnvironment& environment, TimePoint now)
    : MeshNode(settings, environment, now),
      forwarder_(settings.ports.size(), settings.symbol_format.get_symbol_bytes(), settings.poll_interval, get_ports(),
                 selector_),
      reporter_(get_id(), get_ports(), selector_),
      port_settings_(settings.ports),
      symbol_format_(settings.symbol_format),
      relay_buffer_symbols_(settings.relay_buffer_bytes / settings.symbol_format.get_symbol_bytes()),
      directory_(settings.backhaul, get_ports()) {}

OptionalTime StationNode::get_wake_time() const {
  return get_earliest(MeshNode::get_wake_time(), forwarder_.get_wake_time());
}

void StationNode::add_port(const PortSettings& port, TimePoint now) {
  MeshNode::add_port(port, now);
  get_controller().add_port();
  forwarder_.add_port();
  reporter_.add_port();
  port_settings_.push_back(port);
}

NodeStatistics StationNode::get_statistics() const {
  NodeStatistics statistics = MeshNode::get_statistics();
  weights_.add_faults(statistics.faults);
  directory_.add_faults(statistics.faults);
  return statistics;
}

void StationNode::poll_role(TimePoint now) {
  update_weights(now);
  update_path_states(now);
  poll_controller(now);
  reporter_.poll(now);
  const Rate capacity = get_backhaul_capacity();
  forwarder_.poll(capacity, now);
  // The sources steer away from a lagging node, so its queue says nothing about what the station can carry.
  ByteCount queued_bytes = forwarder_.count_queued_bytes();
  for (const auto& [port, backhaul] : backhauls_) {
    if (backhaul.is_lagging) queued_bytes -= forwarder_.get_queued_bytes(port);
  }
  if (meter_.update_limit(queued_bytes, forwarder_.get_sent_bytes(), capacity, get_controller().get_reaction_time(),
                          now))
    get_controller().handle_input_change(now);
}

// Needs no timer, because a link with outstanding symbols sends probes.
void StationNode::update_weights(TimePoint now) {
  constexpr Duration kInterval = 100ms;
  if (now < next_weight_update_time_) return;
  next_weight_update_time_ = now + kInterval;
  std::vector<GroundWeights::Sample> samples;
  std::set<NodeId> indirect_nodes;
  double total_rate = 0;
  double max_rate = 0;
  for (const auto& [port, backhaul] : backhauls_) {
    total_rate += backhaul.release_rate;
    max_rate = std::max(max_rate, backhaul.release_rate);
  }
  const double half_capacity =
      get_backhaul_capacity().to_bytes_per_second() / static_cast<double>(2 * symbol_format_.get_symbol_bytes());
  for (auto& [port, backhaul] : backhauls_) {
    const LinkStatus& status = get_ports().get_status(port);
    const std::uint64_t sent_symbols = forwarder_.get_sent_symbols(port);
    const std::uint64_t released_symbols = sent_symbols - status.outstanding_symbols;
    backhaul.delay =
        backhaul.delay_meter.measure_delay(sent_symbols + forwarder_.get_queued_symbols(port), released_symbols, now);
    const std::uint64_t new_count =
        subtract_saturating(released_symbols, std::exchange(backhaul.released_symbols, released_symbols));
    const bool has_progress = new_count > 0;
    if (has_progress) backhaul.progress_time = now;
    backhaul.release_rate += (static_cast<double>(new_count) / to_seconds(kInterval) - backhaul.release_rate) / 4;
    for (const auto& [peer, takes_detours] : backhaul.peers) indirect_nodes.insert(peer);
    // The nodes that wait only for the uplink get equal parts of it, and no other node gets more.
    const bool has_equal_part = total_rate > half_capacity && backhaul.release_rate > 0.75 * max_rate &&
                                !status.has_own_queue && !is_withholding_credit(status);
    const bool fills_uplink = backhaul.release_rate > half_capacity || has_equal_part;
    // A distant node is not slow, although a lost packet needs a second round trip.
    if (selector_.is_selectable(port) && !backhaul.is_leaving)
      samples.push_back({*status.peer, std::max(0ns, backhaul.delay - 2 * status.round_trip), has_progress,
                         backhaul.is_store_bound, fills_uplink});
  }
  weights_.update_weights(samples, indirect_nodes, now);
  update_path_sum(now);
  for (auto& [port, backhaul] : backhauls_) {
    const LinkStatus& status = get_ports().get_status(port);
    const bool withholds_credit = is_withholding_credit(status);
    backhaul.is_lagging = weights_.is_outrun(status.peer->id) ||
                          ((withholds_credit || status.has_own_queue) && weights_.has_long_delay(status.peer->id));
    // A detour crosses the ground's network twice, and gains nothing if the node itself is slow.
    const bool has_slow_path = weights_.has_long_delay(status.peer->id) && !withholds_credit;
    forwarder_.set_detour_port(port, has_slow_path ? select_detour_port(status.peer->id) : std::nullopt);
    if (weights_.has_long_delay(status.peer->id)) reporter_.record_long_delay(port, now);
  }
}

void StationNode::update_path_sum(TimePoint now) {
  ByteCount unconfirmed_bytes = 0;
  for (const auto& [port, backhaul] : backhauls_)
    unconfirmed_bytes += get_ports().get_status(port).unconfirmed_symbols * symbol_format_.get_symbol_bytes();
  delivered_bytes_ = std::max(delivered_bytes_, subtract_saturating(forwarder_.get_sent_bytes(), unconfirmed_bytes));
  if (path_sum_.update_estimate(measure_paths(), delivered_bytes_, forwarder_.count_queued_bytes(), now))
    get_controller().handle_input_change(now);
}

// Rendezvous hashing spreads the fleet's detours. One port suffices, and more would evade the congestion control.
std::optional<PortIndex> StationNode::select_detour_port(NodeId owner) const {
  GroundSelector candidates;
  for (const auto& [port, backhaul] : backhauls_) {
    const NodeId node = get_ports().get_status(port).peer->id;
    const auto peer = backhaul.peers.find(owner);
    if (peer != backhaul.peers.end() && peer->second && selector_.is_selectable(port) && !weights_.has_long_delay(node))
      candidates.add_ground_node(port, node);
  }
  return candidates.select_port({owner ^ get_id()});
}

void StationNode::send_weights(const ReturnRoute& route, TimePoint now) {
  constexpr double kMaxUplinkFraction = 0.05;
  constexpr Duration kMaxBurst = 200ms;
  const PortIndex port = route.arrival_ports.back();
  TimePoint& reply_time = weight_reply_times_.try_emplace(port, now).first->second;
  if (weights_.get_percentages().empty() || now < reply_time) return;
  status_format::Reply reply;
  for (const auto& [node, percentage] : weights_.get_percentages()) {
    reply.mutable_ground_weights()->add_nodes(node);
    reply.mutable_ground_weights()->add_percentages(percentage);
  }
  Bytes payload = encode_protobuf(reply);
  const Duration send_duration = payload.size() / (kMaxUplinkFraction * get_ports().get_status(port).message_rate);
  reply_time = std::max(reply_time, now - kMaxBurst) + std::min(send_duration, kGroundWeightLifetime);
  forward_reply({.route = route, .reply_payload = std::move(payload)}, now);
}

// Steering moves no stream that has started, and older satellites do not steer. As a last resort, the station treats a
// slow node as failed, although the segments that it has not stored must then be sent again.
bool StationNode::needs_bypass(PortIndex port, const Backhaul& backhaul, TimePoint now) const {
  constexpr Duration kMaxStallDuration = 4s;
  constexpr Duration kMaxDrainDuration = 2s;
  // Outlasts most congestion, which steering relieves at no cost.
  constexpr Duration kMaxDelay = 20s;
  const NodeId node = get_ports().get_status(port).peer->id;
  if (weights_.has_slow_backlog(node)) return true;
  if (!backhaul.is_lagging) return false;
  // Another node would wait for the same store.
  if (backhaul.is_store_bound && !weights_.has_slow_writes(node)) return false;
  // The symbols in flight occupy the buffer too, and the other links stop when its send memory is used up.
  const std::size_t held_symbols =
      forwarder_.get_queued_symbols(port) + get_ports().get_status(port).unconfirmed_symbols;
  const bool drains_soon = static_cast<double>(held_symbols) < backhaul.release_rate * to_seconds(kMaxDrainDuration);
  if (held_symbols > relay_buffer_symbols_ / 2 && !drains_soon) return true;
  const bool is_blocking =
      now > backhaul.progress_time + kMaxStallDuration || (held_symbols > relay_buffer_symbols_ / 4 && !drains_soon);
  return backhaul.delay > (is_blocking ? kMaxStallDuration : kMaxDelay);
}

// Each bypass adds its node's load and repairs to the other nodes, so under a general overload it would cause the next.
bool StationNode::may_bypass_another_node() const {
  const std::ptrdiff_t max_count = std::max<std::ptrdiff_t>(2, std::ssize(backhauls_) / 16);
  const auto is_avoided = [this](const auto& entry) {
    return entry.second.is_demoted || selector_.is_slow(entry.first);
  };
  return std::ranges::count_if(backhauls_, is_avoided) < max_count;
}

void StationNode::update_path_states(TimePoint now) {
  for (auto& [port, backhaul] : backhauls_) {
    BypassTimer& bypass = bypass_timers_[get_ports().get_status(port).peer->id];
    if (needs_bypass(port, backhaul, now) && may_bypass_another_node()) bypass.start_bypass(now);
    // A demoted node would only pass its batches on, through the link or the host that is slow.
    const PathState state = std::max(bypass.get_path_state(get_ports().get_status(port).is_mtu_black_hole, now),
                                     backhaul.is_demoted ? PathState::Demoted : PathState::Working);
    if (!selector_.set_path_state(port, state)) continue;
    // They would occupy the send memory of all links until the node has read them.
    if (!selector_.is_selectable(port)) get_ports().get_link(port).withdraw_handoffs(now);
    reporter_.request_report();  // Until it arrives, the other nodes pass the batches back to the bypassed one.
    forwarder_.reassign_batches();
    get_controller().handle_input_change(now);
  }
}

void StationNode::handle_routed_message(RoutedMessage message, TimePoint now) {
  if (!message.is_request()) return;
  if (!message.route.uplink) message.route.uplink = reporter_.get_uplink_share(message.route.arrival_ports.back());
  std::map<std::optional<PortIndex>, GroundRequest> requests;
  for (GroundQuery& query : message.queries) {
    if (query.destination == kStationAddress && query.payload.empty()) {
      send_weights(message.route, now);
    } else {
      requests[selector_.select_port(query.destination)].push_back(std::move(query));
    }
  }
  for (auto& [port, queries] : requests) send_routed_message(port, {message.route, std::move(queries)}, now);
}

bool StationNode::handle_backhaul_message(PortIndex port, ByteView message, TimePoint now) {
  const Result<backhaul::Message> parsed = parse_protobuf<backhaul::Message>(message);
  if (!parsed || !selector_.has_port(port)) return false;
  if (parsed->has_write_load()) {
    const backhaul::WriteLoad& report = parsed->write_load();
    WriteLoad load{.backlog_bytes = report.backlog_bytes()};
    for (int index = 0; index < std::min(report.write_classes_size(), report.latencies_ms_size()); ++index)
      load.latencies[report.write_classes(index)] = report.latencies_ms(index) * 1ms;
    weights_.set_write_load(get_ports().get_status(port).peer->id, std::move(load), now);
  } else if (parsed->has_ground_report()) {
    const backhaul::GroundReport& report = parsed->ground_report();
    Backhaul& backhaul = backhauls_.at(port);
    directory_.handle_report(port, report);
    if (!report.peer_address().empty()) reporter_.set_peer_address(port, report.peer_address());
    backhaul.is_leaving = report.is_leaving();
    backhaul.is_store_bound = report.is_store_bound();
    backhaul.is_demoted = report.is_demoted();
    backhaul.peers.clear();
    for (const NodeId peer : report.congested_peers()) backhaul.peers.emplace(peer, false);
    for (const NodeId peer : report.peers()) backhaul.peers.emplace(peer, true);
    if (std::exchange(backhaul.has_no_store, report.has_no_store()) != report.has_no_store())
      get_controller().handle_input_change(now);
  } else {
    return false;
  }
  return true;
}

bool StationNode::has_no_store() const {
  return !backhauls_.empty() &&
         std::ranges::all_of(backhauls_, [](const auto& entry) { return entry.second.has_no_store; });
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
  backhauls_.erase(port);
  directory_.remove_port(port);
  if (peer != nullptr && peer->role == Role::Ground) {
    selector_.add_ground_node(port, peer->id);
    backhauls_[port].released_symbols = forwarder_.get_sent_symbols(port);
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

PathSumEstimator::Paths StationNode::measure_paths() const {
  PathSumEstimator::Paths paths;
  Rate configured_rate;
  for (const auto& [port, backhaul] : backhauls_) {
    const LinkStatus& status = get_ports().get_status(port);
    if (status.is_mtu_black_hole) continue;
    paths.max_rate = std::max(paths.max_rate, status.capacity);
    paths.total_rate += status.capacity;
    configured_rate = std::max(configured_rate, port_settings_[port].send_rate);
  }
  const double payload_ratio =
      static_cast<double>(symbol_format_.get_symbol_bytes()) / static_cast<double>(symbol_format_.get_datagram_bytes());
  paths.total_rate = std::min(paths.total_rate, configured_rate * payload_ratio);
  return paths;
}

}  // namespace crossflow
