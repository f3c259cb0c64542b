// Random commands through two ground nodes, while nodes and the store fail and clocks step.
#pragma once

#include "testbed/fault_trials/fault_trial.hpp"

namespace crossflow {

/// Checks that each confirmed command takes effect once, in order, and never after its withdrawal. Adds to the
/// violations and counts of `result`. Thread-safe, and depends only on `seed`.
void run_command_trial(std::uint64_t seed, TrialResult& result);

}  // namespace crossflow
