// Brings a round's allocations to their satellites along the fastest paths from the coordinator.
#pragma once

#include "control/control_context.hpp"

namespace crossflow {

/// Maps a satellite to the sequence of the report that its allocation acknowledges.
using Recipients = std::map<MemberId, std::uint32_t>;

/// Writes the entries and the shares for the `recipients` that are part of the round, with this node as the first
/// entry. Returns the expected time until the last of them has its allocation.
Duration write_delivery_tree(const ControlContext& context, const RoundInput& input, const RoundOutput& output,
                             const Recipients& recipients, control::Delivery& delivery);
/// Sends each child of the first entry its subtree. One whose link has gone misses this round.
void forward_delivery(const ControlContext& context, control::Delivery delivery);

}  // namespace crossflow
