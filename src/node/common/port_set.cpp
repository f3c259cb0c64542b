#include "node/common/port_set.hpp"

#include <utility>

#include "base/core/arithmetic.hpp"
#include "base/core/random.hpp"
#include "base/crypto/credentials.hpp"
#include "base/wire/packet.hpp"
#include "mesh/link/backhaul_group.hpp"

namespace crossflow {
namespace {

constexpr Duration kStandbyDelay = 30s;
/// Exceeds the usual round period, so no satellite is in standby while its fleet has demand.
constexpr Duration kStandbyDelayAfterMessage = 1s;
/// A return path that has given a contact no session after this long is broken or too narrow.
constexpr Duration kReturnPathTimeout = 4s;
/// A receive-only station whose tunnel has delivered nothing for this long counts as down while an uplink is reachable.
constexpr Duration kTunnelReplyTimeout = 10s;

/// A ground node relays nothing, so its credit bounds only the data that arrives after its store has become slow. It
/// is this many relay buffers, or up to one for each station while their data in flight needs that.
constexpr std::uint64_t kGroundCreditMultiple = 4;

CreditPool make_credit_pool(Role role, std::size_t port_count, std::size_t buffer_symbols) {
  return role == Role::Ground ? CreditPool(port_count, kGroundCreditMultiple * buffer_symbols, buffer_symbols)
                              : CreditPool(port_count, buffer_symbols);
}

bool accepts_data(Role receiver, Role sender) { return (receiver == Role::Ground) != (sender == Role::Satellite); }

/// Omits the contacts that are too slow for a session in both directions. They would keep a corrected plan from
/// arriving.
ContactSchedule make_schedule(std::vector<PlannedContact> contacts) {
  std::erase_if(contacts, [](const PlannedContact& contact) {
    return std::max(contact.send_rate, contact.receive_rate) < kMinLinkRate;
  });
  return ContactSchedule(std::move(contacts));
}

}  // namespace

PortSet::PortSet(const NodeSettings& settings, Credentials& credentials, PortObserver& observer,
                 const Baselines* baselines, std::uint64_t seed, TimePoint now)
    : observer_(observer),
      credentials_(credentials),
      role_(credentials.get_identity().role),
      symbol_bytes_(settings.symbol_format.get_symbol_bytes()),
      relay_buffer_bytes_(settings.relay_buffer_bytes),
      credit_pool_(make_credit_pool(role_, settings.ports.size(), settings.relay_buffer_bytes / symbol_bytes_)),
      schedule_(make_schedule(settings.contacts)),
      station_certificates_(settings.station_certificates),
      key_offer_acceptor_(credentials, now),
      link_settings_{
          /*port=*/0,
          settings.symbol_format,
          baselines != nullptr ? baselines->get_repair_scheme(settings.coding) : nullptr,
          settings.poll_interval,
          kSupportedFeatures & ~settings.disabled_features,
          settings.open_loop_loss,
          std::make_shared<BackhaulGroup>(settings.symbol_format.get_datagram_bytes(), settings.poll_interval, now)},
      seed_(seed),
      standby_time_(now + kStandbyDelay) {
  ports_.reserve(settings.ports.size());
  for (const PortSettings& port : settings.ports) open_link(port, now);
}

void PortSet::add_port(const PortSettings& port, TimePoint now) {
  open_link(port, now);
  credit_pool_.add_port();
  apply_contact_plan(now);
}

void PortSet::open_link(const PortSettings& port, TimePoint now) {
  link_settings_.port = static_cast<PortIndex>(size());
  ports_.push_back({Link(link_settings_, credentials_, *this, derive_seed(seed_, link_settings_.port), now), port});
}

void PortSet::set_wall_clock(WallClock wall_clock, TimePoint now) {
  wall_clock_ = wall_clock;
  apply_contact_plan(now);
}

void PortSet::set_contacts(std::vector<PlannedContact> contacts, TimePoint now) {
  schedule_ = make_schedule(std::move(contacts));
  schedule_time_ = now;
  apply_contact_plan(now);
}

void PortSet::close_revoked_sessions(const std::set<NodeId>& retired_ids, TimePoint now) {
  for (Port& port : ports_) {
    const std::optional<NodeIdentity>& peer = port.link.get_status().peer;
    if (peer && (credentials_.is_revoked(peer->id) || retired_ids.contains(peer->id))) port.link.close_session(now);
  }
}

void PortSet::handle_datagram(PortIndex port, ByteView datagram, TimePoint arrival, TimePoint now) {
  if (TunnelSink* tunnel = ports_[port].tunnel_sink.get()) {
    const std::optional<PacketType> type = parse_packet_type(datagram);
    if (type == PacketType::Beacon) return tunnel->handle_beacon(datagram, now);
    if (type == PacketType::KeyOffer) {
      ports_[port].link.handle_key_offer(datagram, key_offer_acceptor_, now);
      return rebalance_credit(now);  // Data follows without waiting for credit.
    }
    // A satellite that needs the tunnel sends beacons, so this sender may be a ground node on a wrongly planned port.
    if (!tunnel->get_detected_terminal(now) && !(ports_[port].settings.send_rate < kMinLinkRate) &&
        !get_status(port).peer)
      ports_[port].direct_reply_end_time = now + kReturnPathTimeout;
  }
  ports_[port].link.handle_datagram(datagram, arrival, now);
  // Dispatched outside the link's callback, so that the observer may answer on the same link.
  // A tunnelled datagram adds further messages.
  while (!received_messages_.empty()) {
    for (const ReceivedMessage& message : std::exchange(received_messages_, {}))
      observer_.on_message(message.port, message.channel, message.bytes, now);
  }
}

void PortSet::set_uplink_reachable(bool is_reachable, TimePoint now) {
  if (std::exchange(is_uplink_reachable_, is_reachable) == is_reachable) return;
  plan_update_time_ = now;
  // A pass that is being sent open loop continues until its station has had time to answer.
  for (Port& port : ports_) port.tunnel_expiry_time = std::max(port.tunnel_expiry_time, now + kReturnPathTimeout);
}

bool PortSet::accept_tunnel_request(const RoutedMessage& request, TimePoint now) {
  bool is_accepted = false;
  for (Port& port : ports_) is_accepted |= port.tunnel_sink && port.tunnel_sink->accept_request(request, now);
  if (is_accepted) plan_update_time_ = now;  // The tunnel's rate may have changed.
  return is_accepted;
}

void PortSet::handle_tunnel_reply(const RoutedMessage& reply, TimePoint now) {
  const PortIndex port = *reply.tunnel_port;
  if (reply.route.source != get_identity().id || port >= size() || !ports_[port].tunnel_requester) return;
  if (std::exchange(ports_[port].tunnel_expiry_time, now + kTunnelReplyTimeout) <= now) plan_update_time_ = now;
  ports_[port].link.handle_datagram(reply.reply_payload, now, now);
}

std::optional<TerminalId> PortSet::get_detected_terminal(PortIndex port, TimePoint now) const {
  return ports_[port].tunnel_sink ? ports_[port].tunnel_sink->get_detected_terminal(now) : std::nullopt;
}

void PortSet::update_links(TimePoint now) {
  if (plan_update_time_ && now >= *plan_update_time_) apply_contact_plan(now);
  usability_change_time_.reset();
  std::size_t unconfirmed_symbols = 0;
  for (PortIndex port = 0; port < size(); ++port) {
    ports_[port].link.deliver_received_rows(now);
    const LinkStatus& status = get_status(port);
    unconfirmed_symbols += status.unconfirmed_symbols;
    if (std::exchange(ports_[port].was_usable, status.is_usable) != status.is_usable) {
      observer_.on_usability_change(port, now);
      delay_standby(now + kStandbyDelay);
      if (!status.is_usable) plan_update_time_ = now;  // A contact with another peer may now apply.
    }
  }
  credit_pool_.set_unconfirmed(unconfirmed_symbols);
}

void PortSet::transmit_datagrams(TimePoint now, DatagramSink& sink) {
  const ByteCount buffered_bytes = get_buffered_bytes();
  max_buffered_bytes_ = std::max(max_buffered_bytes_, buffered_bytes);
  if (buffered_bytes > 0) delay_standby(now + kStandbyDelay);
  update_standby(now);
  if (credit_pool_.get_wake_time().value_or(TimePoint::max()) <= now) rebalance_credit(now);
  std::optional<PortIndex> first_backhaul;
  for (std::size_t index = 0; index < size(); ++index) {
    const auto port = static_cast<PortIndex>((first_transmit_port_ + index) % size());
    const std::uint64_t sent_count = get_link(port).get_counters().sent_data_packets;
    if (TunnelRequester* requester = ports_[port].tunnel_requester.get()) {
      if (auto request = requester->poll_transmit(now, sink)) tunnel_messages_.push_back(std::move(*request));
    }
    TunnelSink* tunnel = ports_[port].tunnel_sink.get();
    if (now < ports_[port].direct_reply_end_time && tunnel != nullptr && !tunnel->get_detected_terminal(now))
      tunnel = nullptr;
    ports_[port].link.poll_transmit(now, tunnel != nullptr ? *tunnel : sink);
    if (tunnel != nullptr) tunnel->take_replies(tunnel_messages_, now);
    if (ports_[port].was_usable != get_status(port).is_usable) usability_change_time_ = now;
    if (!first_backhaul && ports_[port].has_had_ground_peer &&
        get_link(port).get_counters().sent_data_packets > sent_count)
      first_backhaul = port;
  }
  // The first link to send can use all that the backhauls' congestion window allows, so they take turns.
  if (first_backhaul) first_transmit_port_ = *first_backhaul + 1;
}

void PortSet::update_standby(TimePoint now) {
  const bool is_standby = now >= standby_time_;
  if (std::exchange(is_standby_, is_standby) == is_standby) return;
  for (Port& port : ports_) port.link.set_standby(is_standby, now);
}

void PortSet::rebalance_credit(TimePoint now) {
  std::size_t blocked_symbols = 0;
  for (PortIndex port = 0; port < size(); ++port) {
    const LinkStatus& status = get_status(port);
    if (status.is_fading || status.is_silent) blocked_symbols += status.unconfirmed_symbols;
    credit_pool_.set_link_timing(port, status.send_hold_time, status.receive_hold_time, status.confirmed_send_time);
    credit_pool_.set_silent(port, status.is_silent);
  }
  credit_pool_.set_blocked(blocked_symbols);
  credit_pool_.rebalance_credit(now);
  const std::size_t free_send_symbols = credit_pool_.get_free_send_symbols();
  for (PortIndex port = 0; port < size(); ++port) {
    ports_[port].link.set_receive_limit(credit_pool_.get_limit(port));
    ports_[port].link.set_send_limit(get_status(port).unconfirmed_symbols + free_send_symbols);
  }
}

OptionalTime PortSet::get_wake_time() const {
  OptionalTime wake_time =
      get_earliest(get_earliest(plan_update_time_, usability_change_time_), credit_pool_.get_wake_time());
  for (const Port& port : ports_) wake_time = get_earliest(wake_time, port.link.get_wake_time());
  return wake_time;
}

// A station, and a link with a congestion window, send short bursts because other traffic shares their queues.
bool PortSet::tolerates_late_steps() const {
  return role_ != Role::Station &&
         std::ranges::none_of(ports_, [](const Port& port) { return port.link.get_status().has_paced_window; });
}

std::optional<EgressLink> PortSet::get_egress_link(PortIndex port) const {
  const LinkStatus& status = get_status(port);
  if (!status.is_usable) return std::nullopt;
  const std::size_t allowed_symbols = std::min(status.credit_symbols, credit_pool_.get_free_send_symbols());
  const std::size_t peer_queued_symbols = subtract_saturating(status.outstanding_symbols, status.unconfirmed_symbols);
  const std::size_t bulk_credit = subtract_saturating(status.credit_symbols, get_express_credit(peer_queued_symbols));
  return EgressLink{.capacity = status.capacity,
                    .round_trip = status.round_trip,
                    .outstanding_symbols = status.outstanding_symbols,
                    .allowed_symbols = allowed_symbols,
                    .ready_time = ports_[port].link.get_ready_time(),
                    .peer_queued_symbols = peer_queued_symbols,
                    .is_downlink = status.peer->role == Role::Station,
                    .express_only_symbols = subtract_saturating(allowed_symbols, bulk_credit)};
}

void PortSet::send_batch(PortIndex port, SymbolBatch batch, TimePoint now) {
  credit_pool_.add_sent(port, batch.get_symbol_count());
  const std::size_t expected_symbols = get_status(port).unconfirmed_symbols + batch.get_symbol_count();
  ports_[port].link.send_batch(std::move(batch), now);
  CROSSFLOW_CHECK(get_status(port).unconfirmed_symbols == expected_symbols);
}

void PortSet::release_credit(const std::optional<CreditSource>& source, std::size_t symbol_count, TimePoint now) {
  if (!credit_pool_.remove_queued(source, symbol_count)) return;
  Link& link = get_link(source->port);
  link.set_receive_limit(credit_pool_.get_limit(source->port));
  link.release_symbols(symbol_count, now);
}

bool PortSet::send_forwarder_message(PortIndex port, ByteView message, TimePoint now) {
  return get_link(port).send_message(kForwarderChannel, to_bytes(message), now);
}

bool PortSet::send_fleet_message(PortIndex port, Bytes message, TimePoint now) {
  return ports_[port].link.send_message(MessageChannel::Fleet, std::move(message), now);
}

std::size_t PortSet::get_queued_fleet_bytes(PortIndex port) const {
  return ports_[port].link.get_queued_message_bytes(MessageChannel::Fleet);
}

std::optional<OperationsLink> PortSet::get_operations_link(PortIndex port) const {
  const LinkStatus& status = get_status(port);
  if (!status.peer || (status.features & kOperationsFeature) == 0) return std::nullopt;
  return OperationsLink{status.capacity, status.round_trip};
}

ByteCount PortSet::get_buffered_bytes() const {
  // A ground node has no queue: the symbols for which it withholds credit are already in its receiver.
  std::size_t symbol_count = role_ == Role::Ground ? 0 : credit_pool_.get_queued_symbols();
  for (PortIndex port = 0; port < size(); ++port) {
    const LinkStatus& status = get_status(port);
    symbol_count += status.unconfirmed_symbols + status.receiving_symbols;
  }
  return symbol_count * symbol_bytes_;
}

ByteCount PortSet::get_required_buffer_bytes() const {
  const std::uint64_t buffer_count = role_ == Role::Ground ? std::max<std::uint64_t>(kGroundCreditMultiple, size()) : 1;
  return credit_pool_.get_required_symbols() * symbol_bytes_ / buffer_count;
}

std::vector<ComponentFault> PortSet::list_faults() const {
  std::vector<ComponentFault> faults;
  if (get_required_buffer_bytes() > relay_buffer_bytes_) {
    faults.push_back(
        {"relay buffer", fmt::format("relay_buffer_bytes is {}, which is too small for the rate and delay of the links "
                                     "and limits throughput; raise it above the metric required_relay_buffer_bytes",
                                     relay_buffer_bytes_)});
  }
  for (PortIndex port = 0; port < size(); ++port) {
    if (const std::optional<std::string>& station = ports_[port].uncertified_station) {
      faults.push_back(
          {fmt::format("port {}", port),
           fmt::format("{} is receive-only and no uplink is reachable; to use such a "
                       "contact, publish the plan with its certificate, or list that in station_certificates",
                       *station)});
    }
    if (!get_status(port).is_mtu_black_hole) continue;
    faults.push_back({fmt::format("port {}", port),
                      get_status(port).connection_error + "; repair the path, or lower mtu on every node"});
  }
  return faults;
}

const NodeIdentity& PortSet::get_identity() const { return credentials_.get_identity(); }

void PortSet::on_link_up(PortIndex port, const NodeIdentity& peer, TimePoint now) {
  if (accepts_data(role_, peer.role)) credit_pool_.open_session(port);
  ports_[port].has_had_ground_peer = peer.role == Role::Ground;
  plan_update_time_ = now;
  delay_standby(now + kStandbyDelay);
  observer_.on_session_change(port, &peer, now);
}

void PortSet::on_link_down(PortIndex port, TimePoint now) {
  credit_pool_.close_session(port);
  get_link(port).set_receive_limit(0);  // The session's queued symbols may still fill the old limit.
  plan_update_time_ = now;
  observer_.on_session_change(port, nullptr, now);
}

void PortSet::on_handoffs_reset(PortIndex port, TimePoint now) {
  credit_pool_.reset_session(port);
  get_link(port).set_receive_limit(0);
  usability_change_time_ = now;  // The returned batches need a poll.
}

void PortSet::on_batch_received(PortIndex port, SymbolBatch batch, TimePoint now) {
  delay_standby(now + kStandbyDelay);
  const CreditSource source = credit_pool_.add_received(port, batch.get_symbol_count());
  observer_.on_batch({std::move(batch), source, now}, now);
}

void PortSet::on_batch_returned(PortIndex /*port*/, SymbolBatch batch, TimePoint now) {
  credit_pool_.add_returned(batch.get_symbol_count());
  observer_.on_batch({std::move(batch), std::nullopt, now}, now);
}

void PortSet::on_message(PortIndex port, MessageChannel channel, Bytes message, TimePoint now) {
  if (channel != MessageChannel::Fleet) delay_standby(now + kStandbyDelayAfterMessage);
  received_messages_.push_back({port, channel, std::move(message)});
}

void PortSet::apply_contact_plan(TimePoint now) {
  plan_update_time_.reset();
  const auto session_count =
      std::ranges::count_if(ports_, [](const Port& port) { return port.link.get_status().peer.has_value(); });
  for (PortIndex port = 0; port < size(); ++port) {
    LinkPlan plan{ports_[port].settings.send_rate, ports_[port].settings.receive_rate};
    const std::optional<NodeIdentity>& peer = get_status(port).peer;
    const PlannedContact* contact = schedule_.find_contact(port, wall_clock_.to_wall_time(now));
    // Only the backhaul can bring the correction of a plan that takes it for a receive-only antenna.
    if (contact != nullptr && ports_[port].has_had_ground_peer && contact->send_rate < kMinLinkRate) contact = nullptr;
    if (contact != nullptr) {
      const TimePoint start = wall_clock_.to_time_point(contact->start);
      const TimePoint end = wall_clock_.to_time_point(contact->end);
      plan_update_time_ = get_earliest(plan_update_time_, now < start ? start : end);
      // The contact does not describe a session with another peer, or one that precedes it.
      if (!peer || (peer->name == contact->peer_name && now >= start)) {
        plan.start = start;
        if (!schedule_.is_continued(*contact)) plan.end = end;
      }
      if (defers_contact(port, *contact)) {
        ports_[port].link.set_plan(plan, now);
        continue;
      }
      // Until the contact starts, a handshake is that of an unplanned link.
      if (plan.start && now >= start) {
        plan.send_rate = std::min(plan.send_rate, contact->send_rate);
        plan.receive_rate = std::min(plan.receive_rate, contact->receive_rate);
      }
    }
    apply_one_way_plan(port, contact, plan, now);
    // A one-way downlink needs the early verdict to change to open loop.
    plan.is_only_path = session_count == 1 && peer && peer->role == Role::Station && !plan.is_one_way;
    ports_[port].link.set_plan(plan, now);
  }
}

/// A new plan may make a running contact receive-only. Its two-way session then continues for as long as it has
/// feedback, because the peer may depend on it for that plan.
bool PortSet::defers_contact(PortIndex port, const PlannedContact& contact) const {
  const LinkStatus& status = get_status(port);
  return status.peer && !status.is_one_way && !status.is_silent &&
         std::min(contact.send_rate, contact.receive_rate) < kMinLinkRate &&
         wall_clock_.to_time_point(contact.start) <= schedule_time_;
}

/// The contact in progress, or else the port's configuration, says whether the station can transmit.
void PortSet::apply_one_way_plan(PortIndex port, const PlannedContact* contact, LinkPlan& plan, TimePoint now) {
  Port& state = ports_[port];
  const LinkStatus& status = get_status(port);
  const bool has_other_peer =
      contact != nullptr && status.is_usable && !status.is_open_loop && status.peer->name != contact->peer_name;
  const bool is_in_contact = contact != nullptr && wall_clock_.to_time_point(contact->start) <= now && !has_other_peer;
  const PortSettings rates = is_in_contact ? PortSettings{contact->send_rate, contact->receive_rate} : state.settings;
  const bool is_sender =
      role_ == Role::Satellite && std::min(rates.receive_rate, state.settings.receive_rate) < kMinLinkRate;
  const bool is_receiver = role_ == Role::Station && std::min(rates.send_rate, state.settings.send_rate) < kMinLinkRate;
  plan.is_one_way = is_sender || is_receiver;
  plan.wall_clock = wall_clock_;
  state.uncertified_station.reset();
  if (!is_sender) state.tunnel_requester.reset();
  if (!is_sender || !is_in_contact) state.open_loop_time.reset();
  if (!is_receiver) state.tunnel_sink.reset();
  if (is_receiver) {
    if (!state.tunnel_sink) state.tunnel_sink = std::make_unique<TunnelSink>();
    plan.send_rate = state.tunnel_sink->get_rate();
  } else if (is_sender) {
    if (!state.tunnel_requester)
      state.tunnel_requester = std::make_unique<TunnelRequester>(get_identity().id, port, now);
    plan.receive_rate = kMaxTunnelRate;
    if (is_in_contact) apply_open_loop_plan(state, *contact, plan, now);
    state.tunnel_requester->set_active(is_in_contact || status.is_usable, now);
  }
}

void PortSet::apply_open_loop_plan(Port& port, const PlannedContact& contact, LinkPlan& plan, TimePoint now) {
  if (!port.open_loop_time) port.open_loop_time = now + kReturnPathTimeout;
  if (!is_uplink_reachable_) {
    port.open_loop_time = now;
  } else if (now < port.tunnel_expiry_time) {
    plan_update_time_ = get_earliest(plan_update_time_, port.tunnel_expiry_time);
  } else {
    return;  // The station would take its part of every repair from the links that work.
  }
  if (now < *port.open_loop_time) {
    plan_update_time_ = get_earliest(plan_update_time_, port.open_loop_time);
  } else if (const auto certificate = station_certificates_.find(contact.peer_name);
             certificate != station_certificates_.end()) {
    plan.peer_certificate = certificate->second;
  } else if (!is_uplink_reachable_) {
    port.uncertified_station = contact.peer_name;
  }
}

}  // namespace crossflow
