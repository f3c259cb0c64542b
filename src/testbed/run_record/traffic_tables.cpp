#include "testbed/run_record/traffic_tables.hpp"

#include <boost/icl/interval_set.hpp>
#include <cmath>

#include "testbed/run_record/link_capacities.hpp"

namespace crossflow {
namespace {

using TimeInterval = boost::icl::right_open_interval<double>;
using TimeSet = boost::icl::interval_set<double, std::less, TimeInterval>;

/// The outages of each node: those of the scenario's faults, and its crashes.
class OutageTable {
 public:
  explicit OutageTable(const RunRecord& record) : outages_(record.scenario.nodes.size()) {
    for (const ScenarioFault& fault : record.scenario.faults) {
      if (is_outage(fault.action)) outages_[fault.node] += TimeInterval(fault.at_s, fault.get_end_s());
    }
    for (const auto& [node, time_s, duration_s] : record.observations.crashes)
      outages_[node] += TimeInterval(time_s, time_s + duration_s);
  }

  /// Returns the parts of an interval in which all of `nodes` are up.
  [[nodiscard]] TimeSet find_uptime(std::initializer_list<NodeIndex> nodes, double start_s, double end_s) const {
    TimeSet uptime(TimeInterval(start_s, end_s));
    for (const NodeIndex node : nodes) uptime -= outages_[node];
    return uptime;
  }

 private:
  std::vector<TimeSet> outages_;
};

bool is_backhaul_sample(const RunRecord& record, const TrafficSample& sample) {
  return record.scenario.nodes[sample.sender.node].role == Role::Station;
}

}  // namespace

CsvWriter format_link_traffic(const RunRecord& record) {
  CsvWriter table{"start_s",          "end_s",          "node",
                  "terminal",         "peer",           "sent_bytes",
                  "link_bytes",       "capacity_bytes", "estimated_capacity_mbps",
                  "planned_rate_mbps"};
  const LinkCapacities capacities(record.scenario);
  const OutageTable outages(record);
  for (const TrafficSample& sample : record.observations.traffic) {
    if (is_backhaul_sample(record, sample)) continue;
    std::vector<std::pair<TimeInterval, LinkOverlap>> parts;
    double total_link_bytes = 0;
    for (LinkOverlap overlap : capacities.find_links(sample.sender, sample.start_s, sample.end_s)) {
      for (const TimeInterval& interval :
           outages.find_uptime({sample.sender.node, overlap.peer}, std::max(sample.start_s, overlap.link->start_s),
                               std::min(sample.end_s, overlap.link->end_s))) {
        overlap.uptime_s = boost::icl::length(interval);
        total_link_bytes += overlap.get_link_bytes();
        parts.emplace_back(interval, overlap);
      }
    }
    // The bytes are divided in proportion to what each part could carry.
    for (const auto& [interval, overlap] : parts) {
      table.add_row(interval.lower(), interval.upper(), record.scenario.nodes[sample.sender.node].name,
                    sample.sender.terminal, record.scenario.nodes[overlap.peer].name,
                    std::round(sample.sent_bytes * overlap.get_link_bytes() / total_link_bytes),
                    std::round(overlap.get_link_bytes()), std::round(overlap.get_capacity_bytes()),
                    Rate::from_bytes_per_second(sample.estimated_capacity).to_megabits_per_second(),
                    Rate::from_bytes_per_second(sample.planned_rate).to_megabits_per_second());
    }
  }
  return table;
}

CsvWriter format_backhaul(const RunRecord& record) {
  CsvWriter table{"start_s", "end_s", "node", "port", "sent_bytes"};
  const OutageTable outages(record);
  for (const TrafficSample& sample : record.observations.traffic) {
    if (!is_backhaul_sample(record, sample)) continue;
    const TimeSet uptime = outages.find_uptime({sample.sender.node}, sample.start_s, sample.end_s);
    for (const TimeInterval& interval : uptime) {
      table.add_row(interval.lower(), interval.upper(), record.scenario.nodes[sample.sender.node].name,
                    sample.sender.terminal,
                    std::round(sample.sent_bytes * boost::icl::length(interval) / boost::icl::length(uptime)));
    }
  }
  return table;
}

}  // namespace crossflow
