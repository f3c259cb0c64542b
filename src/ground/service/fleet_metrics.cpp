#include "ground/service/fleet_metrics.hpp"

#include "daemon/process/metric_collector.hpp"
#include "fleet/operations/fleet_table.hpp"

namespace crossflow {
namespace {

using enum StatisticKind;
using telemetry::Summary;

constexpr const char* kReportedDescription = "The node's metric of this name, from its latest telemetry.";

/// Adds samples that have the same labels.
struct SampleWriter {
  MetricCollector& collector;
  MetricLabels labels;

  void add_sample(std::string_view name, StatisticKind kind, auto value,
                  const char* description = kReportedDescription) const {
    collector.add_sample(name, kind, description, labels, static_cast<double>(value));
  }
  [[nodiscard]] SampleWriter add_label(std::string name, std::string value) const {
    SampleWriter writer = *this;
    writer.labels.push_back({std::move(name), std::move(value)});
    return writer;
  }
};

void add_link_samples(const SampleWriter& writer, const Summary::Link& link) {
  writer.add_sample("link_is_up", Gauge, link.has_peer_id());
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
    tenant_writer.add_sample("spool_tenant_bytes", Gauge, tenant.spool_bytes());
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
  writer.add_label("role", std::string(to_string(role)))
      .add_label("version", summary.version())
      .add_sample("info", Gauge, 1);
  writer.add_sample("telemetry_age_seconds", Gauge, to_seconds(now - node.summary_time),
                    "Age of the node's latest telemetry.");
  writer.add_sample("telemetry_is_stale", Gauge, is_stale, "1 if the node's telemetry is overdue.");
  if (role == Role::Ground) {
    writer.add_sample("receiver_is_store_down", Gauge, summary.is_store_down());
  } else {
    // A node without a path cannot report that, so silence stands for it.
    writer.add_sample("node_has_path", Gauge, summary.has_hop_distance() && !is_stale);
  }
  writer.add_sample("fleet_policy_version", Gauge, summary.policy_version());
  writer.add_sample("fleet_plan_version", Gauge, summary.plan_version());
  writer.add_sample("fleet_revocations", Gauge, summary.revocations());
  writer.add_sample("loop_timed_steps", Counter, summary.timed_steps());
  writer.add_sample("loop_late_steps", Counter, summary.late_steps());
  std::map<std::string, int> fault_counts;
  for (const Summary::Fault& fault : summary.faults()) ++fault_counts[fault.component()];
  for (const auto& [component, count] : fault_counts)
    writer.add_label("component", component).add_sample("component_faults", Gauge, count);
  for (int port = 0; port < summary.links_size(); ++port)
    add_link_samples(writer.add_label("port", std::to_string(port)), summary.links(port));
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

}  // namespace crossflow
