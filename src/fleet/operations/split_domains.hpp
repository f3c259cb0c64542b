// Finds the domains whose rounds depend on the crosslinks of other domains (docs/control-plane.md).
#pragma once

#include <set>

#include "fleet/operations/fleet_table.hpp"

namespace crossflow {

/// Returns each domain in which over a tenth of the satellites reach its largest part only through other domains. Fewer
/// are common while links re-pair. Stale reports do not count.
std::set<std::string> find_split_domains(const FleetSnapshot& snapshot);

}  // namespace crossflow
