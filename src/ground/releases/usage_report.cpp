#include "ground/releases/usage_report.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/core/json_text.hpp"
#include "base/core/timestamp.hpp"
#include "base/crypto/secure_random.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/releases/entitlements.hpp"
#include "ground/releases/open_log_ends.hpp"
#include "ground/releases/release_selection.hpp"
#include "ground/releases/time_options.hpp"
#include "ground/releases/usage_index.hpp"

namespace crossflow {

Result<UsageReport> read_usage_report(const ReleaseOptions& options, bool checks_log_ends) {
  ASSIGN_OR_RETURN(const auto store, open_selected_store(options));
  ASSIGN_OR_RETURN(const auto start_option, parse_time_option("--since", options.start_time));
  ASSIGN_OR_RETURN(const auto end_option, parse_time_option("--until", options.end_time));
  const WallTime start_time = start_option.value_or(WallTime());
  const WallTime end_time = end_option.value_or(WallTime::max());
  if (end_time < start_time)
    return make_error(ErrorCode::InvalidArgument, "the period ends at {}, before its start at {}",
                      format_timestamp(end_time), format_timestamp(start_time));
  // A tenant has no access to the index or the entitlements.
  const DeliveryStoreSettings settings{.seed = draw_secure_seed(), .is_read_only = !options.min_usage_update_count};
  const auto records = open_store_backend(options.stores[0], settings).value_or(nullptr);
  ASSIGN_OR_RETURN(const auto reader, open_store_backend(options.stores[0], {.is_read_only = true}));
  const Result<TenantBytes> entitlements = read_entitlements(*reader, start_time, end_time);
  UsageReport report{.entitlement_status = entitlements.map([](const TenantBytes&) {})};

  ASSIGN_OR_RETURN(const auto names, options.tenant ? std::vector{*options.tenant} : store->list_tenants());
  std::map<std::string, std::optional<std::uint64_t>> entitled_bytes;
  for (const std::string& name : names) entitled_bytes[name];
  for (const auto& [name, bytes] : entitlements.value_or(TenantBytes())) {
    if (name == options.tenant.value_or(name)) entitled_bytes[name] = std::llround(bytes);
  }
  for (const auto& [name, bytes] : entitled_bytes) report.tenants.push_back({.tenant = name, .entitled_bytes = bytes});

  const Result<> log_ends = checks_log_ends ? check_open_log_ends(options, start_time, end_time) : Result<>();
  BatchResults completeness(report.tenants.size());
  const auto read_tenant = [&](std::size_t index) -> Result<> {
    ReleaseOptions tenant_options = options;
    tenant_options.tenant = report.tenants[index].tenant;
    ASSIGN_OR_RETURN(report.tenants[index].totals,
                     read_usage(tenant_options, records.get(), start_time, end_time, completeness[index]));
    return {};
  };
  RETURN_IF_ERROR(run_in_parallel(report.tenants.size(), read_tenant).get_first_failure());
  report.completeness = completeness.get_first_failure().and_then([&] { return log_ends; });
  std::erase_if(report.tenants,
                [](const DeliveredUsage& usage) { return usage.totals.file_count() == 0 && !usage.entitled_bytes; });
  return report;
}

std::string encode_tenant_usage(const DeliveredUsage& usage) {
  using Json = nlohmann::ordered_json;
  return dump_json(Json{{"tenant", usage.tenant},
                        {"file_count", usage.totals.file_count()},
                        {"size_bytes", usage.totals.size_bytes()},
                        {"entitled_bytes", usage.entitled_bytes ? Json(*usage.entitled_bytes) : Json()},
                        {"latency_p50_s", get_latency_seconds(usage.totals, 50)},
                        {"latency_p99_s", get_latency_seconds(usage.totals, 99)},
                        {"latency_max_s", get_latency_seconds(usage.totals, 100)},
                        {"backlogged_s", get_backlogged_seconds(usage.totals)},
                        {"backlogged_rate_mbps", get_backlogged_rate_mbps(usage.totals)}});
}

Result<std::string> query_usage_json(const std::vector<std::string>& stores,
                                     const std::optional<std::string>& start_time,
                                     const std::optional<std::string>& end_time) {
  RETURN_IF_ERROR(parse_time_option("since", start_time));
  RETURN_IF_ERROR(parse_time_option("until", end_time));
  const ReleaseOptions options{.stores = stores,
                               .prints_losses = false,
                               .start_time = start_time,
                               .end_time = end_time,
                               .min_usage_update_count = std::nullopt};
  ASSIGN_OR_RETURN(const UsageReport report, read_usage_report(options));
  RETURN_IF_ERROR(report.entitlement_status);
  RETURN_IF_ERROR(report.completeness);
  std::vector<std::string> tenants;
  std::ranges::transform(report.tenants, std::back_inserter(tenants), encode_tenant_usage);
  return fmt::format("{{\"tenants\":[{}]}}\n", fmt::join(tenants, ","));
}

}  // namespace crossflow
