// The report: one HTML page that needs no network.
#pragma once

#include <filesystem>
#include <string>

#include "base/error.hpp"

namespace crossflow {

Result<std::string> render_report_page(const std::filesystem::path& run_directory);
/// Writes the page into `run_directory`, and returns its path.
Result<std::filesystem::path> write_report_page(const std::filesystem::path& run_directory);

}  // namespace crossflow
