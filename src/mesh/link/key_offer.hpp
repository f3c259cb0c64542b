// The packet that gives a station the key of an open-loop session, and the station's protection against its replay.
#pragma once

#include <functional>
#include <set>
#include <utility>

#include "base/crypto/credentials.hpp"

namespace crossflow {

/// A satellite starts to use a new key after this time.
inline constexpr Duration kKeyOfferLifetime = 1s;

/// The packet is the type, `time`, the encapsulation, `certificate`, and a tag over all that with packet number 0.
Bytes encode_key_offer(const OneWayKey& key, ByteView certificate, WallTime time);

/// One for all ports of a station. Without a round trip, only a clock can show that an offer is new. The acceptor
/// takes only offers of a short window around its own time, remembers them, and refuses every offer that an earlier
/// process could have accepted. It therefore accepts no offer twice and needs no disk, unless its clock steps back
/// across a restart.
class KeyOfferAcceptor {
 public:
  KeyOfferAcceptor(const Credentials& credentials, TimePoint now) : credentials_(credentials), start_time_(now) {}

  /// An authentic offer whose sender fails `is_usable` is refused but not remembered, so another port can accept it.
  Result<OneWayKey> accept_offer(ByteView datagram, WallClock wall_clock, TimePoint now,
                                 const std::function<bool(const NodeIdentity&)>& is_usable = {});

 private:
  const Credentials& credentials_;
  TimePoint start_time_;
  WallTime forgotten_time_ = WallTime::min();                     // Of the newest offer that has left accepted_offers_.
  std::set<std::pair<WallTime, std::uint64_t>> accepted_offers_;  // With random bytes of their encapsulations.
};

}  // namespace crossflow
