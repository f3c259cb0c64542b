// The random part of a trial that concerns the operator.
#pragma once

#include "testbed/fault_trials/mistake.hpp"

namespace crossflow {

/// Also sets `setup.store_count`. Uses its own random stream, so it does not change the seed's faults. The result has
/// at most one mistake with a spool and one with a store's records, which keeps their evidence well defined.
std::vector<MistakeSetup> draw_mistakes(const Scenario& scenario, SimulationSetup& setup);

}  // namespace crossflow
