// Reduces a run record to the data of the report page. Its size does not grow with the length of the run.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/core/error.hpp"

namespace crossflow {

struct ReportSource {
  std::filesystem::path run_directory;
  std::optional<std::filesystem::path> other_directory;  ///< The run to compare with.
  bool is_running = false;                               ///< Makes the page refresh itself.
  std::string abort_reason;                              ///< The error that has ended a live run.
};

/// Returns JSON in which no '<' occurs, so that a page can embed it in a script element.
Result<std::string> read_report_data(const ReportSource& source);

}  // namespace crossflow
