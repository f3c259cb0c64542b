// The contents of summary.json.
#pragma once

#include "testbed/run_record/run_record.hpp"

namespace crossflow {

constexpr int kRunSummaryVersion = 1;

std::string encode_run_summary(const RunRecord& record);

}  // namespace crossflow
