#include "mesh/allocation/mesh_graph.hpp"

#include <cmath>
#include <limits>
#include <queue>
#include <utility>

namespace crossflow {

std::optional<std::uint32_t> find_satellite(std::span<const SatelliteState> satellites, MemberId id) {
  const auto satellite = std::ranges::lower_bound(satellites, id, {}, &SatelliteState::id);
  if (satellite == satellites.end() || satellite->id != id) return std::nullopt;
  return static_cast<std::uint32_t>(satellite - satellites.begin());
}

std::vector<MeshLink> list_mesh_links(std::span<const SatelliteState> satellites) {
  const auto ground = static_cast<std::uint32_t>(satellites.size());
  std::vector<MeshLink> links;
  for (std::uint32_t from = 0; from < ground; ++from) {
    const auto leads_back = [&](const LinkState& link) { return link.peer == satellites[from].id; };
    for (const LinkState& link : satellites[from].links) {
      const std::optional<std::uint32_t> to = link.peer ? find_satellite(satellites, *link.peer) : ground;
      if (to && (*to == ground || std::ranges::any_of(satellites[*to].links, leads_back)))
        links.push_back({from, *to, link.port, link.capacity, link.delay, link.has_fades});
    }
  }
  return links;
}

bool PathTree::is_reachable(std::uint32_t vertex) const { return std::isfinite(distances[vertex]); }

PathTree find_shortest_paths(std::size_t vertex_count, std::span<const PathArc> arcs, std::uint32_t root) {
  const std::size_t no_arc = arcs.size();
  std::vector<std::size_t> first_arcs(vertex_count, no_arc);
  std::vector<std::size_t> next_arcs(arcs.size());
  for (std::size_t index = 0; index < arcs.size(); ++index)
    next_arcs[index] = std::exchange(first_arcs[arcs[index].from], index);

  PathTree tree{.distances = std::vector(vertex_count, std::numeric_limits<double>::infinity()),
                .last_arcs = std::vector(vertex_count, no_arc)};
  using Candidate = std::pair<double, std::uint32_t>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  tree.distances[root] = 0;
  candidates.emplace(0, root);
  while (!candidates.empty()) {
    const auto [distance, vertex] = candidates.top();
    candidates.pop();
    if (distance > tree.distances[vertex]) continue;
    tree.vertices.push_back(vertex);
    for (std::size_t index = first_arcs[vertex]; index != no_arc; index = next_arcs[index]) {
      const PathArc& arc = arcs[index];
      if (distance + arc.length >= tree.distances[arc.to]) continue;
      tree.distances[arc.to] = distance + arc.length;
      tree.last_arcs[arc.to] = index;
      candidates.emplace(tree.distances[arc.to], arc.to);
    }
  }
  return tree;
}

}  // namespace crossflow
