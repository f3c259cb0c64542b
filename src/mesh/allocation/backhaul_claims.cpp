#include "mesh/allocation/backhaul_claims.hpp"

#include <cmath>

namespace crossflow {

std::vector<std::optional<BackhaulClaim>> compute_backhaul_claims(std::span<const SatelliteState> satellites,
                                                                  std::span<const MeshLink> links,
                                                                  std::span<const BytesPerSecond> link_rates,
                                                                  std::span<const double> levels,
                                                                  std::map<double, CutLoad> loads) {
  const std::size_t ground = satellites.size();
  std::map<double, MemberId> cut_ids;
  for (std::size_t index = 0; index < ground; ++index) cut_ids.try_emplace(levels[index], satellites[index].id);
  std::multimap<double, std::size_t> exit_links;
  for (std::size_t index = 0; index < links.size(); ++index) {
    const MeshLink& link = links[index];
    if (link.to == ground || levels[link.to] > levels[link.from]) exit_links.emplace(levels[link.from], index);
  }

  std::vector<std::optional<BackhaulClaim>> claims(links.size());
  for (const auto& [level, index] : exit_links) {
    const CutLoad load = loads[level];
    const bool is_backlogged = std::isfinite(level);
    const BytesPerSecond rate = is_backlogged ? links[index].capacity : link_rates[index];
    const double fraction = rate / std::max({load.rate, rate, 1.0});
    if (links[index].to == ground) {
      claims[index] = {cut_ids[level], fraction * load.weight, fraction * load.min_rate,
                       is_backlogged ? std::nullopt : std::optional(rate)};
    } else {
      CutLoad& next = loads[levels[links[index].to]];
      next = {next.weight + fraction * load.weight, next.min_rate + fraction * load.min_rate, next.rate + rate};
    }
  }
  return claims;
}

}  // namespace crossflow
