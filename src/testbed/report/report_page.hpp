// The report: one HTML page that needs no network.
#pragma once

#include "testbed/report/report_data.hpp"

namespace crossflow {

Result<std::string> render_report_page(const ReportSource& source);
/// Writes the page into the run directory, and returns its path.
Result<std::filesystem::path> write_report_page(const ReportSource& source);

}  // namespace crossflow
