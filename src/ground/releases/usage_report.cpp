#include "ground/releases/usage_report.hpp"

#include <cmath>

#include "base/crypto/secure_random.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/queries/time_options.hpp"
#include "ground/releases/entitlements.hpp"
#include "ground/releases/open_log_ends.hpp"
#include "ground/releases/release_selection.hpp"
#include "ground/releases/usage_index.hpp"

namespace crossflow {

Result<UsageReport> read_usage_report(const ReleaseOptions& options, bool checks_log_ends) {
  ASSIGN_OR_RETURN(const auto store, open_selected_store(options));
  ASSIGN_OR_RETURN(const Period period, parse_period(options.start_time, options.end_time));
  const WallTime start_time = period.start_time;
  const WallTime end_time = period.end_time;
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

Result<> report_usage(const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(const UsageReport report, read_usage_report(options));
  if (!report.entitlement_status)
    fmt::print(stderr, "crossflow: note: the entitled bytes are unknown: {}\n",
               report.entitlement_status.error().message);
  RETURN_IF_ERROR(print_usage(encode_usage_response(report), options));
  return report.completeness;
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
  return encode_usage_response(report);
}

}  // namespace crossflow
