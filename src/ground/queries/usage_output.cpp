#include "ground/queries/usage_output.hpp"

#include <nlohmann/json.hpp>

#include "base/core/format_units.hpp"
#include "base/core/json_text.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kRowFormat = "{:<12}  {:>9}  {:>9}  {:>11}  {:>11}  {:>11}  {:>11}  {:>15}  {:>9}  {:>7}\n";

std::string format_row(const Json& usage) {
  const auto format_seconds = [&](const char* name) { return fmt::format("{:.2f} s", usage.at(name).get<double>()); };
  const auto format_size = [&](const char* name) {
    return usage.at(name).is_null() ? "-" : format_bytes(usage.at(name).get<std::uint64_t>());
  };
  return fmt::format(kRowFormat, usage.at("tenant").get<std::string>(), usage.at("file_count").get<std::uint64_t>(),
                     format_size("size_bytes"), format_seconds("latency_p50_s"), format_seconds("latency_p99_s"),
                     format_seconds("latency_max_s"), format_seconds("backlogged_s"),
                     fmt::format("{:.3f} Mbit/s", usage.at("backlogged_rate_mbps").get<double>()),
                     format_size("entitled_bytes"), usage.at("late_file_count").get<std::uint64_t>());
}

}  // namespace

std::string encode_usage_response(const UsageReport& report) {
  Json tenants = Json::array();
  for (const DeliveredUsage& usage : report.tenants) {
    tenants.push_back(Json{{"tenant", usage.tenant},
                           {"file_count", usage.totals.file_count()},
                           {"size_bytes", usage.totals.size_bytes()},
                           {"entitled_bytes", usage.entitled_bytes ? Json(*usage.entitled_bytes) : Json()},
                           {"latency_p50_s", get_latency_seconds(usage.totals, 50)},
                           {"latency_p99_s", get_latency_seconds(usage.totals, 99)},
                           {"latency_max_s", get_latency_seconds(usage.totals, 100)},
                           {"backlogged_s", get_backlogged_seconds(usage.totals)},
                           {"backlogged_rate_mbps", get_backlogged_rate_mbps(usage.totals)},
                           {"late_file_count", usage.totals.late_file_count()}});
  }
  return dump_json(Json{{"tenants", tenants}}) + "\n";
}

Result<> print_usage(const std::string& response, const ReleaseOptions& options) try {
  const Json tenants = Json::parse(response).at("tenants");
  if (!options.is_json)
    fmt::print(kRowFormat, "TENANT", "FILES", "SIZE", "LATENCY P50", "P99", "MAX", "BACKLOGGED", "BACKLOGGED RATE",
               "ENTITLED", "LATE");
  for (const Json& usage : tenants) fmt::print("{}", options.is_json ? dump_json(usage) + "\n" : format_row(usage));
  if (options.tenant && (tenants.empty() || tenants[0].at("file_count") == 0))
    fmt::print(stderr, "crossflow: note: tenant {} has no release in this period\n", *options.tenant);
  return {};
} catch (const Json::exception& exception) {
  return make_error(ErrorCode::Corrupt, "invalid usage report: {}", exception.what());
}

}  // namespace crossflow
