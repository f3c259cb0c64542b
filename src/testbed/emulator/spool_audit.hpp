// Checks on disk that a killed satellite still has every file that it has not reported as acknowledged.
#pragma once

#include <set>

#include "satellite/spool/spool.hpp"
#include "testbed/run_record/run_observations.hpp"

namespace crossflow {

/// The satellite of `state_directory` must be dead.
Result<std::unique_ptr<Spool>> open_spool(const Scenario& scenario, const std::string& state_directory);

/// Compares the spool in `state_directory` with the generated contents of `rows`. Returns an outcome at `time_s` for
/// each file that is missing or differs, and for each that the spool records as acknowledged.
std::vector<ObservedOutcome> audit_spool(const Scenario& scenario, const std::string& state_directory,
                                         const std::set<RowIndex>& rows, double time_s);

}  // namespace crossflow
