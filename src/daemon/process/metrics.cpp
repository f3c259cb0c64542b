#include "daemon/process/metrics.hpp"

#include "daemon/process/metric_collector.hpp"

namespace crossflow {

std::string format_metrics(const NodeReport& report) {
  using enum StatisticKind;
  const NodeStatistics& node = report.node;
  MetricCollector collector;
  collector.add_sample("info", Gauge, "The node's identity and release.",
                       {{"node", report.identity.name},
                        {"role", std::string(to_string(report.identity.role))},
                        {"version", CROSSFLOW_VERSION}},
                       1);
  if (report.identity.role != Role::Ground) {
    collector.add_sample("node_has_path", Gauge, "1 if a path to a ground node exists.", {}, node.hop_distance ? 1 : 0);
  }
  if (node.hop_distance)
    collector.add_sample("node_hop_distance", Gauge, "Hops to the nearest working station.", {}, *node.hop_distance);
  collector.add_sample("node_faults", Gauge, "Parts of the node that do not work at present.", {},
                       static_cast<double>(node.faults.size()));
  std::map<std::string, int> fault_counts;
  for (const ComponentFault& fault : node.faults) ++fault_counts[fault.component];
  for (const auto& [component, count] : fault_counts)
    collector.add_sample("component_faults", Gauge, "Active faults of the component.", {{"component", component}},
                         count);
  visit_statistic_groups(report, [&](const char* name, const auto& group) { collector.add_record(name, group); });
  for (std::size_t index = 0; index < node.ports.size(); ++index) {
    // The peer is not a label, because each change of peer would start new time series.
    const MetricLabels labels{{"port", std::to_string(index)}};
    collector.add_sample("link_is_up", Gauge, "1 if the port has a session.", labels,
                         node.ports[index].status.peer ? 1 : 0);
    visit_port_groups(node.ports[index], [&](const auto& group) { collector.add_record("link", group, labels); });
  }
  for (const FlowStatistics& flow : node.flows) collector.add_record("flow", flow, {{"tenant", flow.tenant}});
  for (const auto& [tenant, bytes] : node.spool.tenant_bytes) {
    collector.add_sample("spool_tenant_bytes", Gauge, "Spool space that the tenant uses.", {{"tenant", tenant}},
                         static_cast<double>(bytes));
  }
  return collector.format_text();
}

}  // namespace crossflow
