// Reduces a run record to the data of the report page. Its size does not grow with the length of the run.
#pragma once

#include <filesystem>
#include <string>

#include "base/error.hpp"

namespace crossflow {

/// Returns JSON in which no '<' occurs, so that a page can embed it in a script element.
Result<std::string> read_report_data(const std::filesystem::path& run_directory);

}  // namespace crossflow
