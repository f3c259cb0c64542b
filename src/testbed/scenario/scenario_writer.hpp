// Writes a generated scenario as a directory (docs/testbed.md).
#pragma once

#include "base/text/csv_writer.hpp"
#include "testbed/scenario/scenario.hpp"

namespace crossflow {

/// `scenario` must have a scale of 1, and `directory` must exist. read_scenario() returns an equal scenario if no
/// number has more than six decimal places.
Result<> write_scenario(const Scenario& scenario, const std::filesystem::path& directory);

/// Returns the rows of faults.csv for the faults that start before `end_s`.
CsvWriter format_fault_table(const Scenario& scenario, double end_s);

}  // namespace crossflow
