// Checks that a new sender receives at its source address, before a node keeps any state for it.
#pragma once

#include <array>

#include "base/core/bytes.hpp"
#include "base/core/time.hpp"
#include "base/wire/packet.hpp"
#include "daemon/runtime/socket_address.hpp"

namespace crossflow {

/// A node answers a discovery packet with a challenge, whose cookie the sender returns. All three packets have one
/// size, so a forged source address gains no amplification.
class AddressValidator {
 public:
  static constexpr std::size_t kPacketBytes = kDiscoveryPrefix.size() + kMtuTrailerBytes;
  using Packet = std::array<std::uint8_t, kPacketBytes>;

  AddressValidator();

  static bool is_discovery(ByteView datagram);
  static bool is_challenge(ByteView datagram);
  static bool is_response(ByteView datagram);
  /// Requires is_challenge().
  static Packet make_response(ByteView challenge);

  [[nodiscard]] Packet make_challenge(const SocketAddress& sender, TimePoint now) const;
  [[nodiscard]] bool verify_response(ByteView datagram, const SocketAddress& sender, TimePoint now) const;

 private:
  Digest secret_;
};

}  // namespace crossflow
