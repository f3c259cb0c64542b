// The random part of a trial that concerns the operator.
#pragma once

#include "testbed/fault_trials/operator_error.hpp"

namespace crossflow {

/// Also sets `setup.store_count`. Uses its own random stream, so it does not change the seed's faults. The result has
/// at most one operator error with a spool and one with a store's records, which keeps their evidence well defined.
std::vector<OperatorErrorSetup> draw_operator_errors(const Scenario& scenario, SimulationSetup& setup);

}  // namespace crossflow
