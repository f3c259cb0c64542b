#include "mesh/link/link.hpp"

#include "mesh/link/key_offer_time.hpp"
#include "mesh/link/link_connector.hpp"
#include "mesh/link/link_session.hpp"
#include "mesh/link/open_loop_receiver.hpp"
#include "mesh/link/open_loop_sender.hpp"

namespace crossflow {
namespace {

/// Bounds the public-key operations that invalid key offers can cause.
constexpr Duration kMinKeyOfferInterval = 20ms;
/// The longest round trip that a two-way session supports.
constexpr Duration kOfferProbeTimeout = 2s;

}  // namespace

class Link::State {
 public:
  State(const LinkSettings& link_settings, Credentials& node_credentials, LinkObserver& link_observer,
        std::uint64_t seed)
      : connector(link_settings, node_credentials, status, counters, seed),
        settings(link_settings),
        observer(link_observer),
        credentials(node_credentials),
        random(derive_seed(seed, 1)) {}

  /// Unauthenticated packets cannot end a session. They cause a probe, and start a handshake only if feedback is
  /// overdue; only a completed handshake replaces it.
  void handle_connection_packet(PacketType type, ByteView datagram, TimePoint now) {
    if (session) session->request_probe();
    if (session && session->is_overdue() && type == PacketType::Discovery) connector.handle_stale_packet(now);
    std::optional<SessionKeys> keys = connector.handle_packet(type, datagram, !session || session->is_overdue(), now);
    if (!keys) return;
    if (session) end_session(now);
    start_session(std::make_unique<LinkSession>(settings, credentials.get_identity().role, std::move(*keys), plan,
                                                observer, status, counters, now),
                  now);
  }

  void handle_key_offer(ByteView datagram, KeyOfferAcceptor& acceptor, TimePoint now) {
    if (std::ranges::equal(datagram, accepted_offer) || now < key_retry_time) return;
    const bool has_live_session = session && !session->is_overdue();
    if (has_live_session) {
      session->request_probe();
      if (!offer_probe_time) offer_probe_time = now;
      if (now < *offer_probe_time + kOfferProbeTimeout) return;
    }
    Result<OneWayKey> key = acceptor.accept_offer(datagram, plan.wall_clock, now, [&](const NodeIdentity& sender) {
      return !has_live_session || is_session_abandoned(sender, datagram);
    });
    if (has_live_session && !key) {
      key_retry_time = now + kMinKeyOfferInterval;
      return;
    }
    if (!key) return record_key_failure(key.error(), now + kMinKeyOfferInterval);
    if (!status.is_open_loop || status.peer != key->peer) {
      close_session(now);
      start_session(std::make_unique<OpenLoopReceiver>(settings, key->peer, observer, status, counters), now);
    }
    status.connection_error.clear();
    accepted_offer = to_bytes(datagram);
    static_cast<OpenLoopReceiver&>(*session).start_period(std::move(key->cipher), now);
  }

  /// Behind a narrow return path, feedback becomes overdue long after the satellite has changed to open loop. Only an
  /// authenticated `offer` that the session's own peer made after its start shows that change.
  [[nodiscard]] bool is_session_abandoned(const NodeIdentity& sender, ByteView offer) const {
    return status.peer == sender &&
           get_key_offer_time(offer) > plan.wall_clock.to_wall_time(session_start_time) + kKeyOfferClockTolerance;
  }

  [[nodiscard]] bool needs_open_loop_sender() const {
    return !plan.peer_certificate.empty() && (!session || status.is_silent);
  }

  void start_open_loop_sender(TimePoint now) {
    Result<OneWayKey> key = credentials.encapsulate_key(plan.peer_certificate, random());
    if (!key) return record_key_failure(key.error(), now + kKeyOfferLifetime);
    close_session(now);
    start_session(std::make_unique<OpenLoopSender>(settings, credentials, std::move(*key), plan, observer, status,
                                                   counters, random(), now),
                  now);
  }

  void record_key_failure(const Error& error, TimePoint retry_time) {
    ++counters.handshakes_failed;
    status.connection_error = error.message;
    key_retry_time = retry_time;
  }

  void start_session(std::unique_ptr<Session> new_session, TimePoint now) {
    session = std::move(new_session);
    session_start_time = now;
    offer_probe_time.reset();
    session->set_receive_limit(receive_limit);
    status.is_one_way = plan.is_one_way;
    ++counters.sessions_established;
    observer.on_link_up(settings.port, *status.peer, now);
  }

  void close_session(TimePoint now) {
    if (!session) return;
    end_session(now);
    connector.start_discovery(now);
  }

  void end_session(TimePoint now) {
    session->flush_batches(now);
    session.reset();
    status = {};
    observer.on_link_down(settings.port, now);
  }

  LinkCounters counters;
  LinkStatus status;
  std::unique_ptr<Session> session;
  LinkConnector connector;
  LinkSettings settings;
  LinkObserver& observer;
  const Credentials& credentials;
  Random random;
  Bytes accepted_offer;
  TimePoint key_retry_time;
  TimePoint session_start_time;
  OptionalTime offer_probe_time;  // Of the first key offer since the latest control packet of the session.
  LinkPlan plan;
  std::size_t receive_limit = 0;
};

Link::Link(const LinkSettings& settings, Credentials& credentials, LinkObserver& observer, std::uint64_t seed,
           TimePoint now)
    : state_(std::make_unique<State>(settings, credentials, observer, seed)) {
  CROSSFLOW_CHECK(settings.symbol_format.mtu >= kMinMtu && settings.symbol_format.mtu <= kMaxMtu);
  state_->connector.start_discovery(now);
}

Link::Link(Link&& other) noexcept = default;
Link::~Link() = default;

void Link::set_plan(const LinkPlan& plan, TimePoint now) {
  const LinkStatus& status = state_->status;
  if (status.is_one_way != plan.is_one_way ||
      (status.is_open_loop && plan.peer_certificate != state_->plan.peer_certificate))
    close_session(now);
  state_->plan = plan;
  state_->connector.set_plan(plan, now);
  if (state_->session) state_->session->set_plan(plan, now);
}

void Link::set_standby(bool is_standby, TimePoint now) {
  if (state_->session) state_->session->set_standby(is_standby, now);
}

ReceiveKey Link::get_receive_key() const {
  return {state_->session ? state_->session->get_receive_key() : nullptr, state_->settings.symbol_format};
}

void Link::handle_decrypted_packets(const DecryptedPackets& decrypted, TimePoint now) {
  LinkCounters& counters = state_->counters;
  counters.received_packets += decrypted.symbols.size();
  counters.received_bytes += decrypted.datagram_bytes;
  const std::size_t accepted_count = state_->session ? state_->session->handle_decrypted_packets(decrypted, now) : 0;
  counters.rejected_packets += decrypted.symbols.size() - accepted_count;
}

void Link::handle_datagram(ByteView datagram, TimePoint arrival, TimePoint now) {
  LinkCounters& counters = state_->counters;
  Session* session = state_->session.get();
  ++counters.received_packets;
  counters.received_bytes += datagram.size();
  const std::optional<PacketType> type = parse_packet_type(datagram);
  if (is_data_packet(datagram) && session != nullptr && session->handle_data_packet(datagram, arrival, now)) return;
  if (type == PacketType::Control && session != nullptr && session->handle_control_packet(datagram, arrival, now)) {
    state_->offer_probe_time.reset();
    if (session->is_responsive()) state_->connector.cancel_attempts();
  } else if (type && *type < PacketType::Data) {
    state_->handle_connection_packet(*type, datagram, now);
  } else if (!type) {
    state_->connector.handle_unknown_packet(datagram);
  } else {
    ++counters.rejected_packets;
    if (session == nullptr || session->is_overdue()) state_->connector.handle_stale_packet(now);
  }
}

void Link::handle_key_offer(ByteView datagram, KeyOfferAcceptor& acceptor, TimePoint now) {
  CROSSFLOW_CHECK(state_->plan.peer_certificate.empty());
  ++state_->counters.received_packets;
  state_->counters.received_bytes += datagram.size();
  state_->handle_key_offer(datagram, acceptor, now);
}

void Link::deliver_received_rows(TimePoint now) {
  if (state_->status.receiving_symbols > 0) state_->session->deliver_received_rows(now);
}

void Link::poll_transmit(TimePoint now, DatagramSink& sink) {
  if (state_->needs_open_loop_sender() && now >= state_->key_retry_time) state_->start_open_loop_sender(now);
  // The last flight of a handshake must precede the first packet under its keys.
  if (now >= state_->connector.get_wake_time()) state_->connector.poll_transmit(now, sink);
  if (!state_->session || now < state_->session->get_wake_time()) return;
  state_->session->poll_transmit(now, sink);
  if (state_->session->has_ended(now)) close_session(now);
}

OptionalTime Link::get_wake_time() const {
  return std::min({state_->connector.get_wake_time(),
                   state_->session ? state_->session->get_wake_time() : TimePoint::max(),
                   state_->needs_open_loop_sender() ? state_->key_retry_time : TimePoint::max()});
}

const LinkStatus& Link::get_status() const { return state_->status; }

const LinkCounters& Link::get_counters() const { return state_->counters; }

TimePoint Link::get_ready_time() const {
  return state_->session ? state_->session->get_ready_time() : TimePoint::max();
}

void Link::send_batch(SymbolBatch batch, TimePoint now) {
  CROSSFLOW_CHECK(state_->session);
  state_->session->send_batch(std::move(batch), now);
}

void Link::set_receive_limit(std::size_t symbols) {
  state_->receive_limit = symbols;
  if (state_->session) state_->session->set_receive_limit(symbols);
}

void Link::set_send_limit(std::size_t symbols) {
  if (state_->session) state_->session->set_send_limit(symbols);
}

void Link::release_symbols(std::size_t count, TimePoint now) {
  if (state_->session && count > 0) state_->session->release_symbols(count, now);
}

bool Link::send_message(MessageChannel channel, Bytes message, TimePoint /*now*/) {
  return state_->session && state_->session->send_message(channel, message);
}

ByteCount Link::get_queued_message_bytes(MessageChannel channel) const {
  return state_->session ? state_->session->get_queued_message_bytes(channel) : 0;
}

void Link::close_session(TimePoint now) { state_->close_session(now); }

void Link::withdraw_handoffs(TimePoint now) {
  if (state_->session) state_->session->withdraw_handoffs(now);
}

}  // namespace crossflow
