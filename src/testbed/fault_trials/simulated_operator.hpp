// An operator who makes mistakes, watches the nodes' faults, and recovers as the manual says.
#pragma once

#include "testbed/fault_trials/mistake.hpp"

namespace crossflow {

/// Runs `simulation` until every mistake is resolved and every client has its answer. An alarm that no mistake explains
/// is a violation, and so is a detectable mistake without an alarm. After the last recovery, every acknowledged file is
/// submitted again, which must release exactly those that the store has lost.
OperatorRecord run_with_operator(const Scenario& scenario, Simulation& simulation,
                                 std::span<const MistakeSetup> setups);

}  // namespace crossflow
