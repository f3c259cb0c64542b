#include "testbed/run_record/minimum_rates.hpp"

#include <cmath>
#include <functional>
#include <map>

#include "mesh/bargaining/min_cut.hpp"

namespace crossflow {
namespace {

constexpr double kFlowTolerance = 1e-7;
constexpr int kBisectionSteps = 20;

/// Returns the maximum flow from the guarantees' targets to the ground.
double compute_guaranteed_rate(const CapacityGraph& graph, std::span<const OracleFlow> flows,
                               std::span<const RateGuarantee> guarantees) {
  const std::uint32_t source = graph.arcs.size() + guarantees.size();
  const std::uint32_t sink = source + 1;
  std::vector<std::tuple<std::uint32_t, std::uint32_t, double>> arcs;
  std::uint32_t vertex = 0;
  for (; vertex < graph.arcs.size(); ++vertex) {
    if (graph.ground_capacities[vertex] > 0) arcs.emplace_back(vertex, sink, graph.ground_capacities[vertex]);
    for (const auto& [peer, capacity] : graph.arcs[vertex]) arcs.emplace_back(vertex, peer, capacity);
  }
  for (const RateGuarantee& guarantee : guarantees) {
    arcs.emplace_back(source, vertex, guarantee.target_rate);
    for (const std::size_t index : guarantee.flow_indices)
      arcs.emplace_back(vertex, flows[index].node, std::min(flows[index].demand, guarantee.max_flow_rate));
    ++vertex;
  }
  MinCutSolver solver;
  solver.reset_network(sink + 1);
  for (const auto& [tail, head, capacity] : arcs) solver.add_arc(tail, head, capacity);
  solver.solve_cut(source, sink);
  double rate = 0;
  for (const auto& [tail, head, capacity] : arcs) {
    if (solver.is_on_source_side(tail) && !solver.is_on_source_side(head)) rate += capacity;
  }
  return rate;
}

/// Returns the `max_flow_rate` at which the flows' demands add up to the target.
double compute_equal_part(const RateGuarantee& guarantee, std::span<const OracleFlow> flows) {
  std::vector<double> demands;
  for (const std::size_t index : guarantee.flow_indices) demands.push_back(flows[index].demand);
  std::ranges::sort(demands, std::greater());
  double remainder = guarantee.target_rate;
  for (; demands.size() > 1 && demands.back() < remainder / demands.size(); demands.pop_back())
    remainder -= demands.back();
  return remainder / demands.size();
}

/// Calls `try_value` last with the lowest value in [lower, upper] for which it returns true, as it must for `upper`.
void apply_lowest_value(double lower, double upper, const std::function<bool(double)>& try_value) {
  if (try_value(lower)) return;
  for (int step = 0; step < kBisectionSteps; ++step) {
    const double middle = std::sqrt(lower * upper);
    (try_value(middle) ? upper : lower) = middle;
  }
  try_value(upper);
}

}  // namespace

std::vector<RateGuarantee> list_rate_guarantees(std::span<const OracleFlow> flows) {
  std::map<std::pair<std::size_t, double>, std::vector<std::size_t>, std::greater<>> groups;
  for (std::size_t index = 0; index < flows.size(); ++index) {
    const OracleFlow& flow = flows[index];
    if (flow.min_rate > 0 && flow.demand > 0) groups[{flow.tenant_index, flow.min_rate}].push_back(index);
  }
  std::vector<RateGuarantee> guarantees;
  for (const auto& [key, flow_indices] : groups) {
    const double min_rate = key.second;
    double demand = 0;
    for (const std::size_t index : flow_indices) demand += flows[index].demand;
    const double target_rate = std::min(demand, min_rate);
    guarantees.push_back({.min_rate = min_rate, .target_rate = target_rate, .flow_indices = flow_indices});
  }
  return guarantees;
}

void assign_max_flow_rates(const CapacityGraph& graph, std::span<const OracleFlow> flows,
                           std::span<RateGuarantee> guarantees) {
  for (RateGuarantee& guarantee : guarantees) guarantee.max_flow_rate = guarantee.target_rate;
  const double required_rate = compute_guaranteed_rate(graph, flows, guarantees) * (1 - kFlowTolerance);
  const auto is_sufficient = [&] { return compute_guaranteed_rate(graph, flows, guarantees) >= required_rate; };
  // A common factor comes first, so that the order of the tenants does not decide whose division is unequal.
  apply_lowest_value(1, flows.size(), [&](double factor) {
    for (RateGuarantee& guarantee : guarantees) guarantee.max_flow_rate = factor * compute_equal_part(guarantee, flows);
    return is_sufficient();
  });
  for (RateGuarantee& guarantee : guarantees) {
    const double equal_part = compute_equal_part(guarantee, flows);
    if (guarantee.max_flow_rate <= equal_part) continue;
    apply_lowest_value(equal_part, guarantee.max_flow_rate, [&](double rate) {
      guarantee.max_flow_rate = rate;
      return is_sufficient();
    });
  }
}

}  // namespace crossflow
