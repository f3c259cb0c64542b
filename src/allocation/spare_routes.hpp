// Routes over the capacity that a round leaves unused. A new file takes them until a round has granted it.
#pragma once

#include "allocation/mesh_graph.hpp"

namespace crossflow {

struct SpareRoutes {
  std::vector<BytesPerSecond> link_rates;            ///< By link: what its satellite may send of its own data.
  std::vector<std::optional<PortIndex>> next_ports;  ///< By satellite. They form a tree toward the ground.
};

/// `allocated_rates` is parallel to `links`. Satellites are offered the same capacity independently of one another.
SpareRoutes find_spare_routes(std::uint32_t satellite_count, std::span<const MeshLink> links,
                              std::span<const BytesPerSecond> allocated_rates);

}  // namespace crossflow
