#include "testbed/run_record/summary_json.hpp"

#include <nlohmann/json.hpp>

#include "api/common/statistic_fields.hpp"
#include "base/core/json_text.hpp"
#include "testbed/run_record/fleet_figures.hpp"
#include "testbed/run_record/promise_checker.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxListedViolationsPerPromise = 100;

Json encode_optional(const auto& value) { return value ? Json(*value) : Json(); }

Json encode_promise(Promise promise) {
  return promise == Promise::Drain ? Json("must_drain") : Json(static_cast<int>(promise));
}

void add_verdicts(const RunRecord& record, Json& summary) {
  summary["passed"] = record.has_passed();
  summary["violation_count"] = record.violations.size();
  summary["violations"] = Json::array();
  std::map<Promise, std::size_t> listed_counts;
  for (const auto& [promise, message] : record.violations) {
    if (++listed_counts[promise] > kMaxListedViolationsPerPromise) continue;
    summary["violations"].push_back({{"promise", encode_promise(promise)}, {"message", message}});
  }
  summary["warnings"] = record.description.warnings;
  for (const Promise promise : kAllPromises) {
    const PromiseVerdict verdict = get_verdict(record, promise);
    summary["promises"].push_back({{"promise", encode_promise(promise)},
                                   {"statement", verdict.statement},
                                   {"violation_count", verdict.violation_count},
                                   {"checked_count", verdict.checked_count},
                                   {"checked_unit", verdict.checked_unit}});
  }
}

void add_description(const RunRecord& record, Json& summary) {
  const Scenario& scenario = record.scenario;
  const RunDescription& description = record.description;
  summary["command"] = description.command;
  summary["scenario"] = scenario.name;
  summary["seed"] = scenario.seed;
  summary["scale"] = scenario.scale;
  summary["mtu"] = scenario.mtu;
  summary["backhaul_rate_mbps"] = scenario.backhaul_rate.to_megabits_per_second();
  summary["routing"] = to_string(description.protocol.routing);
  summary["coding"] = to_string(description.protocol.coding);
  const auto encode_milliseconds = [](std::optional<Duration> time) {
    return time ? Json(1000 * to_seconds(*time)) : Json();
  };
  summary["generation_size"] = encode_optional(description.protocol.generation_size);
  summary["path_count"] = encode_optional(description.protocol.path_count);
  summary["round_period_ms"] = encode_milliseconds(description.protocol.round_period);
  summary["poll_interval_ms"] = encode_milliseconds(description.protocol.poll_interval);
  summary["has_payload"] = description.has_payload;
  summary["is_finished"] = description.is_finished;
  summary["duration_s"] = scenario.duration_s;
  summary["end_s"] = description.end_s;
  summary["satellite_count"] = scenario.list_nodes(Role::Satellite).size();
  summary["station_count"] = scenario.list_nodes(Role::Station).size();
  summary["ground_node_count"] = scenario.list_nodes(Role::Ground).size();
  summary["process_count"] = description.process_count;
}

void add_scores(const RunScores& scores, Json& summary) {
  const std::optional<ShareWindow>& window = scores.worst_window;
  summary["goodput_mbps"] = scores.goodput.to_megabits_per_second();
  summary["released_mbps"] = scores.released_rate.to_megabits_per_second();
  summary["bound_mbps"] = scores.bound.to_megabits_per_second();
  summary["efficiency"] = encode_optional(scores.efficiency);
  summary["window_count"] = scores.window_count;
  summary["min_share_ratio"] = window ? Json(window->ratio) : Json();
  summary["min_share_tenant"] = window ? Json(scores.tenants[window->tenant_index]) : Json();
  summary["min_share_start_s"] = window ? Json(window->start_s) : Json();
  for (const LatencyScore& latency : scores.latencies) {
    const std::string prefix(latency.file_class);
    summary[prefix + "_file_count"] = latency.file_count;
    summary[prefix + "_p50_s"] = encode_optional(latency.p50_s);
    summary[prefix + "_p99_s"] = encode_optional(latency.p99_s);
  }
  for (const LatencyScore& latency : scores.receipt_latencies) {
    summary[fmt::format("{}_receipt_p50_s", latency.file_class)] = encode_optional(latency.p50_s);
    summary[fmt::format("{}_receipt_p99_s", latency.file_class)] = encode_optional(latency.p99_s);
  }
  for (const LatencyScore& latency : scores.least_latencies) {
    summary[fmt::format("{}_least_p50_s", latency.file_class)] = encode_optional(latency.p50_s);
    summary[fmt::format("{}_least_p99_s", latency.file_class)] = encode_optional(latency.p99_s);
  }
  summary["last_receipt_s"] = encode_optional(scores.last_receipt_s);
}

void add_figures(const RunRecord& record, Json& summary) {
  const DeliveryTotals totals = sum_deliveries(record.scenario, record.deliveries);
  summary["file_count"] = totals.file_count;
  summary["accepted_count"] = totals.accepted_count;
  summary["released_count"] = totals.released_count;
  summary["acknowledged_count"] = totals.acknowledged_count;
  summary["refusal_count"] = totals.refusal_count;
  summary["file_bytes"] = totals.file_bytes;
  summary["released_bytes"] = totals.released_bytes;
  summary["refused_bytes"] = totals.refused_bytes;
  summary["missed_deadline_count"] = totals.missed_deadline_count;
  const FleetFigures figures = compute_fleet_figures(record.observations.reports);
  summary["non_innovative_fraction"] = encode_optional(figures.non_innovative_fraction);
  summary["mean_hop_count"] = encode_optional(figures.mean_hop_count);
  summary["link_down_fraction"] = encode_optional(figures.link_down_fraction);
  summary["control_fraction"] = encode_optional(figures.control_fraction);
  summary["backhaul_loss_fraction"] = encode_optional(figures.backhaul_loss_fraction);
  summary["real_loss_fraction"] = encode_optional(figures.real_loss_fraction);
  summary["real_late_fraction"] = encode_optional(figures.real_late_fraction);
  summary["real_delay_s"] = encode_optional(figures.real_delay_s);
  summary["max_relay_buffer_bytes"] = figures.max_relay_buffer_bytes;
  summary["max_satellite_rss_bytes"] = encode_optional(figures.max_satellite_rss_bytes);
  summary["cpu_seconds"] = record.description.cpu_seconds.value_or(figures.cpu_seconds);
  for (const auto& [name, figure] : record.description.figures) {
    summary[name] = std::visit([](const auto& value) { return Json(value); }, figure);
  }
}

template <typename Record>
void add_counters(const Record& record, Json& totals) {
  for (const StatisticField<Record>& field : get_statistic_fields(record)) {
    if (field.kind != StatisticKind::Counter) continue;
    const auto add_member = [&](auto member) {
      auto value = to_plain_value(record.*member);
      Json& total = totals[field.name];
      total = total.is_null() ? value : total.get<decltype(value)>() + value;
    };
    std::visit(add_member, field.member);
  }
}

Json sum_counters(std::span<const NodeReport> reports) {
  Json totals;
  for (const Role role : {Role::Satellite, Role::Station, Role::Ground}) totals[to_string(role)] = Json::object();
  for (const NodeReport& report : reports) {
    Json& groups = totals[to_string(report.identity.role)];
    visit_statistic_groups(report, [&](const char* name, const auto& record) { add_counters(record, groups[name]); });
    for (const PortStatistics& port : report.node.ports) add_counters(port.counters, groups["link"]);
  }
  return totals;
}

}  // namespace

std::string encode_run_summary(const RunRecord& record) {
  Json summary;
  summary["format_version"] = kRunSummaryVersion;
  add_description(record, summary);
  add_scores(record.scores, summary);
  if (record.ideal_scores) {
    summary["ideal_efficiency"] = encode_optional(record.ideal_scores->efficiency);
    summary["ideal_min_share_ratio"] = encode_optional(record.ideal_scores->min_share_ratio);
  }
  add_figures(record, summary);
  add_verdicts(record, summary);
  summary["counters"] = sum_counters(record.observations.reports);
  return dump_json(summary, /*indent=*/2) + '\n';
}

}  // namespace crossflow
