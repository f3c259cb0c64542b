// Random node settings and a random mix of faults for a scenario.
#pragma once

#include "testbed/fault_trials/link_faults.hpp"

namespace crossflow {

struct RandomSetup {
  SimulationSetup setup;
  std::vector<LinkFault> link_faults;  ///< Already applied to `setup`.
};

/// Depends only on the scenario and its seed. Every fault ends by `duration_s`. Adds the full-disk faults to
/// `scenario`, because the promise checker accepts them as the cause of a refusal.
RandomSetup make_random_setup(Scenario& scenario);

/// Returns the settings, links, files and faults, one a line.
std::string format_random_setup(const Scenario& scenario, const RandomSetup& random_setup);

}  // namespace crossflow
