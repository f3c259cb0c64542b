// The report's data about files: goodput, share, backlog and latency, for the fleet and for each tenant.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "testbed/report/record_tables.hpp"

namespace crossflow {

struct RunExtent {
  double scale = 1;
  double duration_s = 0;  ///< The scenario submits no file after this time.
  double scored_s = 0;
  double end_s = 0;
};

/// Returns an object with the keys `fleet`, `tenants` and `user_files`. The fleet has the same keys as a tenant.
Result<nlohmann::json> read_tenant_data(const std::filesystem::path& directory, const RunExtent& extent,
                                        const TimeBuckets& buckets);

}  // namespace crossflow
