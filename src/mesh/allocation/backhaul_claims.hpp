// The bargaining power behind each downlink, by which its station divides a backhaul that several downlinks share.
#pragma once

#include "mesh/allocation/mesh_graph.hpp"
#include "mesh/allocation/round_output.hpp"

namespace crossflow {

/// The flows of one level, and then also those that pass through its satellites from lower levels.
struct CutLoad {
  double weight = 0;
  BytesPerSecond min_rate = 0;
  BytesPerSecond rate = 0;
};

/// Returns the claim of each downlink. The result and `link_rates` are parallel to `links`. `levels` is by vertex, and
/// `loads` by level. Each link that leaves a level carries the same part of its bargaining power as of its rate.
std::vector<std::optional<BackhaulClaim>> compute_backhaul_claims(std::span<const SatelliteState> satellites,
                                                                  std::span<const MeshLink> links,
                                                                  std::span<const BytesPerSecond> link_rates,
                                                                  std::span<const double> levels,
                                                                  std::map<double, CutLoad> loads);

}  // namespace crossflow
