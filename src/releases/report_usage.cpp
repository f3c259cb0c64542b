#include <cmath>
#include <nlohmann/json.hpp>

#include "base/format_units.hpp"
#include "base/json_text.hpp"
#include "crypto/secure_random.hpp"
#include "releases/entitlements.hpp"
#include "releases/release_selection.hpp"
#include "releases/usage_index.hpp"
#include "storage/store_backends/open_store.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRowFormat = "{:<12}  {:>9}  {:>9}  {:>11}  {:>11}  {:>11}  {:>11}  {:>15}  {:>9}\n";

void print_usage(const std::string& tenant, const usage::Totals& totals, std::optional<std::uint64_t> entitled_bytes,
                 bool is_json) {
  const std::uint64_t file_count = totals.file_count();
  const std::uint64_t byte_count = totals.size_bytes();
  const auto get_latency = std::bind_front(get_latency_seconds, std::cref(totals));
  const double backlogged_seconds = get_backlogged_seconds(totals);
  const double rate_mbps = backlogged_seconds > 0 ? 8e-6 * static_cast<double>(byte_count) / backlogged_seconds : 0;
  if (is_json) {
    using Json = nlohmann::ordered_json;
    return fmt::print("{}\n", dump_json(Json{{"tenant", tenant},
                                             {"file_count", file_count},
                                             {"size_bytes", byte_count},
                                             {"entitled_bytes", entitled_bytes ? Json(*entitled_bytes) : Json()},
                                             {"latency_p50_s", get_latency(50)},
                                             {"latency_p99_s", get_latency(99)},
                                             {"latency_max_s", get_latency(100)},
                                             {"backlogged_s", backlogged_seconds},
                                             {"backlogged_rate_mbps", rate_mbps}}));
  }
  const auto format_seconds = [](double seconds) { return fmt::format("{:.2f} s", seconds); };
  fmt::print(kRowFormat, tenant, file_count, format_bytes(byte_count), format_seconds(get_latency(50)),
             format_seconds(get_latency(99)), format_seconds(get_latency(100)), format_seconds(backlogged_seconds),
             fmt::format("{:.3f} Mbit/s", rate_mbps), entitled_bytes ? format_bytes(*entitled_bytes) : "-");
}

}  // namespace

Result<> report_usage(const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(const auto store, open_selected_store(options));
  ASSIGN_OR_RETURN(const auto start_option, parse_time_option("--since", options.start_time));
  ASSIGN_OR_RETURN(const auto end_option, parse_time_option("--until", options.end_time));
  const WallTime start_time = start_option.value_or(WallTime());
  const WallTime end_time = end_option.value_or(WallTime::max());
  // A tenant has no access to the index or the entitlements.
  const auto records = open_store_backend(options.stores[0], {.seed = draw_secure_seed()}).value_or(nullptr);
  ASSIGN_OR_RETURN(const auto reader, open_store_backend(options.stores[0], {.is_read_only = true}));
  const Result<TenantBytes> entitlements = read_entitlements(*reader, start_time, end_time);
  if (!entitlements)
    fmt::print(stderr, "crossflow: note: the entitled bytes are unknown: {}\n", entitlements.error().message);

  ASSIGN_OR_RETURN(const auto names, options.tenant ? std::vector{*options.tenant} : store->list_tenants());
  std::map<std::string, std::optional<std::uint64_t>> tenants;
  for (const std::string& name : names) tenants[name];
  for (const auto& [name, bytes] : entitlements.value_or(TenantBytes())) {
    if (name == options.tenant.value_or(name)) tenants[name] = std::llround(bytes);
  }
  if (!options.is_json)
    fmt::print(kRowFormat, "TENANT", "FILES", "SIZE", "LATENCY P50", "P99", "MAX", "BACKLOGGED", "BACKLOGGED RATE",
               "ENTITLED");
  Result<> completeness;
  for (ReleaseOptions tenant_options = options; const auto& [tenant, entitled_bytes] : tenants) {
    tenant_options.tenant = tenant;
    ASSIGN_OR_RETURN(const auto totals, read_usage(tenant_options, records.get(), start_time, end_time, completeness));
    if (totals.file_count() > 0 || entitled_bytes) print_usage(tenant, totals, entitled_bytes, options.is_json);
    if (totals.file_count() == 0 && options.tenant)
      fmt::print(stderr, "crossflow: note: tenant {} has no release in this period\n", tenant);
  }
  return completeness;
}

}  // namespace crossflow
