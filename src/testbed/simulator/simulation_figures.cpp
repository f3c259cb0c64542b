#include "testbed/simulator/simulation_figures.hpp"

#include <malloc.h>
#include <sys/resource.h>

#include <numeric>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

void add_mean_and_max(RunRecord& record, const std::string& name, std::span<const double> values) {
  if (values.empty()) return;
  record.description.figures.emplace_back("mean_" + name, std::reduce(values.begin(), values.end()) / values.size());
  record.description.figures.emplace_back("max_" + name, std::ranges::max(values));
}

void add_downlink_utilization(RunRecord& record) {
  std::set<LinkEnd> terminals;
  double available_bytes = 0;
  for (const ScenarioLink& link : record.scenario.links) {
    if (record.scenario.nodes[link.b.node].role != Role::Station) continue;
    terminals.insert(link.a);
    const double duration_s = std::min(link.end_s, record.description.end_s) - std::max(link.start_s, 0.0);
    available_bytes += link.conditions.rate.to_bytes_per_second() * std::max(duration_s, 0.0);
  }
  double sent_bytes = 0;
  for (const TrafficSample& sample : record.observations.traffic) {
    if (terminals.contains(sample.sender)) sent_bytes += sample.sent_bytes;
  }
  if (available_bytes > 0)
    record.description.figures.emplace_back("downlink_utilization", sent_bytes / available_bytes);
}

void add_control_figures(Simulation& simulation, RunRecord& record) {
  const double run_seconds = kWarmUpSeconds + record.description.end_s;
  std::map<NodeId, std::uint64_t> sent_bytes;
  for (const NodeReport& report : record.observations.reports)
    sent_bytes[report.identity.id] += report.node.control.sent_bytes;

  std::vector<double> byte_rates;
  std::vector<double> core_fractions;
  std::vector<Duration> rounds;
  for (const NodeIndex node : record.scenario.list_nodes(Role::Satellite)) {
    const SimulatedHost& host = simulation.get_hosts()[node];
    byte_rates.push_back(sent_bytes[host.get_identity().id] / run_seconds);
    core_fractions.push_back(to_seconds(host.get_control_profile().get_estimated_total()) / run_seconds);
    std::ranges::copy(host.get_control_profile().get_sampled_rounds(), std::back_inserter(rounds));
  }
  add_mean_and_max(record, "control_bytes_per_second", byte_rates);
  add_mean_and_max(record, "control_core_fraction", core_fractions);
  if (rounds.empty()) return;
  std::ranges::sort(rounds);
  for (const std::size_t percentile : {50, 99}) {
    record.description.figures.emplace_back(fmt::format("round_cpu_p{}_s", percentile),
                                            to_seconds(rounds[rounds.size() * percentile / 100]));
  }
}

void add_processor_figures(Simulation& simulation, RunRecord& record) {
  for (const Role role : {Role::Satellite, Role::Station, Role::Ground}) {
    std::vector<double> busy_cores;
    for (const NodeIndex node : record.scenario.list_nodes(role)) {
      const double charged_s = simulation.get_hosts()[node].get_processor().get_charged_seconds();
      if (record.description.end_s > 0) busy_cores.push_back(charged_s / record.description.end_s);
    }
    add_mean_and_max(record, fmt::format("{}_busy_cores", to_string(role)), busy_cores);
  }
}

void add_memory_figures(Simulation& simulation, RunRecord& record) {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  record.description.figures.emplace_back("simulator_max_rss_bytes",
                                          static_cast<std::uint64_t>(usage.ru_maxrss) * 1024);
  for (const Role role : {Role::Satellite, Role::Station, Role::Ground}) {
    const std::vector<NodeIndex> nodes = record.scenario.list_nodes(role);
    if (nodes.empty()) continue;
    const std::uint64_t heap_bytes = get_heap_bytes();
    for (const NodeIndex node : nodes) {
      simulation.get_hosts()[node].kill_process();
      simulation.get_hosts()[node].get_exit_reports() = std::vector<NodeReport>();
    }
    const std::uint64_t freed_bytes = subtract_saturating(heap_bytes, get_heap_bytes());
    record.description.figures.emplace_back(fmt::format("mean_{}_heap_bytes", to_string(role)),
                                            freed_bytes / nodes.size());
  }
}

}  // namespace

std::uint64_t get_heap_bytes() {
  const struct mallinfo2 heap = ::mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

void add_simulation_figures(Simulation& simulation, RunRecord& record) {
  add_downlink_utilization(record);
  add_control_figures(simulation, record);
  add_processor_figures(simulation, record);
  add_memory_figures(simulation, record);
}

}  // namespace crossflow
