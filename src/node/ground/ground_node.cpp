#include "node/ground/ground_node.hpp"

#include "base/crypto/credentials.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "fleet/agent/fleet_agent.hpp"
#include "node/common/node_seeds.hpp"
#include "node/common/node_statistics.hpp"
#include "node/common/port_set.hpp"
#include "node/ground/backhaul.pb.h"
#include "transfer/ground/write_timer.hpp"

namespace crossflow {
namespace {

bool is_isolated(const PortSet& ports) {
  for (PortIndex port = 0; port < ports.size(); ++port) {
    if (const LinkStatus& status = ports.get_status(port); status.peer && !status.is_silent) return false;
  }
  return true;
}

std::vector<std::string> list_store_names(const GroundStores& stores) {
  std::vector<std::string> names;
  for (const CatalogLocation& location : stores.catalog.locations) names.push_back(location.store->get_location());
  return names;
}

/// For one port. The source of a dropped request asks again.
constexpr std::size_t kMaxEarlyRequestCount = 64;
/// A node counts as store-bound for this long after it has withheld credit, while its neighbors' queues drain.
constexpr Duration kStoreBoundDuration = 5s;

}  // namespace

Result<std::unique_ptr<GroundNode>> GroundNode::open(const NodeSettings& settings, const NodeEnvironment& environment,
                                                     const GroundStores& stores, ReceiverObserver* observer,
                                                     TimePoint now) {
  return std::unique_ptr<GroundNode>(new GroundNode(settings, environment, stores, observer, now));
}

GroundNode::GroundNode(const NodeSettings& settings, const NodeEnvironment& environment, const GroundStores& stores,
                       ReceiverObserver* observer, TimePoint now)
    : Node(settings, environment, now),
      supervisor_(stores, environment.credentials.get_identity().id, get_fleet_agent().get_store_checkpoint_replica(),
                  now, environment.wall_clock.to_wall_time(now)),
      receiver_({.symbol_format = settings.symbol_format,
                 .scratch_directory = environment.state_directory + "/scratch",
                 .max_assembly_bytes = settings.max_assembly_bytes,
                 .max_store_backlog_bytes = settings.max_store_backlog_bytes,
                 .max_store_queue_bytes = settings.max_store_queue_bytes,
                 .max_small_file_bytes = std::max(settings.express_file_bytes, settings.min_segment_bytes),
                 .store_names = list_store_names(stores),
                 .wall_clock = environment.wall_clock,
                 .content_handler = stores.settings.content_handler},
                supervisor_.get_store(), environment.file_system, environment.credentials, environment.executor,
                observer, derive_seed(environment, SeedLabel::Receiver), now),
      key_agent_(settings, environment, supervisor_, get_fleet_agent().get_stream_key_replica(), receiver_, now),
      announced_states_(settings.ports.size(), StoreState::Working),
      wall_clock_(environment.wall_clock),
      peers_(settings.backhaul, get_ports()),
      membership_(/*is_dialed=*/!settings.backhaul.advertise.empty(), now) {
  supervisor_.set_monitor(receiver_.get_store_monitor());
  if (settings.policy) receiver_.set_policy(settings.policy);
  if (!settings.records_acceptances) return;
  acceptance_recorder_.emplace(environment.credentials, get_fleet_agent().get_operations_router(),
                               supervisor_.get_database(), environment.executor, wall_clock_, now);
}

OptionalTime GroundNode::get_wake_time() const {
  const bool is_changing = !membership_.owns_addresses() || membership_.is_leaving();
  OptionalTime wake_time = is_changing ? next_report_time_ : OptionalTime();
  for (const OptionalTime time : {Node::get_wake_time(), supervisor_.get_wake_time(), receiver_.get_wake_time(),
                                  peers_.get_wake_time(), key_agent_.get_wake_time()})
    wake_time = get_earliest(wake_time, time);
  return wake_time;
}

bool GroundNode::drain_work(TimePoint now) {
  membership_.start_leaving(now);
  return membership_.has_left() || !peers_.has_successor();
}

void GroundNode::add_port(const PortSettings& port, TimePoint now) {
  Node::add_port(port, now);
  announced_states_.push_back(StoreState::Working);
}

void GroundNode::set_wall_clock(WallClock wall_clock, TimePoint now) {
  Node::set_wall_clock(wall_clock, now);
  receiver_.set_wall_clock(wall_clock);
  wall_clock_ = wall_clock;
}

NodeStatistics GroundNode::get_statistics() const {
  NodeStatistics statistics = Node::get_statistics();
  statistics.receiver = receiver_.get_counters();
  statistics.receiver.degraded_files = supervisor_.get_degraded_file_count();
  supervisor_.add_faults(statistics.faults);
  receiver_.add_faults(statistics.faults);
  key_agent_.add_faults(statistics.faults);
  peers_.get_directory().add_faults(statistics.faults);
  statistics.received_symbol_hops = received_symbol_hops_;
  statistics.redirected_symbols = peers_.get_forwarded_symbols();
  return statistics;
}

void GroundNode::poll_role(TimePoint now) {
  supervisor_.poll(now, wall_clock_.to_wall_time(now));
  admit_early_inputs(now);
  for (RelayedBatch& entry : peers_.poll(now)) on_batch(std::move(entry), now);
  receiver_.set_isolated(is_isolated(get_ports()));
  receiver_.poll(now);
  key_agent_.poll(now, wall_clock_.to_wall_time(now));
  while (std::optional<GroundReply> reply = receiver_.poll_reply()) {
    // The station that carries a receipt learns of the history entry behind it.
    if (!reply->route.arrival_ports.empty())
      get_fleet_agent().get_store_checkpoint_replica().flush_port(reply->route.arrival_ports.back(), now);
    forward_reply({.route = std::move(reply->route), .reply_payload = std::move(reply->payload)}, now);
  }
  announce_store_state(now);
  announce_write_load(now);
  if (receiver_.is_backlogged()) {
    store_bound_end_time_ = now + kStoreBoundDuration;
    return;
  }
  for (const WithheldCredit& credit : withheld_credits_)
    get_ports().release_credit(credit.source, credit.symbol_count, now);
  withheld_credits_.clear();
}

void GroundNode::admit_early_inputs(TimePoint now) {
  for (auto next = early_inputs_.begin(); next != early_inputs_.end();) {
    const auto entry = next++;
    if (!get_fleet_agent().get_store_checkpoint_replica().has_received_message(entry->first)) continue;
    supervisor_.allow_announcements();
    EarlyInput input = std::move(early_inputs_.extract(entry).mapped());
    for (RelayedBatch& batch : input.batches) on_batch(std::move(batch), now);
    for (RoutedMessage& request : input.requests) handle_routed_message(std::move(request), now);
  }
}

void GroundNode::announce_store_state(TimePoint now) {
  const StoreState store_state =
      key_agent_.lacks_keys() ? StoreState::Closed : receiver_.get_store_monitor().get_node_state(now);
  // A node that owns no address ranks like one without a store.
  const StoreState state = membership_.owns_addresses() ? store_state : StoreState::Closed;
  for (PortIndex port = 0; port < announced_states_.size(); ++port) {
    if (announced_states_[port] != state && !has_ground_peer(port) &&
        get_ports().get_link(port).send_message(MessageChannel::Control, {static_cast<std::uint8_t>(state)}, now)) {
      announced_states_[port] = state;
    }
  }
  report_state(state, now);
}

void GroundNode::report_state(StoreState store_state, TimePoint now) {
  constexpr Duration kReportInterval = 50ms;
  // Outlasts the opening of the stores at a start.
  constexpr Duration kMinStoreLossDuration = 3s;
  if (now < next_report_time_) return;
  next_report_time_ = now + kReportInterval;
  const bool has_store = receiver_.get_store_monitor().has_usable_store();
  store_loss_time_ = has_store ? std::nullopt : get_earliest(store_loss_time_, now);
  GroundState report{.store_state = store_state,
                     .has_usable_store = now < store_loss_time_.value_or(now) + kMinStoreLossDuration,
                     .is_established = membership_.is_established(now),
                     .is_leaving = membership_.is_leaving(),
                     .is_store_bound = now < store_bound_end_time_};
  // The peers must take over from a node whose stations would withdraw.
  if (!report.has_usable_store) report.store_state = StoreState::Closed;
  peers_.report_state(report, now);
  const ReceiverCounters& counters = receiver_.get_counters();
  const bool has_new_data =
      std::exchange(reported_symbol_count_, counters.received_symbols) < counters.received_symbols;
  membership_.update_phase({peers_.has_peers(), peers_.has_established_peer(), peers_.has_successor(),
                            has_new_data || counters.store_backlog_bytes > 0},
                           now);
}

// Needs no timer, because the stations' keepalives poll the node.
void GroundNode::announce_write_load(TimePoint now) {
  constexpr Duration kInterval = 250ms;
  if (now < next_write_load_time_) return;
  next_write_load_time_ = now + kInterval;
  backhaul::Message message;
  backhaul::WriteLoad& load = *message.mutable_write_load();
  for (const auto& [write_class, latency] : receiver_.get_write_timer().get_latencies(now)) {
    load.add_write_classes(write_class);
    load.add_latencies_ms(static_cast<std::uint32_t>(latency / 1ms));
  }
  if (load.write_classes().empty()) return;
  load.set_backlog_bytes(receiver_.get_counters().store_backlog_bytes);
  const Bytes encoded = encode_protobuf(message);
  for (PortIndex port = 0; port < get_ports().size(); ++port) {
    const LinkStatus& status = get_ports().get_status(port);
    if (status.is_usable && !has_ground_peer(port) && (status.features & kBackhaulFeature) != 0)
      get_ports().get_link(port).send_message(MessageChannel::Backhaul, encoded, now);
  }
}

void GroundNode::on_session_change(PortIndex port, const NodeIdentity* peer, TimePoint now) {
  peers_.remove_port(port);
  Node::on_session_change(port, peer, now);
  announced_states_[port] = StoreState::Working;
  // End-to-end repair replaces these batches.
  for (const RelayedBatch& entry : early_inputs_[port].batches)
    withheld_credits_.push_back({entry.credit_source, entry.batch.get_symbol_count()});
  early_inputs_.erase(port);
  if (peer != nullptr) early_inputs_.try_emplace(port);
}

void GroundNode::handle_routed_message(RoutedMessage message, TimePoint now) {
  const std::vector<PortIndex>& ports = message.route.arrival_ports;
  if (!ports.empty() && early_inputs_.contains(ports.back())) {
    std::vector<RoutedMessage>& requests = early_inputs_[ports.back()].requests;
    if (requests.size() < kMaxEarlyRequestCount) requests.push_back(std::move(message));
    return;
  }
  std::vector<Bytes> payloads;
  std::map<PortIndex, GroundRequest> forwarded_requests;
  for (GroundQuery& query : message.queries) {
    if (const std::optional<PortIndex> port = find_next_port(ports.back(), query.destination)) {
      forwarded_requests[*port].push_back(std::move(query));
    } else {
      payloads.push_back(std::move(query.payload));
    }
  }
  for (auto& [port, queries] : forwarded_requests) send_routed_message(port, {message.route, std::move(queries)}, now);
  receiver_.handle_queries(message.route, std::move(payloads), now);
}

bool GroundNode::handle_backhaul_message(PortIndex port, ByteView message, TimePoint /*now*/) {
  const Result<backhaul::Message> parsed = parse_protobuf<backhaul::Message>(message);
  if (parsed && parsed->has_station_report()) {
    peers_.handle_report(port, parsed->station_report());
  } else if (parsed && parsed->has_ground_report() && has_ground_peer(port)) {
    peers_.handle_report(port, parsed->ground_report());
  } else {
    return false;
  }
  return true;
}

void GroundNode::route_tunnel_request(RoutedMessage request, TimePoint now) {
  const TerminalId terminal = make_terminal_id(request.route.source, *request.tunnel_port);
  const bool is_from_station = !has_ground_peer(request.route.arrival_ports.back());
  for (const PortIndex port : peers_.find_terminal(terminal, /*includes_peers=*/is_from_station))
    send_routed_message(port, request, now);
}

void GroundNode::on_message(PortIndex port, MessageChannel channel, ByteView message, TimePoint now) {
  if (channel != MessageChannel::Control) return Node::on_message(port, channel, message, now);
  const std::optional<PortIndex> owner_port = find_next_port(port, /*address=*/{});
  for (auto& [next_port, part] : relay_ground_usage(port, owner_port, get_ports().size(), message))
    get_ports().get_link(next_port).send_message(channel, std::move(part), now);
  if (owner_port) return;
  if (std::optional<Bytes> answer = usage_aggregator_.handle_message(message, now))
    get_ports().get_link(port).send_message(channel, std::move(*answer), now);
}

void GroundNode::on_batch(RelayedBatch entry, TimePoint now) {
  const GroundAddress address = entry.batch.header.destination;
  if (entry.credit_source) {
    const PortIndex port = entry.credit_source->port;
    if (early_inputs_.contains(port)) return early_inputs_[port].batches.push_back(std::move(entry));
    if (has_ground_peer(port)) return decode_batch(std::move(entry), now);
  }
  const std::optional<PortIndex> owner_port = peers_.find_owner(address);
  owner_port ? peers_.enqueue_batch(*owner_port, std::move(entry)) : decode_batch(std::move(entry), now);
}

bool GroundNode::has_ground_peer(PortIndex port) const {
  const std::optional<NodeIdentity>& peer = get_ports().get_status(port).peer;
  return peer && peer->role == Role::Ground;
}

std::optional<PortIndex> GroundNode::find_next_port(PortIndex arrival_port, GroundAddress address) const {
  return has_ground_peer(arrival_port) ? std::nullopt : peers_.find_owner(address);
}

void GroundNode::decode_batch(RelayedBatch entry, TimePoint now) {
  withheld_credits_.push_back({entry.credit_source, entry.batch.get_symbol_count()});
  received_symbol_hops_ += entry.batch.get_symbol_count() * entry.batch.header.hop_count;
  receiver_.handle_batch(std::move(entry.batch), now);
}

}  // namespace crossflow
