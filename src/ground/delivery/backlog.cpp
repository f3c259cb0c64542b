#include "ground/delivery/backlog.hpp"

#include <nlohmann/json.hpp>

#include "base/core/format_units.hpp"
#include "base/core/json_text.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kRowFormat = "{:<12}  {:>9}  {:>9}  {:>9}  {:>11}\n";

void print_metrics(const std::map<std::string, Backlog>& backlogs) {
  const auto print_metric = [&](std::string_view name, std::string_view help, std::uint64_t Backlog::* field) {
    fmt::print("# HELP {0} {1}\n# TYPE {0} gauge\n", name, help);
    for (const auto& [tenant, backlog] : backlogs)
      fmt::print("{}{{tenant={}}} {}\n", name, dump_json(nlohmann::json(tenant)), backlog.*field);
  };
  print_metric("crossflow_delivery_backlog_files", "Releases that are not delivered.", &Backlog::file_count);
  print_metric("crossflow_delivery_backlog_bytes", "Their total size.", &Backlog::size_bytes);
  print_metric("crossflow_delivery_backlog_failed_files", "Those with a failed try.", &Backlog::failed_count);
  print_metric("crossflow_delivery_backlog_age_seconds", "The age of the oldest.", &Backlog::age_s);
}

}  // namespace

void print_backlogs(const std::map<std::string, Backlog>& backlogs, const ReleaseOptions& options) {
  if (options.is_prometheus) return print_metrics(backlogs);
  if (!options.is_json) fmt::print(kRowFormat, "TENANT", "FILES", "SIZE", "FAILED", "OLDEST");
  for (const auto& [tenant, backlog] : backlogs) {
    const nlohmann::ordered_json json{{"tenant", tenant},
                                      {"file_count", backlog.file_count},
                                      {"size_bytes", backlog.size_bytes},
                                      {"failed_count", backlog.failed_count},
                                      {"age_s", backlog.age_s}};
    fmt::print("{}", options.is_json
                         ? dump_json(json) + "\n"
                         : fmt::format(kRowFormat, tenant, backlog.file_count, format_bytes(backlog.size_bytes),
                                       backlog.failed_count, fmt::format("{} s", backlog.age_s)));
  }
}

}  // namespace crossflow
