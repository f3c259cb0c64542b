// Each tenant's delivered and entitled bytes, and its latency, for a period.
#pragma once

#include "ground/queries/usage_output.hpp"
#include "ground/releases/release_commands.hpp"

namespace crossflow {

/// A caller that only updates the index needs no `checks_log_ends`.
Result<UsageReport> read_usage_report(const ReleaseOptions& options, bool checks_log_ends = true);
/// Returns the response of /v1/fleet/usage, and fails unless it is complete. Writes nothing to the stores.
Result<std::string> query_usage_json(const std::vector<std::string>& stores,
                                     const std::optional<std::string>& start_time,
                                     const std::optional<std::string>& end_time);

}  // namespace crossflow
