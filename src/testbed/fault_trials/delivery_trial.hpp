// The part of a fault trial that follows files from their release through the log to their tenant.
#pragma once

#include "testbed/fault_trials/fault_trial.hpp"

namespace crossflow {

/// Runs the stores of two ground nodes, a log reader and a delivery process on one simulated disk and catalog. Adds to
/// `result`.
/// With `pause_probability` for each operation of the delivery, a second process runs in the meantime.
void run_delivery_trial(std::uint64_t seed, TrialResult& result, double pause_probability = 0);

}  // namespace crossflow
