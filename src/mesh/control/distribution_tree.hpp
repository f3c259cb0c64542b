// Brings a round's allocations to their satellites along the fastest paths from the coordinator.
#pragma once

#include "mesh/control/control_context.hpp"

namespace crossflow {

/// Maps a satellite to the sequence of the report that its allocation acknowledges.
using Recipients = std::map<MemberId, std::uint32_t>;

struct DistributionTrees {
  std::vector<control::Distribution> distributions;  ///< Each has all allocations, and this node as its first entry.
  Duration delay{};                                  ///< The expected time until the last recipient has its allocation.
};

/// Returns a distribution without entries.
control::Distribution make_distribution_header(const ControlContext& context, std::uint64_t round, TimePoint round_time,
                                               const RoundInput& input);
/// Returns copies of `header` with the entries and the shares for the `recipients` that are part of the round. Their
/// trees have few links in common, so that one fade seldom delays an allocation.
DistributionTrees build_distribution_trees(const ControlContext& context, const RoundInput& input,
                                           const RoundOutput& output, const Recipients& recipients,
                                           const control::Distribution& header);
/// Sends each child of the first entry its subtree. One whose link has gone misses this round.
void forward_distribution(const ControlContext& context, control::Distribution distribution);

}  // namespace crossflow
