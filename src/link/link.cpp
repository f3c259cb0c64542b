#include "link/link.hpp"

#include "link/link_connector.hpp"
#include "link/link_session.hpp"

namespace crossflow {

class Link::State {
 public:
  State(const LinkSettings& link_settings, Credentials& credentials, LinkObserver& link_observer, std::uint64_t seed)
      : connector(link_settings, credentials, status, counters, seed),
        settings(link_settings),
        observer(link_observer),
        role(credentials.get_identity().role) {}

  /// Unauthenticated packets cannot end a session. They cause a probe, and start a handshake only if feedback is
  /// overdue; only a completed handshake replaces it.
  void handle_connection_packet(PacketType type, ByteView datagram, TimePoint now) {
    if (session) session->request_probe();
    if (session && session->is_overdue() && type == PacketType::Discovery) connector.handle_stale_packet(now);
    std::optional<SessionKeys> keys = connector.handle_packet(type, datagram, !session || session->is_overdue(), now);
    if (!keys) return;
    if (session) end_session(now);
    session = std::make_unique<LinkSession>(settings, role, std::move(*keys), plan, observer, status, counters, now);
    session->set_receive_limit(receive_limit);
    ++counters.sessions_established;
    observer.on_link_up(settings.port, *status.peer, now);
  }

  void end_session(TimePoint now) {
    session->flush_batches(now);
    session.reset();
    status = {};
    observer.on_link_down(settings.port, now);
  }

  LinkCounters counters;
  LinkStatus status;
  std::unique_ptr<LinkSession> session;
  LinkConnector connector;
  LinkSettings settings;
  LinkObserver& observer;
  Role role;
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
  state_->plan = plan;
  state_->connector.set_plan(plan, now);
  if (state_->session) state_->session->set_plan(plan, now);
}

void Link::handle_datagram(ByteView datagram, TimePoint arrival, TimePoint now) {
  LinkCounters& counters = state_->counters;
  LinkSession* session = state_->session.get();
  ++counters.received_packets;
  counters.received_bytes += datagram.size();
  const std::optional<PacketType> type = parse_packet_type(datagram);
  if (type == PacketType::Data && session != nullptr && session->handle_data_packet(datagram, arrival, now)) return;
  if (type == PacketType::Control && session != nullptr && session->handle_control_packet(datagram, arrival, now)) {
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

void Link::deliver_received_rows(TimePoint now) {
  if (state_->status.receiving_symbols > 0) state_->session->deliver_received_rows(now);
}

void Link::poll_transmit(TimePoint now, DatagramSink& sink) {
  // The last flight of a handshake must precede the first packet under its keys.
  if (now >= state_->connector.get_wake_time()) state_->connector.poll_transmit(now, sink);
  if (!state_->session || now < state_->session->get_wake_time()) return;
  state_->session->poll_transmit(now, sink);
  if (state_->session->has_ended(now)) close_session(now);
}

OptionalTime Link::get_wake_time() const {
  return std::min(state_->connector.get_wake_time(),
                  state_->session ? state_->session->get_wake_time() : TimePoint::max());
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

void Link::close_session(TimePoint now) {
  if (!state_->session) return;
  state_->end_session(now);
  state_->connector.start_discovery(now);
}

}  // namespace crossflow
