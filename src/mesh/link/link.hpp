// One hop: sessions, handoffs with coded repair, credits, messages, capacity estimation and liveness.
#pragma once

#include <memory>

#include "base/wire/datagram_sink.hpp"
#include "mesh/link/link_types.hpp"

namespace crossflow {

class Credentials;
class KeyOfferAcceptor;
struct DecryptedPackets;
struct ReceiveKey;

/// One for each port, for the life of the node. The peer behind the port changes over time and may restart. Performs no
/// I/O; `now` must not decrease.
class Link {
 public:
  Link(const LinkSettings& settings, Credentials& credentials, LinkObserver& observer, std::uint64_t seed,
       TimePoint now);
  Link(Link&& other) noexcept;
  ~Link();

  /// Call before the first poll, and whenever the plan changes or a planned contact ends.
  void set_plan(const LinkPlan& plan, TimePoint now);
  /// In standby, the current session sends fewer keepalives and finds a failure later. The peer need not agree: unless
  /// it is in standby too, it probes when the keepalives are late.
  void set_standby(bool is_standby, TimePoint now);

  /// `arrival` is the receive timestamp, at or before `now`. Capacity estimation depends on its accuracy.
  void handle_datagram(ByteView datagram, TimePoint arrival, TimePoint now);
  /// A driver may decrypt data packets with this key on any thread, and pass them to handle_decrypted_packets() instead
  /// of handle_datagram(). They are rejected if the key has changed meanwhile.
  [[nodiscard]] ReceiveKey get_receive_key() const;
  void handle_decrypted_packets(const DecryptedPackets& decrypted, TimePoint now);
  /// Passes the symbols that have arrived to the observer. Call it after the last pending datagram.
  void deliver_received_rows(TimePoint now);
  /// Takes a datagram of PacketType::KeyOffer on a receive-only port.
  void handle_key_offer(ByteView datagram, KeyOfferAcceptor& acceptor, TimePoint now);
  /// Runs the timers and sends what pacing allows, repairs first. Cheap before get_wake_time().
  void poll_transmit(TimePoint now, DatagramSink& sink);
  /// Does not include get_ready_time(): a caller that has data for this link must wake up at that time by itself.
  [[nodiscard]] OptionalTime get_wake_time() const;

  /// The references stay valid and current for the life of the link.
  [[nodiscard]] const LinkStatus& get_status() const;
  [[nodiscard]] const LinkCounters& get_counters() const;

  /// Add bulk handoffs while this time is at or before `now`, then call poll_transmit(). That keeps the link busy until
  /// the next poll, and its own queue near one poll interval.
  [[nodiscard]] TimePoint get_ready_time() const;
  /// Starts a handoff. Requires a session and at most credit_symbols rows. Express batches overtake the others.
  void send_batch(SymbolBatch batch, TimePoint now);

  /// Limits the symbols of one session that the peer has sent and this node has not released. The limit starts at 0 and
  /// persists across sessions. A lower limit takes effect after a round trip.
  void set_receive_limit(std::size_t symbols);
  /// States how many unconfirmed symbols the node's memory allows this link. The caller enforces it; the link sends
  /// more proactive mixtures if the limit is too small for a second round trip.
  void set_send_limit(std::size_t symbols);
  /// Returns credit for symbols received in the current session. Any excess over the unreleased count is ignored.
  void release_symbols(std::size_t count, TimePoint now);

  /// Reliable and ordered for each channel within a session; needs no credit. Returns false if there is no session, the
  /// channel's queue is full or `message` exceeds kMaxLinkMessageBytes.
  bool send_message(MessageChannel channel, Bytes message, TimePoint now);
  /// Returns the bytes of `channel` that the peer has not acknowledged.
  [[nodiscard]] ByteCount get_queued_message_bytes(MessageChannel channel) const;

  /// Ends the session, if any, so that the peer must authenticate again: for example after a revocation.
  void close_session(TimePoint now);
  /// Passes the unconfirmed batches to LinkObserver::on_batch_returned(), and keeps the session.
  void withdraw_handoffs(TimePoint now);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace crossflow
