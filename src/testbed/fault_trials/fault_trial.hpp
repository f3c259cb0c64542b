// One randomized fault simulation (docs/testbed.md).
#pragma once

#include "testbed/simulator/fault_injector.hpp"

namespace crossflow {

struct TrialResult {
  std::vector<Violation> violations;
  FaultCounts counts;  ///< The faults that took effect, and the recovery paths that ran.
  FaultCounts
      operator_error_counts;  ///< Likewise for the operator errors, and the faults that nodes reported for them.
  double recovery_s = 0;      ///< From the end of the fault period to the last final answer.
  std::string log;            ///< The setup, each file's history and each node's final state.
};

/// Thread-safe. The result depends only on the arguments.
TrialResult run_fault_trial(std::uint64_t seed);

/// Returns the line that reports a failure of `seed`, with the command that reproduces it.
std::string format_reproduction(std::uint64_t seed);

}  // namespace crossflow
