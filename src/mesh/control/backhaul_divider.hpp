// Divides a station's backhaul between its downlinks, whose satellites need not take part in the same rounds.
#pragma once

#include <optional>
#include <span>

#include "mesh/allocation/round_output.hpp"

namespace crossflow {

struct BackhaulUser {
  BytesPerSecond capacity = 0;         ///< Of the downlink.
  std::optional<BackhaulClaim> claim;  ///< Without one, the downlink keeps the part that its capacity gives it.
  double ratio = 0;                    ///< The part of `capacity` that the station offers; 0 for a new downlink.
};

/// Updates each `ratio`, which is positive if `ground_capacity` is. `elapsed` is the time since the last
/// call. The claims get their bargained shares. One without a backlog is offered more than it uses, so that it can
/// grow, but only its use is taken from the others.
void divide_backhaul(std::span<BackhaulUser* const> users, BytesPerSecond ground_capacity, Duration elapsed);

}  // namespace crossflow
