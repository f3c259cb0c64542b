// One attempt to authenticate a neighbor and agree on session keys.
#pragma once

#include <memory>
#include <optional>

#include "base/core/bytes.hpp"
#include "base/core/identity.hpp"
#include "base/core/time.hpp"
#include "base/crypto/packet_cipher.hpp"

namespace crossflow {

struct SessionKeys {
  NodeIdentity peer;
  std::unique_ptr<PacketCipher> send_cipher;
  std::unique_ptr<PacketCipher> receive_cipher;
};

enum class HandshakeState : std::uint8_t { Pending, Failed, Established };

/// Four flights of about 0.1, 0.7, 0.7 and 0.1 kB. The responder is established by the third and the initiator by the
/// fourth. Lost, duplicated, reordered and corrupted datagrams are tolerated.
///
/// Only the initiator has a retransmission timer; the responder answers each repeated flight. The caller therefore
/// keeps an established responder until a packet under the new keys arrives. The caller also separates the datagrams
/// of different attempts, and abandons an attempt that takes too long: a handshake has no timeout of its own.
class Handshake {
 public:
  virtual ~Handshake() = default;

  virtual void handle_datagram(ByteView datagram, TimePoint now) = 0;
  /// Call until it returns nullopt: after construction, after handle_datagram() and at get_wake_time(), in any state.
  virtual std::optional<Bytes> poll_datagram(TimePoint now) = 0;
  [[nodiscard]] virtual OptionalTime get_wake_time() const = 0;
  [[nodiscard]] virtual HandshakeState get_state() const = 0;
  /// Requires HandshakeState::Established. Call once.
  virtual SessionKeys take_session_keys() = 0;
  /// Requires HandshakeState::Failed.
  [[nodiscard]] virtual const Error& get_error() const = 0;
};

}  // namespace crossflow
