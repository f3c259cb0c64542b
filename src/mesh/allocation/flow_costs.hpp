// The costs and arcs that the fleet's plan and a domain's round have in common.
#pragma once

#include <array>
#include <cmath>

#include "base/core/random.hpp"
#include "mesh/allocation/mesh_graph.hpp"
#include "mesh/allocation/min_cost_flow.hpp"

namespace crossflow {

// Each kind of cost outweighs the ones before it, so the order of a tenant's files does not depend on their paths.
inline constexpr std::int64_t kHopCost = 128;
inline constexpr std::int64_t kRankCost = 256 * kHopCost;
inline constexpr std::int64_t kPriorityCost = 4 * kRanksPerPriority * kRankCost;
inline constexpr std::int64_t kTierCost = 10 * kPriorityCost;
/// Parts of a tenant's target rate, in falling order of value. The first nine are the target. They spread a shortage
/// or a surplus over the tenants, and a last tier without a limit leaves no capacity idle.
inline constexpr std::array kTierFractions = {0.06, 0.06, 0.08, 0.1, 0.15, 0.15, 0.2, 0.1, 0.1, 0.2, 0.6, 2.0};
inline constexpr std::int64_t kSurplusTierCount = 4;

inline std::int64_t compute_rank_cost(std::uint32_t rank, std::int64_t size_rank_cost = kRankCost) {
  return rank / kRanksPerPriority * kPriorityCost + rank % kRanksPerPriority * size_rank_cost;
}

/// Without ties the optimum is unique, so similar inputs give similar routes.
inline std::int64_t compute_link_cost(const MeshLink& link, MemberId sender) {
  return kHopCost + link.delay / 1ms + static_cast<std::int64_t>(derive_seed(sender, link.port) % 8);
}

/// Appends two arcs. A link costs three times as much beyond nine tenths of its capacity, so that it keeps room for
/// bursts if a detour is short. For a crosslink with fades, the limit is at most `fading_link_rate`.
inline void append_link_arcs(const MeshLink& link, std::int64_t cost, BytesPerSecond fading_link_rate,
                             std::uint32_t ground, std::vector<FlowArc>& arcs) {
  const BytesPerSecond fade_limit = link.has_fades && link.to != ground ? fading_link_rate : link.capacity;
  const BytesPerSecond preferred_rate = std::floor(std::min(0.9 * link.capacity, fade_limit));
  arcs.push_back({link.from, link.to, preferred_rate, cost});
  arcs.push_back({link.from, link.to, link.capacity - preferred_rate, 3 * cost});
}

inline bool has_source_limit(const RoundInput& input, const SatelliteState& satellite) {
  return input.has_strict_order && satellite.max_source_rate > 0 && !satellite.flows.empty();
}

/// Returns the vertex at which the flows of the satellite with `index` enter the mesh. That is a new one if their rate
/// has a limit.
inline std::uint32_t add_source_vertex(const RoundInput& input, std::uint32_t index, std::uint32_t& vertex_count,
                                       std::vector<FlowArc>& arcs) {
  const SatelliteState& satellite = input.satellites[index];
  if (!has_source_limit(input, satellite)) return index;
  arcs.push_back({vertex_count, index, satellite.max_source_rate, 0, ArcState::InTree});
  return vertex_count++;
}

/// A queue's error is corrected over this time, which is twice the delay of that feedback, so the loop does not ring.
/// A plan takes effect as soon as it is solved, on a state that local rounds keep current, so its delay is half as
/// long.
inline double compute_queue_correction_seconds(const RoundInput& input) {
  return (input.local_period ? 1 : 2) * to_seconds(input.activation_delay + 2 * input.period);
}

}  // namespace crossflow
