// The links of a random fleet: its topology, churn, hidden bottlenecks and cut-offs.
#pragma once

#include "testbed/fleet_trials/fleet_parameters.hpp"
#include "testbed/scenario/scenario.hpp"

namespace crossflow {

/// No random link uses this terminal of a satellite or a station.
inline constexpr PortIndex kSpareTerminal = 5;

/// The satellites have the first node indices, and the stations the next.
std::vector<ScenarioLink> draw_links(const FleetParameters& fleet, RandomChoices& random);

}  // namespace crossflow
