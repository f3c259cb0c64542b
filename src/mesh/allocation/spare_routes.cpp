#include "mesh/allocation/spare_routes.hpp"

#include <limits>
#include <numeric>

namespace crossflow {

BytesPerSecond get_usable_rate(const MeshLink& link, BytesPerSecond residual) {
  constexpr double kMinSpareFraction = 0.1;
  return residual > kMinSpareFraction * link.capacity ? residual : 0;
}

SpareRoutes find_spare_routes(std::uint32_t satellite_count, std::span<const MeshLink> links,
                              std::span<const BytesPerSecond> allocated_rates) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const std::uint32_t ground = satellite_count;
  const auto get_residual = [&](std::size_t index) {
    return get_usable_rate(links[index], links[index].capacity - allocated_rates[index]);
  };

  // A link's length is the time that it needs for one more byte.
  std::vector<PathArc> reversed_arcs;
  for (std::size_t index = 0; index < links.size(); ++index) {
    const BytesPerSecond residual = get_residual(index);
    reversed_arcs.push_back({links[index].to, links[index].from, residual > 0 ? 1 / residual : kInfinity});
  }
  const PathTree tree = find_shortest_paths(ground + 1, reversed_arcs, ground);

  SpareRoutes routes{std::vector<BytesPerSecond>(links.size()), std::vector<std::optional<PortIndex>>(ground)};
  std::vector<BytesPerSecond> path_rates(ground + 1, kInfinity);
  std::vector<std::size_t> downlinks(ground + 1);
  const auto get_path_rate = [&](std::size_t index) {
    return std::min(get_residual(index), path_rates[links[index].to]);
  };
  const auto get_downlink = [&](std::size_t index) {
    return links[index].to == ground ? index : downlinks[links[index].to];
  };
  for (const std::uint32_t satellite : std::span(tree.vertices).subspan(1)) {
    const std::size_t index = tree.last_arcs[satellite];
    routes.next_ports[satellite] = links[index].port;
    routes.link_rates[index] = path_rates[satellite] = get_path_rate(index);
    downlinks[satellite] = get_downlink(index);
  }

  // Paths of a tree that end at different downlinks are disjoint, so a satellite may use one of each.
  std::vector<std::size_t> used_downlinks;
  for (std::size_t index = 0; index < links.size(); ++index) {
    const MeshLink& link = links[index];
    if (index == 0 || link.from != links[index - 1].from) used_downlinks.assign(1, downlinks[link.from]);
    if (get_residual(index) == 0 || !tree.is_reachable(link.to)) continue;
    if (std::ranges::count(used_downlinks, get_downlink(index)) > 0) continue;
    used_downlinks.push_back(get_downlink(index));
    routes.link_rates[index] = get_path_rate(index);
  }
  return routes;
}

}  // namespace crossflow
