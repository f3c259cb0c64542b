// The command `usage`.
#include "base/core/format_units.hpp"
#include "ground/releases/usage_report.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRowFormat = "{:<12}  {:>9}  {:>9}  {:>11}  {:>11}  {:>11}  {:>11}  {:>15}  {:>9}\n";

void print_row(const DeliveredUsage& usage) {
  const usage::Totals& totals = usage.totals;
  const auto format_seconds = [](double seconds) { return fmt::format("{:.2f} s", seconds); };
  const auto format_latency = [&](std::uint64_t percentile) {
    return format_seconds(get_latency_seconds(totals, percentile));
  };
  fmt::print(kRowFormat, usage.tenant, totals.file_count(), format_bytes(totals.size_bytes()), format_latency(50),
             format_latency(99), format_latency(100), format_seconds(get_backlogged_seconds(totals)),
             fmt::format("{:.3f} Mbit/s", get_backlogged_rate_mbps(totals)),
             usage.entitled_bytes ? format_bytes(*usage.entitled_bytes) : "-");
}

}  // namespace

Result<> report_usage(const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(const UsageReport report, read_usage_report(options));
  if (!report.entitlement_status)
    fmt::print(stderr, "crossflow: note: the entitled bytes are unknown: {}\n",
               report.entitlement_status.error().message);
  if (!options.is_json)
    fmt::print(kRowFormat, "TENANT", "FILES", "SIZE", "LATENCY P50", "P99", "MAX", "BACKLOGGED", "BACKLOGGED RATE",
               "ENTITLED");
  for (const DeliveredUsage& usage : report.tenants)
    options.is_json ? fmt::print("{}\n", encode_tenant_usage(usage)) : print_row(usage);
  if (options.tenant && (report.tenants.empty() || report.tenants[0].totals.file_count() == 0))
    fmt::print(stderr, "crossflow: note: tenant {} has no release in this period\n", *options.tenant);
  return report.completeness;
}

}  // namespace crossflow
