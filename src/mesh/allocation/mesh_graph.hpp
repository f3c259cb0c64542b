// The links on which the satellites' reports agree, and shortest paths over them.
#pragma once

#include <span>

#include "mesh/allocation/round_input.hpp"

namespace crossflow {

/// One direction of a link. A vertex is a satellite's index, or the satellite count for the ground.
struct MeshLink {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  PortIndex port = 0;
  BytesPerSecond capacity = 0;
  Duration delay{};
  bool has_fades = false;
};

/// `satellites` must be sorted by ID.
std::optional<std::uint32_t> find_satellite(std::span<const SatelliteState> satellites, MemberId id);
/// Returns the downlinks, and the crosslinks that both ends report, sorted by `from`. A satellite that has died can
/// withdraw nothing, so its neighbors' reports remove it.
std::vector<MeshLink> list_mesh_links(std::span<const SatelliteState> satellites);

struct PathArc {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  double length = 0;  ///< Infinity excludes the arc.
};

struct PathTree {
  std::vector<std::uint32_t> vertices;  ///< The reachable ones, nearest first. The first is the root.
  std::vector<double> distances;        ///< By vertex; infinity if it is unreachable.
  std::vector<std::size_t> last_arcs;   ///< By reachable vertex, except for the root.

  [[nodiscard]] bool is_reachable(std::uint32_t vertex) const;
};

PathTree find_shortest_paths(std::size_t vertex_count, std::span<const PathArc> arcs, std::uint32_t root);

}  // namespace crossflow
