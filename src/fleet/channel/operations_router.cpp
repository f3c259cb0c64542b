#include "fleet/channel/operations_router.hpp"

#include <utility>

#include "base/crypto/certificate_subject.hpp"
#include "fleet/channel/fleet_messages.hpp"

namespace crossflow {
namespace {

/// The envelope without its name and route, and the control packet that carries it.
constexpr std::size_t kFramingBytes = 64;
constexpr std::size_t kMaxSnapshotQueueBytes = 8 << 20;
constexpr std::size_t kMaxRecentFloodCount = 1024;
constexpr std::uint64_t kMaxAgeMs = std::uint64_t{1} << 35;  // A year.
/// A late poll may catch up on this much of the periodic rate.
constexpr Duration kMaxBurstDuration = 50ms;

/// The minimum lets one chunk wait behind another, so that a thin link does not idle between them.
std::size_t get_max_bytes_before_chunk(Rate capacity) {
  return std::clamp<std::size_t>(capacity * 250ms, 12 << 10, 256 << 10);
}

}  // namespace

OperationsRouter::OperationsRouter(NodeIdentity identity, FleetTransport& transport, std::uint64_t seed)
    : identity_(std::move(identity)),
      transport_(transport),
      random_(seed),
      instance_(static_cast<std::uint32_t>(random_())) {}

void OperationsRouter::handle_session_change(PortIndex port, std::optional<Role> peer_role) {
  peer_roles_.erase(port);
  if (peer_role) peer_roles_.emplace(port, *peer_role);
  if (identity_.role == Role::Satellite) return;
  station_ground_ids_.erase(port);
  announcement_ports_.erase(port);
  std::erase(next_hops_, port);
  if (ground_peer_ids_.erase(port) > 0 && identity_.role == Role::Station)
    announcement_ports_.insert(next_hops_.begin(), next_hops_.end());
  if (peer_role == (identity_.role == Role::Ground ? Role::Station : Role::Ground)) next_hops_.push_back(port);
}

void OperationsRouter::set_ground_peer_id(PortIndex port, NodeId id) {
  if (identity_.role == Role::Satellite) return;
  ground_peer_ids_[port] = id;
  // For a ground node, another one is like a station that serves only that node.
  if (identity_.role == Role::Ground) station_ground_ids_[port] = {id};
  if (identity_.role == Role::Station && ground_peer_ids_.size() > 1)
    announcement_ports_.insert(next_hops_.begin(), next_hops_.end());
}

void OperationsRouter::set_port_to_ground(std::optional<PortIndex> port) {
  next_hops_.clear();
  if (port) next_hops_.push_back(*port);
}

void OperationsRouter::handle_envelope(PortIndex port, const fleet::OperationsEnvelope& encoded) {
  if (encoded.addressing() > static_cast<std::uint32_t>(Addressing::ToAll) || encoded.topic() > UINT8_MAX ||
      encoded.arrival_ports_size() >= kMaxHopCount || !check_subject_name(encoded.node_name()))
    return;
  Envelope envelope{
      static_cast<Addressing>(encoded.addressing()),
      {static_cast<OperationsTopic>(encoded.topic()),
       encoded.payload(),
       {encoded.node_name(), encoded.instance(), {encoded.arrival_ports().begin(), encoded.arrival_ports().end()}}},
      port,
      {encoded.served_ground_ids().begin(), encoded.served_ground_ids().end()}};
  envelope.message.receive_delay = std::max(receive_delay_, Duration());
  received_.emplace_back(std::move(envelope), std::chrono::milliseconds(std::min(encoded.age_ms(), kMaxAgeMs)));
}

void OperationsRouter::poll(TimePoint now) {
  for (auto& [envelope, age] : std::exchange(received_, {})) {
    envelope.message.creation_time = now - age - envelope.message.receive_delay;
    route_envelope(std::move(envelope), now);
  }
  if (identity_.role == Role::Satellite && !endpoints_.empty()) {
    // Commands wait for a satellite that is cut off, so it announces the end of each outage.
    is_route_due_ |= next_hops_.empty();
    if (is_route_due_) is_route_due_ = !send_to_ground(OperationsTopic::Route, "", now);
  }
  announce_ground_peers(now);
  for (OperationsEndpoint* endpoint : endpoints_) endpoint->poll(now);
  send_snapshots(now);
}

OptionalTime OperationsRouter::get_wake_time() const {
  OptionalTime wake_time = get_snapshot_time();
  for (const OperationsEndpoint* endpoint : endpoints_) wake_time = get_earliest(wake_time, endpoint->get_wake_time());
  return wake_time;
}

void OperationsRouter::send_periodic(OperationsTopic topic, std::string payload, TimePoint now) {
  Envelope envelope = make_envelope(Addressing::Periodic, topic, std::move(payload), now);
  if (identity_.role == Role::Ground) deliver_message(envelope.message, now);
  enqueue_snapshot(std::move(envelope));
}

bool OperationsRouter::send_to_ground(OperationsTopic topic, std::string payload, TimePoint now) {
  if (!has_path_to_ground()) return false;
  Envelope envelope = make_envelope(Addressing::ToGround, topic, std::move(payload), now);
  report_transit(envelope.message, now);
  return send_envelope(envelope, get_ports_to_ground(), now) > 0;
}

void OperationsRouter::forward_to_ground(const fleet::Message& message, std::optional<PortIndex> arrival_port,
                                         TimePoint now) {
  if (identity_.role == Role::Ground && arrival_port) {
    // Only the ground nodes that the arrival port's station does not serve lack the message.
    NodeIdSet served_ids = get_ground_ids(*arrival_port);
    for (const auto& [port, ids] : station_ground_ids_) {
      if (!std::ranges::includes(served_ids, ids) && transport_.send_fleet_message(port, encode_protobuf(message), now))
        served_ids.insert(ids.begin(), ids.end());
    }
    return;
  }
  for (const PortIndex port : next_hops_) {
    if (port != arrival_port) transport_.send_fleet_message(port, encode_protobuf(message), now);
  }
}

void OperationsRouter::send_to_node(OperationsTopic topic, std::string payload, NodeRoute route, TimePoint now) {
  forward_to_node({Addressing::ToNode, {topic, std::move(payload), std::move(route), now}}, now);
}

bool OperationsRouter::send_to_all(OperationsTopic topic, std::string payload, TimePoint now) {
  Envelope envelope = make_envelope(Addressing::ToAll, topic, std::move(payload), now);
  envelope.message.route.instance = static_cast<std::uint32_t>(random_());
  return flood_envelope(envelope, now);
}

Rate OperationsRouter::get_periodic_rate() const {
  Rate capacity;  // A station's ground nodes share one backhaul, so their capacities do not add.
  for (const PortIndex port : get_ports_to_ground())
    capacity = std::max(capacity, transport_.get_operations_link(port)->capacity);
  return kPeriodicFraction * capacity;
}

OperationsRouter::Envelope OperationsRouter::make_envelope(Addressing addressing, OperationsTopic topic,
                                                           std::string payload, TimePoint now) const {
  return {addressing, {topic, std::move(payload), {identity_.name, instance_}, now}};
}

std::vector<PortIndex> OperationsRouter::get_ports_to_ground() const {
  std::vector<PortIndex> ports;
  for (const PortIndex port : next_hops_) {
    if (!transport_.get_operations_link(port)) continue;
    ports.push_back(port);
    if (identity_.role == Role::Ground) break;  // One station reaches the other ground nodes.
  }
  return ports;
}

void OperationsRouter::route_envelope(Envelope envelope, TimePoint now) {
  OperationsMessage& message = envelope.message;
  if (envelope.addressing == Addressing::ToNode) {
    report_transit(message, now);
    return forward_to_node(std::move(envelope), now);
  }
  if (envelope.addressing == Addressing::ToAll) {
    if (identity_.role == Role::Ground || std::ranges::count(recent_floods_, message.route.instance) > 0) return;
    if (recent_floods_.size() == kMaxRecentFloodCount) recent_floods_.pop_front();
    recent_floods_.push_back(message.route.instance);
    flood_envelope(envelope, now);
    if (message.topic == OperationsTopic::AnnouncementRequest && message.payload == identity_.name &&
        announcement_handler_)
      announcement_handler_(now);
    return deliver_message(message, now);
  }
  message.route.arrival_ports.push_back(*envelope.arrival_port);
  if (identity_.role == Role::Ground) {
    const PortIndex port = *envelope.arrival_port;
    if (message.topic == OperationsTopic::GroundPeers) {
      station_ground_ids_[port] = std::move(envelope.served_ground_ids);
      return;
    }
    if (envelope.addressing == Addressing::ToGround && envelope.served_ground_ids.empty())
      message.receiver_ids = get_ground_ids(port);
    deliver_message(message, now);
    // A message is relayed only once.
    const NodeIdSet served_ids = get_served_ids(port);
    const auto is_served = [&](const auto& station) { return std::ranges::includes(served_ids, station.second); };
    if (!envelope.served_ground_ids.empty() || std::ranges::all_of(station_ground_ids_, is_served)) return;
    if (envelope.addressing == Addressing::Periodic) return enqueue_snapshot(std::move(envelope));
    relay_envelope(std::move(envelope), port, now);
    return;
  }
  // A route that has changed may lead back through the arrival port.
  if (identity_.role == Role::Satellite) envelope.arrival_port.reset();
  if (envelope.addressing == Addressing::Periodic) return enqueue_snapshot(std::move(envelope));
  report_transit(message, now);
  send_envelope(envelope, get_ports_to_ground(), now);
}

void OperationsRouter::report_transit(OperationsMessage& message, TimePoint now) {
  for (OperationsEndpoint* endpoint : endpoints_) endpoint->handle_transit(message, now);
}

void OperationsRouter::deliver_message(const OperationsMessage& message, TimePoint now) {
  if (message.topic == OperationsTopic::RouteRequest)
    is_route_due_ |= message.payload.find(' ' + identity_.name + ' ') != std::string::npos;
  for (OperationsEndpoint* endpoint : endpoints_) endpoint->handle_message(message, now);
}

void OperationsRouter::forward_to_node(Envelope envelope, TimePoint now) {
  NodeRoute& route = envelope.message.route;
  if (route.arrival_ports.empty()) {
    // After a terminal has re-paired, an old route can end at another node.
    if (route.node_name == identity_.name) deliver_message(envelope.message, now);
    return;
  }
  const PortIndex port = route.arrival_ports.back();
  route.arrival_ports.pop_back();
  const auto link = peer_roles_.contains(port) ? transport_.get_operations_link(port) : std::nullopt;
  if (!link || (envelope.message.topic == OperationsTopic::Chunk &&
                transport_.get_queued_fleet_bytes(port) > get_max_bytes_before_chunk(link->capacity)))
    return;
  envelope.arrival_port.reset();
  send_envelope(envelope, {&port, 1}, now);
}

bool OperationsRouter::flood_envelope(const Envelope& envelope, TimePoint now) {
  const Role next_role = identity_.role == Role::Ground ? Role::Station : Role::Satellite;
  std::vector<PortIndex> ports;
  for (const auto& [port, role] : peer_roles_) {
    if (role == next_role) ports.push_back(port);
  }
  return send_envelope(envelope, ports, now) > 0;
}

std::size_t OperationsRouter::send_envelope(const Envelope& envelope, std::span<const PortIndex> ports, TimePoint now) {
  if (ports.empty()) return 0;
  const auto& [topic, payload, route, creation_time, receive_delay, receiver_ids] = envelope.message;
  fleet::Message message;
  fleet::OperationsEnvelope& encoded = *message.mutable_operations_envelope();
  encoded.set_addressing(static_cast<std::uint32_t>(envelope.addressing));
  encoded.set_topic(static_cast<std::uint32_t>(topic));
  encoded.set_payload(payload);
  encoded.set_node_name(route.node_name);
  encoded.set_instance(route.instance);
  encoded.mutable_arrival_ports()->Add(route.arrival_ports.begin(), route.arrival_ports.end());
  encoded.mutable_served_ground_ids()->Add(envelope.served_ground_ids.begin(), envelope.served_ground_ids.end());
  std::size_t copy_count = 0;
  for (const PortIndex port : ports) {
    const std::optional<OperationsLink> link = transport_.get_operations_link(port);
    if (!link || port == envelope.arrival_port) continue;
    if (identity_.role == Role::Station && ground_peer_ids_.contains(port) &&
        envelope.message.topic != OperationsTopic::GroundPeers &&
        envelope.served_ground_ids.contains(ground_peer_ids_.at(port)))
      continue;
    encoded.set_age_ms((now - creation_time + link->round_trip / 2) / 1ms);
    if (transport_.send_fleet_message(port, encode_protobuf(message), now)) ++copy_count;
  }
  return copy_count;
}

void OperationsRouter::announce_ground_peers(TimePoint now) {
  std::erase_if(announcement_ports_, [&](PortIndex port) {
    // A new session has no OperationsLink until its first control packet.
    if (!transport_.get_operations_link(port)) return false;
    Envelope envelope = make_envelope(Addressing::ToGround, OperationsTopic::GroundPeers, "", now);
    for (const auto& [peer_port, id] : ground_peer_ids_) envelope.served_ground_ids.insert(id);
    return send_envelope(envelope, {&port, 1}, now) > 0;
  });
}

NodeIdSet OperationsRouter::get_ground_ids(PortIndex port) const {
  NodeIdSet ids = station_ground_ids_.contains(port) ? station_ground_ids_.at(port) : NodeIdSet();
  ids.insert(identity_.id);
  return ids;
}

NodeIdSet OperationsRouter::get_served_ids(PortIndex arrival_port) const {
  const NodeIdSet receiver_ids = get_ground_ids(arrival_port);
  const auto is_preferred_relay = [&](NodeId id) { return id < identity_.id && receiver_ids.contains(id); };
  NodeIdSet served_ids = receiver_ids;
  for (const auto& [port, ids] : station_ground_ids_) {
    if (!std::ranges::includes(served_ids, ids) && std::ranges::any_of(ids, is_preferred_relay))
      served_ids.insert(ids.begin(), ids.end());
  }
  // A ground node that is linked with this one is linked with its other peers too.
  if (std::ranges::any_of(ground_peer_ids_, [&](const auto& entry) { return is_preferred_relay(entry.second); })) {
    for (const auto& [port, id] : ground_peer_ids_) served_ids.insert(id);
  }
  return served_ids;
}

std::optional<Rate> OperationsRouter::relay_envelope(Envelope envelope, PortIndex served_port, TimePoint now) {
  std::optional<Rate> min_capacity;
  envelope.served_ground_ids = envelope.arrival_port ? get_served_ids(served_port) : get_ground_ids(served_port);
  for (const auto& [port, ids] : station_ground_ids_) {
    if (std::ranges::includes(envelope.served_ground_ids, ids) || send_envelope(envelope, {&port, 1}, now) == 0)
      continue;
    envelope.served_ground_ids.insert(ids.begin(), ids.end());
    const Rate capacity = transport_.get_operations_link(port)->capacity;
    min_capacity = std::min(min_capacity.value_or(capacity), capacity);
  }
  return min_capacity;
}

void OperationsRouter::enqueue_snapshot(Envelope envelope) {
  const OperationsMessage& message = envelope.message;
  const SnapshotKey key{message.route.node_name, message.topic};
  const std::size_t size =
      kFramingBytes + message.payload.size() + key.first.size() + message.route.arrival_ports.size();
  std::uint64_t start_tag = virtual_time_;
  if (const auto queued = snapshots_.find(key); queued != snapshots_.end()) {
    if (queued->second.envelope.message.creation_time > message.creation_time) return;
    start_tag = queued->second.start_tag;
    finish_tags_.erase({start_tag + queued->second.size, key});
    snapshot_bytes_ -= queued->second.size;
    snapshots_.erase(queued);
  }
  if (snapshot_bytes_ + size > kMaxSnapshotQueueBytes) return;
  snapshot_bytes_ += size;
  finish_tags_.emplace(start_tag + size, key);
  snapshots_.emplace(key, Snapshot{std::move(envelope), start_tag, size});
}

OptionalTime OperationsRouter::get_snapshot_time() const {
  const Rate rate = snapshots_.empty() ? Rate() : get_periodic_rate();
  return rate.is_positive() ? OptionalTime(last_snapshot_time_ + last_snapshot_bytes_ / rate) : std::nullopt;
}

void OperationsRouter::send_snapshots(TimePoint now) {
  for (OptionalTime time = get_snapshot_time(); time && *time <= now; time = get_snapshot_time()) {
    const auto first = finish_tags_.extract(finish_tags_.begin());
    virtual_time_ = std::max(virtual_time_, first.value().first);
    const Snapshot snapshot = std::move(snapshots_.extract(first.value().second).mapped());
    snapshot_bytes_ -= snapshot.size;
    last_snapshot_time_ = std::max(*time, now - kMaxBurstDuration);
    const Envelope& envelope = snapshot.envelope;
    const std::vector<PortIndex> ports = get_ports_to_ground();
    const bool is_ground = identity_.role == Role::Ground;
    last_snapshot_bytes_ = is_ground && envelope.arrival_port ? 0 : snapshot.size * send_envelope(envelope, ports, now);
    if (!is_ground) continue;
    const std::optional<Rate> capacity = relay_envelope(envelope, envelope.arrival_port.value_or(ports.front()), now);
    if (capacity && capacity->is_positive()) last_snapshot_time_ += snapshot.size / (kPeriodicFraction * *capacity);
  }
}

}  // namespace crossflow
