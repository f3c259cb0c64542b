// Routes over the capacity that a round leaves unused. Data beyond the grants and quotas takes them.
#pragma once

#include "mesh/allocation/mesh_graph.hpp"

namespace crossflow {

struct SpareRoutes {
  std::vector<BytesPerSecond> link_rates;            ///< By link: what its satellite may send of its own data.
  std::vector<std::optional<PortIndex>> next_ports;  ///< By satellite. They form a tree toward the ground.
};

/// Returns `residual`, or 0 if that is within the error of the link's capacity estimate.
BytesPerSecond get_usable_rate(const MeshLink& link, BytesPerSecond residual);

/// `allocated_rates` is parallel to `links`. Satellites are offered the same capacity independently of one another.
SpareRoutes find_spare_routes(std::uint32_t satellite_count, std::span<const MeshLink> links,
                              std::span<const BytesPerSecond> allocated_rates);

}  // namespace crossflow
