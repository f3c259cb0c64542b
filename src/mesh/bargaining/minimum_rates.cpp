#include "mesh/bargaining/minimum_rates.hpp"

#include <numeric>

#include "mesh/bargaining/min_cut.hpp"

namespace crossflow {
namespace {

/// Each step raises the limit of every flow by this factor, which is therefore the precision of the equal split.
constexpr double kLimitGrowth = 1.1;
/// Scales the weight of a guarantee with remote flows that meet their part and have a backlog, and so can take over.
constexpr double kYieldingWeightRatio = 1e-3;
/// The remote usage is older than this problem, so it must not leave nothing.
constexpr double kMinLocalFraction = 0.1;

/// Returns what the remote flows that cannot take over carry of the minimum rate.
BytesPerSecond get_remote_rate(const Guarantee& guarantee) {
  return guarantee.remote_usage.limited_flow_count > 0 ? 0
                                                       : guarantee.remote_usage.satisfied_fraction * guarantee.min_rate;
}

}  // namespace

std::pair<double, TenantUsage> divide_fractions(std::vector<double> required_fractions, const TenantUsage& remote) {
  std::ranges::sort(required_fractions);
  TenantUsage usage{static_cast<double>(required_fractions.size())};
  const auto get_fraction = [&] {
    return (std::max(1 - remote.satisfied_fraction, kMinLocalFraction) - usage.satisfied_fraction) /
           (usage.limited_flow_count + remote.limited_flow_count);
  };
  for (const double required_fraction : required_fractions) {
    if (required_fraction >= get_fraction()) break;
    usage = {usage.limited_flow_count - 1, usage.satisfied_fraction + required_fraction};
  }
  return {usage.limited_flow_count + remote.limited_flow_count > 0 ? get_fraction() : 1, usage};
}

std::vector<Guarantee> list_guarantees(const BargainingProblem& problem) {
  std::map<UsageMap::key_type, std::vector<std::size_t>> flow_indices;
  for (std::size_t index = 0; index < problem.flows.size(); ++index) {
    const BargainingProblem::Flow& flow = problem.flows[index];
    if (flow.min_rate > 0) flow_indices[{flow.tenant, flow.min_rate}].push_back(index);
  }
  std::vector<Guarantee> guarantees;
  for (auto& [key, indices] : flow_indices) {
    const auto [tenant, min_rate] = key;
    const auto entry = problem.remote_min_rate_usage.find(key);
    const TenantUsage remote_usage = entry == problem.remote_min_rate_usage.end() ? TenantUsage{} : entry->second;
    std::vector<double> required_fractions;
    for (const std::size_t index : indices) required_fractions.push_back(problem.flows[index].demand / min_rate);
    const auto [fraction, usage] = divide_fractions(std::move(required_fractions), remote_usage);
    const BytesPerSecond owed_rate = (usage.limited_flow_count * fraction + usage.satisfied_fraction) * min_rate;
    guarantees.push_back({tenant, min_rate, owed_rate, usage, remote_usage, std::move(indices)});
  }
  return guarantees;
}

// Each guarantee is a flow at a vertex of its own, whose downlink stands for the remote flows.
std::vector<BytesPerSecond> compute_feasible_totals(const BargainingProblem& problem,
                                                    std::span<const Guarantee> guarantees) {
  BargainingProblem totals_problem{problem.downlink_capacities, problem.crosslinks};
  for (const Guarantee& guarantee : guarantees) {
    const auto vertex = static_cast<std::uint32_t>(totals_problem.downlink_capacities.size());
    totals_problem.downlink_capacities.push_back(get_remote_rate(guarantee));
    for (const std::size_t index : guarantee.flow_indices)
      totals_problem.crosslinks.push_back({vertex, problem.flows[index].satellite, problem.flows[index].demand});
    const double weight_ratio = guarantee.remote_usage.limited_flow_count > 0 ? kYieldingWeightRatio : 1;
    totals_problem.flows.push_back({.satellite = vertex,
                                    .tenant = static_cast<std::uint32_t>(totals_problem.remote_usage.size()),
                                    .weight = weight_ratio * guarantee.min_rate,
                                    .demand = guarantee.owed_rate + get_remote_rate(guarantee)});
    totals_problem.remote_usage.emplace_back();
  }
  std::vector<BytesPerSecond> totals = solve_bargaining(totals_problem).flow_rates;
  for (std::size_t index = 0; index < totals.size(); ++index)
    totals[index] = std::max(0.0, totals[index] - get_remote_rate(guarantees[index]));
  return totals;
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
