// Assigns the nodes of a scenario to hosts.
#pragma once

#include "testbed/scenario/scenario.hpp"

namespace crossflow {

/// Returns the host index of each node, such that the hosts have similar loads and few links cross between them. The
/// result is the same on every machine. Unless `has_shared_store`, all ground nodes are on host 0.
std::vector<std::size_t> assign_hosts(const Scenario& scenario, std::size_t host_count, bool has_shared_store);

/// Returns the host index of each node from a table with the columns `node` and `host`, which must list every node
/// once.
Result<std::vector<std::size_t>> read_placement(const std::filesystem::path& path, const Scenario& scenario,
                                                std::size_t host_count, bool has_shared_store);

}  // namespace crossflow
