// Says where the time of a run went: its limit, its phases, what the hosts did, and which files were last.
#pragma once

#include "testbed/run_record/run_record.hpp"

namespace crossflow {

inline constexpr std::string_view kTimeTableFileName = "time_table.md";

/// Returns Markdown tables.
std::string format_time_table(const RunRecord& record);

}  // namespace crossflow
