#include "testbed/scenario/scenario_writer.hpp"

#include <fmt/format.h>

#include <limits>

#include "base/text/text_file.hpp"

namespace crossflow {
namespace {

double to_milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

std::optional<double> to_mbps(std::optional<Rate> rate) {
  return rate ? std::optional(rate->to_megabits_per_second()) : std::nullopt;
}

std::string format_settings(const Scenario& scenario) {
  std::string text = fmt::format("name = {:?}\n", scenario.name);
  const auto add_key = [&text](std::string_view key, auto value) { text += fmt::format("{} = {}\n", key, value); };
  const auto add_rate = [&](std::string_view key, Rate rate) {
    add_key(key, fmt::format("{:.6f}", rate.to_megabits_per_second()));
  };
  add_key("seed", scenario.seed);
  add_key("duration_s", scenario.duration_s);
  add_key("drain_s", scenario.drain_s);
  add_key("must_drain", scenario.must_drain);
  add_key("mtu", scenario.mtu);
  add_key("spool_bytes", scenario.spool_bytes);
  add_key("relay_buffer_bytes", scenario.relay_buffer_bytes);
  add_key("ground_nodes", scenario.list_nodes(Role::Ground).size());
  add_key("ground_links", scenario.has_ground_links);
  add_key("backhaul_delay_ms", to_milliseconds(scenario.backhaul_delay));
  add_rate("backhaul_rate_mbps", scenario.backhaul_rate);
  add_key("core_slowdown", scenario.core_slowdown);
  if (scenario.spool_speed) {
    add_rate("intake_rate_mbps", scenario.spool_speed->rate);
    add_key("spool_sync_ms", to_milliseconds(scenario.spool_speed->sync_latency));
  }
  if (scenario.store_speed) {
    add_rate("store_rate_mbps", scenario.store_speed->rate);
    add_key("store_sync_ms", to_milliseconds(scenario.store_speed->sync_latency));
  }
  return text;
}

std::string format_nodes(const Scenario& scenario) {
  CsvWriter table{"node", "role", "domain", "region"};
  for (const auto& [name, role, domain, region] : scenario.nodes) table.add_row(name, to_string(role), domain, region);
  return table.get_text();
}

std::string format_backhauls(const Scenario& scenario) {
  const auto format_duration = [](std::optional<Duration> duration) {
    return duration ? std::optional(to_milliseconds(*duration)) : std::nullopt;
  };
  CsvWriter table{"node_a", "node_b", "rate_mbps", "delay_ms", "queue_ms", "loss", "start_s", "end_s"};
  for (const auto& [end_a, end_b, rate, delay, queue_duration, loss, start_s, end_s] : scenario.backhaul_rules)
    table.add_row(end_a, end_b, to_mbps(rate), format_duration(delay), format_duration(queue_duration), loss, start_s,
                  end_s);
  return table.get_text();
}

std::string format_links(const Scenario& scenario) {
  CsvWriter table{"start_s",         "end_s",         "node_a",           "terminal_a",
                  "node_b",          "terminal_b",    "rate_mbps",        "reverse_rate_mbps",
                  "delay_ms",        "loss",          "burst_ms",         "corrupt",
                  "planned_start_s", "planned_end_s", "planned_rate_mbps"};
  for (const ScenarioLink& link : scenario.links) {
    const LinkConditions& conditions = link.conditions;
    const std::string planned_end = link.planned_end_s ? fmt::to_string(*link.planned_end_s) : "";
    table.add_row(link.start_s, link.end_s, scenario.nodes[link.a.node].name, link.a.terminal,
                  scenario.nodes[link.b.node].name, link.b.terminal, to_mbps(conditions.rate),
                  to_mbps(link.reverse_rate), to_milliseconds(conditions.delay), conditions.loss,
                  to_milliseconds(conditions.mean_fade), conditions.corruption, link.planned_start_s,
                  link.is_planned ? planned_end : "none", to_mbps(link.planned_rate));
  }
  return table.get_text();
}

std::string format_tenants(const Scenario& scenario) {
  CsvWriter table{"tenant", "weight", "min_rate_mbps", "domain"};
  for (const auto& [tenant, policy] : scenario.policy) {
    table.add_row(tenant, policy.fleet_terms.weight, to_mbps(policy.fleet_terms.min_rate), "");
    for (const auto& [domain, terms] : policy.domain_terms)
      table.add_row(tenant, terms.weight, to_mbps(terms.min_rate), domain);
  }
  return table.get_text();
}

std::string format_transfers(const Scenario& scenario) {
  CsvWriter table{"start_s", "node", "tenant", "size_bytes", "priority", "duplicate_of", "deadline_s"};
  for (const ScenarioTransfer& transfer : scenario.transfers) {
    table.add_row(transfer.start_s, scenario.nodes[transfer.node].name, transfer.tenant, transfer.size_bytes,
                  to_string(transfer.priority), transfer.duplicate_of, transfer.deadline_s);
  }
  return table.get_text();
}

std::string format_stores(const Scenario& scenario) {
  CsvWriter table{"store", "rate_mbps", "sync_ms"};
  for (const auto& [name, limit] : scenario.stores)
    table.add_row(name, to_mbps(limit.write_rate), to_milliseconds(limit.sync_latency));
  return table.get_text();
}

std::string format_faults(const Scenario& scenario) {
  return format_fault_table(scenario, std::numeric_limits<double>::infinity()).get_text();
}

}  // namespace

CsvWriter format_fault_table(const Scenario& scenario, double end_s) {
  CsvWriter table{"at_s", "node", "action", "duration_s", "rate_mbps", "sync_ms", "receive_rate_mbps"};
  for (const auto& [at_s, node, action, duration_s] : scenario.faults) {
    if (at_s < end_s) table.add_row(at_s, scenario.nodes[node].name, to_string(action), duration_s, "", "", "");
  }
  for (const auto& [at_s, duration_s, is_store, index, limit] : scenario.slow_faults) {
    if (at_s >= end_s) continue;
    table.add_row(at_s, is_store ? scenario.stores[index].name : scenario.nodes[index].name,
                  to_string(FaultAction::Slow), duration_s, to_mbps(limit.write_rate),
                  to_milliseconds(limit.sync_latency), to_mbps(limit.receive_rate));
  }
  return table;
}

Result<> write_scenario(const Scenario& scenario, const std::filesystem::path& directory) {
  CROSSFLOW_CHECK(scenario.scale == 1);
  constexpr std::pair<std::string_view, std::string (*)(const Scenario&)> kFiles[] = {
      {"scenario.toml", format_settings}, {"nodes.csv", format_nodes},         {"links.csv", format_links},
      {"tenants.csv", format_tenants},    {"transfers.csv", format_transfers}, {"faults.csv", format_faults},
      {"stores.csv", format_stores},      {"backhauls.csv", format_backhauls}};
  for (const auto& [name, format_file] : kFiles)
    RETURN_IF_ERROR(write_text_file(directory / name, format_file(scenario)));
  return {};
}

}  // namespace crossflow
