// An operator who makes operator errors, watches the nodes' faults, and recovers as the manual says.
#pragma once

#include "testbed/fault_trials/operator_error.hpp"

namespace crossflow {

/// Runs `simulation` until every operator error is resolved and every client has its answer. An alarm that no operator
/// error explains is a violation, and so is a detectable operator error without an alarm. After the last recovery,
/// every acknowledged file is submitted again, which must release exactly those that the store has lost.
OperatorRecord run_with_operator(const Scenario& scenario, Simulation& simulation,
                                 std::span<const OperatorErrorSetup> setups);

}  // namespace crossflow
