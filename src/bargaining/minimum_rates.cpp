#include "bargaining/minimum_rates.hpp"

#include <map>
#include <numeric>

#include "bargaining/min_cut.hpp"

namespace crossflow {
namespace {

/// Each step raises the limit of every flow by this factor, which is therefore the precision of the equal split.
constexpr double kLimitGrowth = 1.1;
/// Scales the weight of a guarantee with remote flows that meet their part and have a backlog, and so can take over.
constexpr double kYieldingWeightRatio = 1e-3;

}  // namespace

std::vector<Guarantee> list_guarantees(const BargainingProblem& problem, std::span<const double> local_fractions) {
  std::map<std::pair<std::uint32_t, BytesPerSecond>, std::vector<std::size_t>, std::greater<>> flow_indices;
  for (std::size_t index = 0; index < problem.flows.size(); ++index) {
    const BargainingProblem::Flow& flow = problem.flows[index];
    if (flow.min_rate > 0) flow_indices[{flow.tenant, flow.min_rate}].push_back(index);
  }
  std::vector<Guarantee> guarantees;
  std::vector<BytesPerSecond> tenant_rates(local_fractions.size());
  for (auto& [key, indices] : flow_indices) {
    const auto [tenant, min_rate] = key;
    BytesPerSecond demand = 0;
    for (const std::size_t index : indices) demand += problem.flows[index].demand;
    const BytesPerSecond owed_rate = std::min(demand, local_fractions[tenant] * min_rate - tenant_rates[tenant]);
    if (owed_rate <= 0) continue;
    tenant_rates[tenant] += owed_rate;
    guarantees.push_back({tenant, min_rate, owed_rate, std::move(indices)});
  }
  return guarantees;
}

BargainingProblem make_guarantee_problem(const BargainingProblem& problem, std::span<const Guarantee> guarantees,
                                         std::span<const double> local_fractions) {
  BargainingProblem result{problem.downlink_capacities, problem.crosslinks};
  for (const Guarantee& guarantee : guarantees) {
    const auto vertex = static_cast<std::uint32_t>(result.downlink_capacities.size());
    result.downlink_capacities.push_back(0);
    for (const std::size_t index : guarantee.flow_indices)
      result.crosslinks.push_back({vertex, problem.flows[index].satellite, problem.flows[index].demand});
    const double weight_ratio =
        problem.remote_usage[guarantee.tenant].limited_flow_count > 0 ? kYieldingWeightRatio : 1;
    result.flows.push_back({.satellite = vertex,
                            .tenant = static_cast<std::uint32_t>(result.remote_usage.size()),
                            .weight = weight_ratio * local_fractions[guarantee.tenant] * guarantee.min_rate,
                            .demand = guarantee.owed_rate});
    result.remote_usage.emplace_back();
  }
  return result;
}

std::vector<BytesPerSecond> divide_guarantees(const BargainingProblem& problem, std::span<const Guarantee> guarantees,
                                              std::span<const BytesPerSecond> totals) {
  // source --> guarantees --> satellites --> sink
  const auto sink = static_cast<std::uint32_t>(problem.downlink_capacities.size());
  const std::uint32_t source = sink + 1;
  MinCutSolver network;
  network.reset_network(source + 1 + guarantees.size());
  for (std::uint32_t index = 0; index < sink; ++index) network.add_arc(index, sink, problem.downlink_capacities[index]);
  for (const BargainingProblem::Crosslink& link : problem.crosslinks)
    network.add_arc(link.from, link.to, link.capacity);
  std::vector<std::size_t> flow_arcs(problem.flows.size());
  for (std::uint32_t index = 0; index < guarantees.size(); ++index) {
    network.add_arc(source, source + 1 + index, totals[index]);
    for (const std::size_t flow : guarantees[index].flow_indices)
      flow_arcs[flow] = network.add_arc(source + 1 + index, problem.flows[flow].satellite, 0);
  }

  BytesPerSecond missing_rate = std::accumulate(totals.begin(), totals.end(), 0.0);
  double multiple = 1;  // Of the equal split.
  while (missing_rate > 1 && multiple <= kLimitGrowth * static_cast<double>(problem.flows.size())) {
    for (std::size_t index = 0; const Guarantee& guarantee : guarantees) {
      const BytesPerSecond limit = multiple * totals[index++] / static_cast<double>(guarantee.flow_indices.size());
      for (const std::size_t flow : guarantee.flow_indices)
        network.raise_capacity(flow_arcs[flow], std::min(limit, problem.flows[flow].demand));
    }
    missing_rate -= network.solve_cut(source, sink);
    multiple *= kLimitGrowth;
  }

  std::vector<BytesPerSecond> rates(problem.flows.size());
  for (const Guarantee& guarantee : guarantees) {
    for (const std::size_t flow : guarantee.flow_indices) rates[flow] = network.get_flow(flow_arcs[flow]);
  }
  return rates;
}

}  // namespace crossflow
