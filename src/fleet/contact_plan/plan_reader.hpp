// Reads a links.csv as a plan to publish (docs/contacts.md).
#pragma once

#include <filesystem>

#include "fleet/documents/fleet_plan.hpp"

namespace crossflow {

/// `epoch` is the time of second 0. The planned_* columns replace the actual values where they are set. Consecutive
/// rows with the same terminals and rates become one link.
Result<FleetPlan> read_fleet_plan(const std::filesystem::path& path, WallTime epoch);

}  // namespace crossflow
