// `crossflow simulate-faults`.
#pragma once

#include "testbed/random_trials/seed_runner.hpp"

namespace crossflow {

/// Prints each failure with the command that reproduces it, then how often each fault took effect. Returns whether
/// every trial passed.
bool run_fault_trials(const TrialsOptions& options);

}  // namespace crossflow
