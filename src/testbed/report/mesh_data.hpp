// The report's data about nodes, links, stations and faults.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "testbed/report/record_tables.hpp"

namespace crossflow {

/// Returns the nodes, and for each frame of a run that ends at `end_s`:
/// - links: the fullest directions, as [sender, peer, bytes sent, bytes that the link could carry];
/// - stations: [node, bytes sent to it, bytes that its downlinks could carry, bytes sent to ground nodes];
/// - positions: [node, latitude, longitude], for each node that has a sample in the frame;
/// - faults: [node, action].
Result<nlohmann::json> read_mesh_data(const std::filesystem::path& directory, double end_s);

/// Returns the scenario's faults, and the crashes with the action "crash".
Result<nlohmann::json> read_fault_data(const std::filesystem::path& directory);

}  // namespace crossflow
