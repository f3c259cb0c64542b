// Reliable delivery of a handshake's flights over a lossy link.
#pragma once

#include <optional>
#include <vector>

#include "base/crypto/handshake.hpp"

namespace crossflow {

/// The cryptographic steps of one side of a handshake.
class KeyExchange {
 public:
  struct Step {
    Bytes flight;  ///< The reply, if not empty. A failed step may reply with an alert.
    /// The keys after the last step, nullopt before it, or the reason for refusing the peer.
    Result<std::optional<SessionKeys>> outcome;
  };

  virtual ~KeyExchange() = default;
  /// Receives each flight of the peer once, complete and in order. The initiator's first call has an empty flight.
  virtual Step process_flight(ByteView flight) = 0;
};

/// Splits, checks and retransmits flights. OpenSSL's own DTLS retransmission reads the system clock, and one flipped
/// bit in a cleartext record fails its handshake.
///
/// Datagram: flight number (1 byte, from 1), piece index and last piece index (4 bits each), payload, and the
/// first 4 bytes of the SHA-256 of all that.
class FlightHandshake final : public Handshake {
 public:
  FlightHandshake(std::unique_ptr<KeyExchange> key_exchange, bool is_initiator, std::size_t max_datagram_bytes,
                  TimePoint now);

  void handle_datagram(ByteView datagram, TimePoint now) override;
  std::optional<Bytes> poll_datagram(TimePoint now) override;
  [[nodiscard]] OptionalTime get_wake_time() const override { return retransmission_time_; }
  [[nodiscard]] HandshakeState get_state() const override;
  SessionKeys take_session_keys() override;
  [[nodiscard]] const Error& get_error() const override;

 private:
  void process_flight(ByteView flight, TimePoint now);
  void queue_flight(ByteView flight, std::uint8_t flight_number);

  std::unique_ptr<KeyExchange> key_exchange_;  // Null once the handshake has ended.
  Result<std::optional<SessionKeys>> outcome_;
  bool is_initiator_;
  std::size_t max_datagram_bytes_;
  std::uint8_t expected_flight_number_;
  std::vector<Bytes> received_pieces_;  // A missing piece is empty.
  std::vector<Bytes> outgoing_datagrams_;
  std::size_t next_datagram_index_ = 0;
  OptionalTime retransmission_time_;
  unsigned retransmission_count_ = 0;
};

}  // namespace crossflow
