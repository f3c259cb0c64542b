#include "daemon/udp/address_validator.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/crypto/hmac.hpp"
#include "base/crypto/secure_random.hpp"

namespace crossflow {
namespace {

// The last two values of PacketType's range. No link receives them.
constexpr std::uint8_t kChallengeByte = kWireVersion << 4 | 0xe;
constexpr std::uint8_t kResponseByte = kWireVersion << 4 | 0xf;
/// A cookie is valid for one to two periods.
constexpr Duration kCookiePeriod = 5s;

}  // namespace

AddressValidator::AddressValidator() { fill_secure_random(secret_); }

bool AddressValidator::is_discovery(ByteView datagram) {
  return datagram.size() == kPacketBytes &&
         std::ranges::equal(datagram.first(kDiscoveryPrefix.size()), kDiscoveryPrefix);
}

bool AddressValidator::is_challenge(ByteView datagram) {
  return datagram.size() == kPacketBytes && datagram[0] == kChallengeByte;
}

bool AddressValidator::is_response(ByteView datagram) {
  return datagram.size() == kPacketBytes && datagram[0] == kResponseByte;
}

AddressValidator::Packet AddressValidator::make_response(ByteView challenge) {
  Packet packet{kResponseByte};
  std::ranges::copy(challenge.subspan(1), packet.begin() + 1);
  return packet;
}

AddressValidator::Packet AddressValidator::make_challenge(const SocketAddress& sender, TimePoint now) const {
  const Digest cookie =
      compute_hmac(secret_, fmt::format("{} {}", to_string(sender), now.time_since_epoch() / kCookiePeriod));
  Packet packet{kChallengeByte};
  std::copy_n(cookie.begin(), kPacketBytes - 1, packet.begin() + 1);
  return packet;
}

bool AddressValidator::verify_response(ByteView datagram, const SocketAddress& sender, TimePoint now) const {
  return is_response(datagram) && std::ranges::any_of(std::array{now, now - kCookiePeriod}, [&](TimePoint time) {
           return std::ranges::equal(datagram, make_response(make_challenge(sender, time)));
         });
}

}  // namespace crossflow
