// Discovers the peer behind a port and runs handshakes until one yields session keys.
#pragma once

#include <vector>

#include "base/core/random.hpp"
#include "base/crypto/credentials.hpp"
#include "base/wire/datagram_sink.hpp"
#include "base/wire/packet.hpp"
#include "mesh/link/link_types.hpp"

namespace crossflow {

/// The receiver of a discovery packet initiates a handshake. If both ends do, the higher attempt ID wins. The connector
/// sends only while the link has finished its earlier packets, and its timeouts include the link time of a flight.
class LinkConnector {
 public:
  LinkConnector(const LinkSettings& settings, const Credentials& credentials, LinkStatus& status,
                LinkCounters& counters, std::uint64_t seed);

  /// Sends discovery packets until a handshake succeeds.
  void start_discovery(TimePoint now);
  /// Discovery packets are more frequent just after the plan's start.
  void set_plan(const LinkPlan& plan, TimePoint now);
  /// Reports a packet of a session that this end does not have. Its sender needs a discovery packet to reconnect.
  void handle_stale_packet(TimePoint now);
  /// Counts a packet whose first byte is no PacketType, and recognizes a peer with another wire format version.
  void handle_unknown_packet(ByteView datagram);
  /// Discards all attempts, including an established one that was kept to repeat its last flight.
  void cancel_attempts();

  /// Takes a discovery or handshake packet. Returns keys if it completes a handshake, which also stops discovery.
  /// Unless `can_start_attempt`, the packet can only continue an existing attempt.
  std::optional<SessionKeys> handle_packet(PacketType type, ByteView datagram, bool can_start_attempt, TimePoint now);
  void poll_transmit(TimePoint now, DatagramSink& sink);
  /// TimePoint::max() if there is nothing to do.
  [[nodiscard]] TimePoint get_wake_time() const { return wake_time_; }

 private:
  struct Attempt {
    std::uint64_t id;
    bool is_initiator;
    TimePoint activity_time;  // Of the creation or the last received packet.
    std::unique_ptr<Handshake> handshake;
    TimePoint departure_time = TimePoint::min();  // When its last flight has left the terminal.
    TimePoint reply_time = TimePoint::min();      // No timer fires before a reply can have arrived.
  };

  void send_due_packets(TimePoint now, DatagramSink& sink);
  /// Returns the link time of a flight in each direction.
  [[nodiscard]] Duration get_exchange_time() const;
  void advance_discovery_time(TimePoint now);
  /// Records an error unless the peer has the same symbol size.
  bool check_peer_mtu(std::size_t peer_mtu);
  void handle_discovery(TimePoint now);
  Attempt& start_attempt(std::uint64_t id, bool is_initiator, TimePoint now);
  std::optional<SessionKeys> continue_attempt(Attempt& attempt, ByteView payload, TimePoint now);
  void record_failure(const Error& error);
  [[nodiscard]] const Attempt* find_pending_initiator() const;
  [[nodiscard]] TimePoint get_next_discovery_time(TimePoint now) const;
  /// Appends the MTU trailer, and returns the `size` bytes before it.
  MutableByteView append_datagram(std::size_t size, TimePoint now, DatagramSink& sink);

  TimePoint wake_time_ = TimePoint::max();
  std::vector<Attempt> attempts_;  // Oldest first.
  const Credentials& credentials_;
  LinkStatus& status_;
  LinkCounters& counters_;
  PortIndex port_;
  SymbolFormat symbol_format_;
  std::size_t max_payload_bytes_;
  Random random_;
  OptionalTime discovery_time_;  // Of the next discovery packet.
  bool has_session_ = false;
  TimePoint discovery_start_;
  LinkPlan plan_;
  TimePoint busy_until_ = TimePoint::min();
  std::optional<unsigned> foreign_version_;  // Of the previous discovery packet.
  TimePoint next_attempt_time_ = TimePoint::min();
};

}  // namespace crossflow
