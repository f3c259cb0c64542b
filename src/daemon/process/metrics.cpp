#include "daemon/process/metrics.hpp"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "api/statistic_fields.hpp"

namespace crossflow {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricCollector {
 public:
  void add_sample(std::string_view name, StatisticKind kind, const char* description, const Labels& labels,
                  double value) {
    const bool is_counter = kind == StatisticKind::Counter;
    const auto [entry, is_new] =
        family_indexes_.try_emplace(fmt::format("crossflow_{}{}", name, is_counter ? "_total" : ""), families_.size());
    if (is_new)
      families_.push_back(
          {entry->first, description, is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge});
    prometheus::ClientMetric& sample = families_[entry->second].metric.emplace_back();
    sample.label = labels;
    sample.counter.value = sample.gauge.value = value;
  }

  template <typename Record>
  void add_record(std::string_view prefix, const Record& record, const Labels& labels = {}) {
    for (const StatisticField<Record>& field : get_statistic_fields(record)) {
      const double value =
          std::visit([&](auto member) { return static_cast<double>(to_plain_value(record.*member)); }, field.member);
      add_sample(fmt::format("{}_{}", prefix, field.name), field.kind, field.description, labels, value);
    }
  }

  [[nodiscard]] std::string format_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string, std::size_t> family_indexes_;
};

}  // namespace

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
    const Labels labels{{"port", std::to_string(index)}};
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
