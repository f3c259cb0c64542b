// The date of a key offer, and how far it can be trusted.
#pragma once

#include "mesh/link/key_offer.hpp"

namespace crossflow {

/// A station receives nothing for this long after its start, so the tolerance is small.
inline constexpr Duration kKeyOfferClockTolerance = 2s;

/// Requires an `offer` that KeyOfferAcceptor has authenticated.
[[nodiscard]] WallTime get_key_offer_time(ByteView offer);

}  // namespace crossflow
