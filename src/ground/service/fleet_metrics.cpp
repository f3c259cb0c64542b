#include "ground/service/fleet_metrics.hpp"

#include "daemon/process/metric_collector.hpp"
#include "fleet/operations/fleet_table.hpp"
#include "fleet/operations/record_store.hpp"
#include "ground/queries/usage_query.hpp"

namespace crossflow {
namespace {

using enum StatisticKind;
using telemetry::Summary;

/// The catalog has totals for whole hours, so the latency covers this time and the start of that hour.
constexpr Duration kMinLatencyPeriod = 15min;

/// Returns the description of a node's own metric.
const char* get_description(std::string_view name) {
  static const auto kDescriptions = [] {
    std::map<std::string, const char*, std::less<>> descriptions;
    const auto add_record = [&](const char* prefix, const auto& record) {
      for (const auto& field : get_statistic_fields(record))
        descriptions.emplace(fmt::format("{}_{}", prefix, field.name), field.description);
    };
    for (const Role role : {Role::Satellite, Role::Ground}) {
      const NodeReport report{.identity = {.role = role}};
      visit_statistic_groups(report, add_record);
    }
    const PortStatistics port;
    visit_port_groups(port, std::bind_front(add_record, "link"));
    add_record("flow", FlowStatistics());
    return descriptions;
  }();
  const auto entry = kDescriptions.find(name);
  CROSSFLOW_CHECK(entry != kDescriptions.end());
  return entry->second;
}

/// Adds samples that have the same labels.
struct SampleWriter {
  MetricCollector& collector;
  MetricLabels labels;

  void add_sample(std::string_view name, StatisticKind kind, auto value, const char* description = nullptr) const {
    collector.add_sample(name, kind, description != nullptr ? description : get_description(name), labels,
                         static_cast<double>(value));
  }
  [[nodiscard]] SampleWriter add_label(std::string_view name, std::string_view value) const {
    SampleWriter writer = *this;
    writer.labels.add_label(name, value);
    return writer;
  }
};

void add_link_samples(const SampleWriter& writer, const Summary::Link& link) {
  writer.add_sample("link_is_up", Gauge, link.has_peer_id(), "1 if the port has a session.");
  writer.add_sample("link_capacity_bytes_per_second", Gauge, link.capacity());
  writer.add_sample("link_sent_packets", Counter, link.sent_packets());
  writer.add_sample("link_lost_packets", Counter, link.lost_packets());
  writer.add_sample("link_handshakes_failed", Counter, link.handshakes_failed());
  writer.add_sample("link_mtu_mismatches", Counter, link.mtu_mismatches());
}

void add_satellite_samples(const SampleWriter& writer, const Summary& summary) {
  writer.add_sample("spool_capacity_bytes", Gauge, summary.spool_capacity_bytes());
  writer.add_sample("spool_used_bytes", Gauge, summary.spool_used_bytes());
  if (summary.has_seconds_until_full()) {
    writer.add_sample("spool_seconds_until_full", Gauge, summary.seconds_until_full(),
                      "Time until the spool refuses a tenant's file, at the growth of the last minute.");
  }
  writer.add_sample("sender_open_transfers", Gauge, summary.open_transfers());
  writer.add_sample("sender_undeliverable_transfers", Gauge, summary.undeliverable_transfers());
  writer.add_sample("sender_failed_files", Counter, summary.failed_files());
  writer.add_sample("sender_conflicting_files", Counter, summary.conflicting_files());
  writer.add_sample("intake_refused_files", Counter, summary.refused_files());
  writer.add_sample("intake_watch_rejected_entries", Counter, summary.watch_rejected_entries());
  writer.add_sample("intake_watch_blocked_entries", Gauge, summary.watch_blocked_entries());
  for (const Summary::Tenant& tenant : summary.tenants()) {
    const SampleWriter tenant_writer = writer.add_label("tenant", tenant.name());
    tenant_writer.add_sample("spool_tenant_bytes", Gauge, tenant.spool_bytes(), "Spool space that the tenant uses.");
    tenant_writer.add_sample("flow_unsent_bytes", Gauge, tenant.unsent_bytes());
    tenant_writer.add_sample("flow_share_bytes_per_second", Gauge, tenant.share());
    tenant_writer.add_sample("flow_tenant_share_bytes_per_second", Gauge, tenant.tenant_share());
    tenant_writer.add_sample("flow_sent_bytes", Counter, tenant.sent_bytes());
  }
}

void add_node_samples(const SampleWriter& writer, const NodeTelemetry& node, TimePoint now) {
  const Summary& summary = *node.summary;
  const auto role = static_cast<Role>(summary.role());
  const bool is_stale = now > node.stale_time;
  writer.add_label("role", to_string(role))
      .add_label("version", summary.version())
      .add_sample("info", Gauge, 1, "The node's role and release.");
  writer.add_sample("telemetry_age_seconds", Gauge, to_seconds(now - node.summary_time),
                    "Age of the node's latest telemetry.");
  writer.add_sample("telemetry_is_stale", Gauge, is_stale, "1 if the node's telemetry is overdue.");
  if (role == Role::Ground) {
    writer.add_sample("receiver_is_store_down", Gauge, summary.is_store_down());
  } else {
    // A node without a path cannot report that, so silence stands for it.
    writer.add_sample("node_has_path", Gauge, summary.has_hop_distance() && !is_stale,
                      "1 if a path to a ground node exists.");
  }
  writer.add_sample("fleet_policy_version", Gauge, summary.policy_version());
  writer.add_sample("fleet_plan_version", Gauge, summary.plan_version());
  writer.add_sample("fleet_revocations", Gauge, summary.revocations());
  writer.add_sample("loop_timed_steps", Counter, summary.timed_steps());
  writer.add_sample("loop_late_steps", Counter, summary.late_steps());
  std::map<std::string, int> fault_counts;
  for (const Summary::Fault& fault : summary.faults()) ++fault_counts[fault.component()];
  for (const auto& [component, count] : fault_counts)
    writer.add_label("component", component)
        .add_sample("component_faults", Gauge, count, "Active faults of the component.");
  for (int port = 0; port < summary.links_size(); ++port)
    add_link_samples(writer.add_label("port", std::to_string(port)), summary.links(port));
  if (summary.has_downlink_bytes()) {
    writer.add_sample("station_received_bytes", Counter, summary.downlink_bytes(),
                      "UDP payload bytes that the station has received from satellites.");
  }
  if (role == Role::Satellite) add_satellite_samples(writer, summary);
}

}  // namespace

std::string format_fleet_metrics(const FleetSnapshot& snapshot) {
  MetricCollector collector;
  for (const NodeTelemetry& node : snapshot.nodes)
    add_node_samples({collector, {{"instance", node.name}}}, node, snapshot.time);
  for (const auto& [tenant, counters] : snapshot.tenant_counters) {
    const SampleWriter writer{collector, {{"tenant", tenant}}};
    writer.add_sample("tenant_entitled_bytes", Counter, counters.entitled_bytes, "The integral of the tenant's share.");
    writer.add_sample("tenant_sent_bytes", Counter, counters.sent_bytes,
                      "What all satellites have sent for the tenant.");
  }
  return collector.format_text();
}

Result<std::string> format_tenant_metrics(const CatalogReader& catalog, WallTime now) {
  MetricCollector collector;
  // The first query has the order of the primary key, so it needs no sort.
  ASSIGN_OR_RETURN(
      const auto rows,
      catalog.read_rows(
          {"SELECT tenant, COUNT(*), SUM(size), MIN(accept_time), COUNT(*) FILTER (WHERE state = 'missing')"
           " FROM acceptances WHERE end_time = 0 GROUP BY tenant UNION ALL SELECT tenant, 0, 0, $1, 0"
           " FROM tenants WHERE tenant <> $2 AND NOT EXISTS (SELECT 1 FROM acceptances"
           " WHERE acceptances.tenant = tenants.tenant AND end_time = 0) ORDER BY 1",
           {to_unix_microseconds(now), get_event_key("").tenant}}));
  for (const SqlRow& row : rows) {
    const SampleWriter writer{collector, {{"tenant", row[0].get_text()}}};
    writer.add_sample("tenant_open_files", Gauge, row[1].get_integer(), "Accepted files that have no outcome.");
    writer.add_sample("tenant_open_bytes", Gauge, row[2].get_integer(), "The size of the tenant's open files.");
    writer.add_sample("tenant_oldest_unsent_age_seconds", Gauge,
                      std::max(0.0, to_seconds(now - parse_stored_time(row[3].get_integer()))),
                      "Time since the acceptance of the tenant's oldest open file, also on a silent satellite.");
    writer.add_sample("tenant_missing_files", Gauge, row[4].get_integer(),
                      "Open files that their satellite's spool no longer has.");
  }
  const Period period{.start_time = std::chrono::floor<std::chrono::hours>(now - kMinLatencyPeriod)};
  ASSIGN_OR_RETURN(const UsageReport report,
                   query_usage(catalog, std::nullopt, period, /*includes_entitlements=*/false));
  for (const DeliveredUsage& usage : report.tenants) {
    for (const int percentile : {50, 99, 100}) {
      SampleWriter{collector, {{"tenant", usage.tenant}, {"percentile", std::to_string(percentile)}}}.add_sample(
          "tenant_delivery_latency_seconds", Gauge, get_latency_seconds(usage.totals, percentile),
          "Time from acceptance to release, of the files released in the last 15 to 75 minutes.");
    }
  }
  return collector.format_text();
}

}  // namespace crossflow
