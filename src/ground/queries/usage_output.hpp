// Each tenant's delivered and entitled bytes, and its latency, for a period.
#pragma once

#include "ground/queries/release_options.hpp"
#include "ground/queries/usage_totals.hpp"

namespace crossflow {

struct DeliveredUsage {
  std::string tenant;
  usage::Totals totals;
  std::optional<std::uint64_t> entitled_bytes;
};

struct UsageReport {
  std::vector<DeliveredUsage> tenants;  ///< Those with a release or an entitlement in the period.
};

/// Returns the JSON that the API serves.
std::string encode_usage_response(const UsageReport& report);
/// Prints a result of encode_usage_response() as the command `usage` does.
Result<> print_usage(const std::string& response, const ReleaseOptions& options);

}  // namespace crossflow
