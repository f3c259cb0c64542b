// Each tenant's delivered and entitled bytes, and its latency, for a period.
#pragma once

#include "ground/releases/release_commands.hpp"
#include "ground/releases/usage_totals.hpp"

namespace crossflow {

struct DeliveredUsage {
  std::string tenant;
  usage::Totals totals;
  std::optional<std::uint64_t> entitled_bytes;
};

struct UsageReport {
  std::vector<DeliveredUsage> tenants;  ///< Those with a release or an entitlement in the period.
  Result<> entitlement_status;          ///< Fails if the caller cannot read the entitlements.
  Result<> completeness;                ///< As ReleaseFeed::check_completeness().
};

/// A caller that only updates the index needs no `checks_log_ends`.
Result<UsageReport> read_usage_report(const ReleaseOptions& options, bool checks_log_ends = true);
/// Returns a JSON object.
std::string encode_tenant_usage(const DeliveredUsage& usage);
/// Returns the response of /v1/fleet/usage, and fails unless it is complete. Writes nothing to the stores.
Result<std::string> query_usage_json(const std::vector<std::string>& stores,
                                     const std::optional<std::string>& start_time,
                                     const std::optional<std::string>& end_time);

}  // namespace crossflow
