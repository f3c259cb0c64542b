// Routes on which a new file reaches several downlinks at once, before a round has granted it.
#pragma once

#include "mesh/allocation/mesh_graph.hpp"
#include "mesh/allocation/round_output.hpp"

namespace crossflow {

/// Gives each downlink a label, and each label a tree of next hops over the capacity that `allocated_rates` leave. They
/// are parallel to `links`. Sets `label_ports` and `start_routes` of each satellite. The routes of one satellite fit
/// that capacity together, but each satellite is offered all of it.
void write_start_routes(std::span<const MeshLink> links, std::span<const BytesPerSecond> allocated_rates,
                        std::span<SatelliteAllocation> satellites);

}  // namespace crossflow
