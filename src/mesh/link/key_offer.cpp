#include "mesh/link/key_offer.hpp"

#include <algorithm>

#include "base/wire/little_endian.hpp"
#include "base/wire/packet.hpp"
#include "mesh/link/key_offer_time.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kEncapsulationOffset = 1 + sizeof(std::int64_t);
constexpr std::size_t kCertificateOffset = kEncapsulationOffset + kEncapsulationBytes;
/// 18 hours of passes, in 4 MB. Only a clock that steps back beyond the oldest of them makes new offers look repeated.
constexpr std::size_t kMaxRememberedOffers = 1 << 16;

}  // namespace

Bytes encode_key_offer(const OneWayKey& key, ByteView certificate, WallTime time) {
  CROSSFLOW_CHECK(key.encapsulation.size() == kEncapsulationBytes);
  const std::size_t tag_offset = kCertificateOffset + certificate.size();
  Bytes offer(tag_offset + kPacketTagBytes, encode_packet_type(PacketType::KeyOffer));
  store_little_endian<std::int64_t>(&offer[1], time.time_since_epoch() / 1ns);
  std::ranges::copy(key.encapsulation, &offer[kEncapsulationOffset]);
  std::ranges::copy(certificate, &offer[kCertificateOffset]);
  key.cipher->seal(0, ByteView(offer).first(tag_offset), ByteView(offer).subspan(tag_offset, 0), &offer[tag_offset]);
  return offer;
}

WallTime get_key_offer_time(ByteView offer) { return WallTime(Duration(load_little_endian<std::int64_t>(&offer[1]))); }

Result<OneWayKey> KeyOfferAcceptor::accept_offer(ByteView datagram, WallClock wall_clock, TimePoint now,
                                                 const std::function<bool(const NodeIdentity&)>& is_usable) {
  if (datagram.size() <= kCertificateOffset + kPacketTagBytes)
    return make_error(ErrorCode::Corrupt, "the key offer has only {} bytes", datagram.size());
  const ByteView body = datagram.first(datagram.size() - kPacketTagBytes);
  const ByteView encapsulation = body.subspan(kEncapsulationOffset, kEncapsulationBytes);
  ASSIGN_OR_RETURN(OneWayKey key, credentials_.decapsulate_key(body.subspan(kCertificateOffset), encapsulation));
  std::uint8_t unused_plaintext = 0;
  if (key.peer.role != Role::Satellite ||
      !key.cipher->open(0, body, datagram.last(kPacketTagBytes), &unused_plaintext)) {
    return make_error(ErrorCode::Unauthenticated,
                      "the key offer of {} is corrupt or is for another station certificate", key.peer.name);
  }
  if (is_usable && !is_usable(key.peer))
    return make_error(ErrorCode::Unauthenticated, "this port cannot use the key offer of {}", key.peer.name);

  const WallTime time = get_key_offer_time(datagram);
  const WallTime own_time = wall_clock.to_wall_time(now);
  const WallTime window_start = own_time - kKeyOfferLifetime - 2 * kKeyOfferClockTolerance;
  if (time < window_start || time > own_time + kKeyOfferClockTolerance) {
    return make_error(ErrorCode::Unauthenticated,
                      "the key offer of {} is replayed, or its clock differs by more than {} s", key.peer.name,
                      kKeyOfferClockTolerance / 1s);
  }
  while (accepted_offers_.size() >= kMaxRememberedOffers && accepted_offers_.begin()->first < window_start)
    forgotten_time_ = accepted_offers_.extract(accepted_offers_.begin()).value().first;
  if (time <= std::max(forgotten_time_, wall_clock.to_wall_time(start_time_) + kKeyOfferClockTolerance) ||
      !accepted_offers_.emplace(time, load_little_endian<std::uint64_t>(&encapsulation[1])).second) {
    return make_error(ErrorCode::Unauthenticated, "the key offer of {} is repeated, or too near this station's start",
                      key.peer.name);
  }
  return key;
}

}  // namespace crossflow
