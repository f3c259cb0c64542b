// Describes a random fleet, and where its run fell short.
#pragma once

#include "testbed/fleet_trials/random_fleet.hpp"
#include "testbed/run_record/run_record.hpp"

namespace crossflow {

/// Returns the classes that the fleet belongs to, such as "ring" and "churn", by which results are grouped.
std::vector<std::string> list_fleet_traits(const RandomFleet& fleet);

std::string describe_fleet(const RandomFleet& fleet);

/// Returns the efficiency over time, and the worst window with its tenant's terms, timeline and satellites.
std::string diagnose_run(const RunRecord& record);

}  // namespace crossflow
