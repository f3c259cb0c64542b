// What kept files from the ground, other than the rate of the links.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "testbed/report/record_tables.hpp"

namespace crossflow {

/// Returns one row for each node and cause: "full_spool", "rejected_file", "satellite_down", "ground_down", or a
/// `wait_cause` of resources.csv. `end_s` ends the wait of a file that was never accepted or released.
Result<nlohmann::json> read_delay_causes(const std::filesystem::path& directory, double end_s);

}  // namespace crossflow
