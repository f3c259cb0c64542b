// A small random fleet, contact schedule and workload.
#pragma once

#include "testbed/scenario/scenario.hpp"

namespace crossflow {

/// The scenario has no faults. From `duration_s` on, every satellite has a path to the ground and one new file to send.
Scenario make_random_scenario(std::uint64_t seed);
/// Gives `scenario` a small spool and a burst of further files, and makes most files evictable or expiring.
void add_removal_terms(Scenario& scenario);

}  // namespace crossflow
