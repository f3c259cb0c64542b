// Random releases with two copies, while stores are added, retired and destroyed, and nodes and the catalog fail.
#pragma once

#include "testbed/fault_trials/fault_trial.hpp"

namespace crossflow {

/// Checks that each file ID has one outcome and one publication, that each acknowledged file has two copies until its
/// tenant takes it, and that the catalog's backup survives. Adds to the violations and counts of `result`. Thread-safe,
/// and depends only on `seed`.
void run_store_trial(std::uint64_t seed, TrialResult& result);

}  // namespace crossflow
