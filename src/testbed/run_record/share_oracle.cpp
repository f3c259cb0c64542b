#include "testbed/run_record/share_oracle.hpp"

#include <cmath>
#include <numeric>

#include "mesh/bargaining/min_cut.hpp"
#include "testbed/run_record/minimum_rates.hpp"

namespace crossflow {
namespace {

// A level up to 1 is the fraction of the minimum rates that is met. Its excess is bytes a second per unit of weight.
constexpr double kMinLevel = 1e-12;
constexpr double kInitialLevel = 1e-6;  // No flow is limited by its demand, so the first split is equal.
constexpr double kMaxLevel = 1e18;
constexpr double kLevelTolerance = 1e-7;
constexpr double kFractionTolerance = 2e-3;
constexpr double kGuaranteeTolerance = 1e-3;
constexpr double kFlowRateMargin = 1e-5;  // Keeps a rounding error from becoming a share beside an unmet minimum rate.
constexpr int kMaxIterations = 30;
constexpr std::size_t kMaxSplitNodes = 1000;

/// With one sink the feasible rates form a polymatroid, on which the weighted Nash solution is the weighted
/// lexicographic max-min solution. Repeated minimum cuts split the satellites into groups of one level each.
class ShareOracle {
 public:
  ShareOracle(const CapacityGraph& graph, std::span<const OracleFlow> flows, std::size_t tenant_count)
      : graph_(graph),
        flows_(flows),
        node_flows_(graph.arcs.size()),
        levels_(graph.arcs.size(), kInitialLevel),
        fractions_(tenant_count),
        vertices_(graph.arcs.size()) {
    for (const OracleFlow& flow : flows) node_flows_[flow.node].push_back(flow);
  }

  /// Returns the bytes of one second, and does not set FlowShare::has_path.
  std::vector<FlowShare> compute_shares() {
    for (int iteration = 0; iteration < kMaxIterations && update_fractions() > kFractionTolerance; ++iteration) {
      assign_levels();
    }
    std::vector<FlowShare> shares;
    shares.reserve(flows_.size());
    for (const OracleFlow& flow : flows_) {
      const double level = levels_[flow.node];
      shares.push_back({.bytes = get_rate(flow, level), .is_saturated = level < kMaxLevel / 2});
    }
    return shares;
  }

  /// Returns whether the flows use their parts of the minimum rate. Call it after compute_shares().
  [[nodiscard]] bool is_guarantee_met(const RateGuarantee& guarantee) const {
    double rate = 0;
    for (const std::size_t index : guarantee.flow_indices)
      rate += get_rate(flows_[index], std::min(1.0, levels_[flows_[index].node]));
    return rate >= guarantee.target_rate * (1 - kGuaranteeTolerance);
  }

 private:
  /// A level below 1 scales infeasible minimum rates down in proportion.
  static double get_entitlement(const OracleFlow& flow, double level) {
    return flow.min_rate * std::min(1.0, level) + flow.weight * std::max(0.0, level - 1);
  }

  [[nodiscard]] double get_rate(const OracleFlow& flow, double level) const {
    return std::min(flow.demand, fractions_[flow.tenant_index] * get_entitlement(flow, level));
  }

  [[nodiscard]] double sum_rates(std::span<const OracleFlow> flows, double level) const {
    double total = 0;
    for (const OracleFlow& flow : flows) total += get_rate(flow, level);
    return total;
  }

  /// Water-fills each tenant's bargaining power over its flows. Returns the largest relative change.
  double update_fractions() {
    std::vector<std::vector<double>> required_fractions(fractions_.size());
    for (const OracleFlow& flow : flows_) {
      if (flow.demand <= 0) continue;
      const double entitlement = get_entitlement(flow, levels_[flow.node]);
      required_fractions[flow.tenant_index].push_back(flow.demand / std::max(flow.demand, entitlement));
    }
    double max_change = 0;
    for (std::size_t tenant = 0; tenant < fractions_.size(); ++tenant) {
      std::vector<double>& required = required_fractions[tenant];
      std::ranges::sort(required, std::greater());
      double remainder = 1;
      for (; !required.empty() && required.back() < remainder / required.size(); required.pop_back()) {
        remainder -= required.back();
      }
      const double fraction = required.empty() ? 1 : remainder / required.size();
      max_change = std::max(max_change, std::abs(1 - fractions_[tenant] / fraction));
      fractions_[tenant] = fraction;
    }
    return max_change;
  }

  void assign_levels() {
    sink_capacities_ = graph_.ground_capacities;
    std::vector<NodeIndex> nodes(levels_.size());
    std::iota(nodes.begin(), nodes.end(), 0);
    for (std::vector<std::span<NodeIndex>> groups{nodes}; !groups.empty();) {
      const std::span<NodeIndex> group = groups.back();
      groups.pop_back();
      const std::size_t congested_count = split_group(group);
      if (congested_count == 0 || congested_count == group.size()) continue;
      groups.push_back(group.first(congested_count));
      groups.push_back(group.subspan(congested_count));
    }
  }

  /// Returns the level at which the group's flows use all of its capacity to the sink.
  double find_common_level(std::span<const NodeIndex> group) {
    double capacity = 0;
    open_flows_.clear();
    for (const NodeIndex node : group) {
      capacity += sink_capacities_[node];
      for (const OracleFlow& flow : node_flows_[node]) {
        const double fraction = fractions_[flow.tenant_index];
        open_flows_.push_back(
            {.weight = flow.weight * fraction, .min_rate = flow.min_rate * fraction, .demand = flow.demand});
      }
    }
    // A flow that its demand limits in all or none of the remaining range is summed once, and leaves `open_flows_`.
    double limited_rate = 0;
    OracleFlow unlimited_sum{.weight = 0};
    double level = kMinLevel;
    for (double upper = kMaxLevel; upper / level > 1 + kLevelTolerance;) {
      const double middle = std::sqrt(level * upper);
      double total = limited_rate + get_entitlement(unlimited_sum, middle);
      for (const OracleFlow& flow : open_flows_) total += std::min(flow.demand, get_entitlement(flow, middle));
      const bool is_feasible = total < capacity;
      (is_feasible ? level : upper) = middle;
      std::erase_if(open_flows_, [&](const OracleFlow& flow) {
        const bool is_limited = flow.demand <= get_entitlement(flow, middle);
        if (is_limited != is_feasible) return false;
        if (is_limited) {
          limited_rate += flow.demand;
        } else {
          unlimited_sum.weight += flow.weight;
          unlimited_sum.min_rate += flow.min_rate;
        }
        return true;
      });
    }
    return level;
  }

  /// Gives the group a common level, moves the nodes that cannot reach it to the front, and returns their count.
  std::size_t split_group(std::span<NodeIndex> group) {
    const double level = find_common_level(group);
    const std::uint32_t source = group.size();
    const std::uint32_t sink = source + 1;
    for (std::uint32_t vertex = 0; vertex < source; ++vertex) vertices_[group[vertex]] = vertex;
    solver_.reset_network(sink + 1);
    for (const NodeIndex node : group) {
      const std::uint32_t vertex = *vertices_[node];
      levels_[node] = level;
      const double excess = sum_rates(node_flows_[node], level) - sink_capacities_[node];
      if (excess > 0) solver_.add_arc(source, vertex, excess);
      if (excess < 0) solver_.add_arc(vertex, sink, -excess);
      for (const auto& [peer, capacity] : graph_.arcs[node]) {
        if (vertices_[peer]) solver_.add_arc(vertex, *vertices_[peer], capacity);
      }
    }
    solver_.solve_cut(source, sink);

    const auto is_congested = [this](NodeIndex node) { return solver_.is_on_source_side(*vertices_[node]); };
    const std::size_t congested_count = group.size() - std::ranges::stable_partition(group, is_congested).size();
    for (const NodeIndex node : group.first(congested_count)) {
      for (const auto& [peer, capacity] : graph_.arcs[node]) {
        if (!vertices_[peer] || is_congested(peer)) continue;
        // A link in the cut is saturated, so the peer must carry its whole capacity.
        sink_capacities_[node] += capacity;
        sink_capacities_[peer] -= capacity;
      }
    }
    for (const NodeIndex node : group) vertices_[node].reset();
    return congested_count;
  }

  const CapacityGraph& graph_;
  std::span<const OracleFlow> flows_;
  std::vector<std::vector<OracleFlow>> node_flows_;
  std::vector<double> levels_;
  std::vector<double> fractions_;
  std::vector<double> sink_capacities_;
  std::vector<std::optional<std::uint32_t>> vertices_;  // Set for the nodes of the group that is being split.
  std::vector<OracleFlow> open_flows_;                  // Used by find_common_level(), which reuses the allocation.
  MinCutSolver solver_;
};

/// Returns, for each node, whether it has a path to the ground.
std::vector<bool> find_connected_nodes(const CapacityGraph& graph) {
  std::vector<std::vector<NodeIndex>> senders(graph.arcs.size());
  std::vector<NodeIndex> pending_nodes;
  for (NodeIndex node = 0; node < graph.arcs.size(); ++node) {
    if (graph.ground_capacities[node] > 0) pending_nodes.push_back(node);
    for (const auto& [peer, capacity] : graph.arcs[node]) {
      if (capacity > 0) senders[peer].push_back(node);
    }
  }
  std::vector<bool> is_connected(graph.arcs.size());
  while (!pending_nodes.empty()) {
    const NodeIndex node = pending_nodes.back();
    pending_nodes.pop_back();
    is_connected[node] = true;
    std::ranges::copy(std::exchange(senders[node], {}), std::back_inserter(pending_nodes));
  }
  return is_connected;
}

/// Makes each guarantee a flow without a weight, at a vertex of its own that has arcs to the tenant's satellites.
/// Returns the flows' shares, followed by the rate that each guarantee gets.
std::vector<FlowShare> solve_with_guarantees(CapacityGraph graph, std::vector<OracleFlow> flows,
                                             std::span<const RateGuarantee> guarantees, std::size_t tenant_count) {
  const std::size_t flow_count = flows.size();
  std::vector<double> parts(flow_count);  // Of the flow's guarantee.
  for (OracleFlow& flow : flows) flow.min_rate = 0;
  for (const RateGuarantee& guarantee : guarantees) {
    flows.push_back(
        {static_cast<NodeIndex>(graph.arcs.size()), tenant_count++, 0, guarantee.min_rate, guarantee.target_rate});
    graph.ground_capacities.push_back(0);
    std::vector<CapacityGraph::Arc>& arcs = graph.arcs.emplace_back();
    double total_capacity = 0;
    for (const std::size_t index : guarantee.flow_indices) {
      parts[index] = std::min(flows[index].demand, guarantee.max_flow_rate);
      arcs.push_back({flows[index].node, parts[index]});
      flows[index].demand -= parts[index];
      total_capacity += parts[index];
    }
    for (const std::size_t index : guarantee.flow_indices) parts[index] /= total_capacity;
  }
  std::vector<FlowShare> shares = ShareOracle(graph, flows, tenant_count).compute_shares();
  for (std::size_t guarantee_index = 0; guarantee_index < guarantees.size(); ++guarantee_index) {
    for (const std::size_t index : guarantees[guarantee_index].flow_indices)
      shares[index].bytes += parts[index] * shares[flow_count + guarantee_index].bytes;
  }
  return shares;
}

std::vector<FlowShare> compute_guaranteed_shares(const CapacityGraph& graph, const std::vector<OracleFlow>& flows,
                                                 std::span<RateGuarantee> guarantees, std::size_t tenant_count) {
  // Minimum rates shrink in proportion before any is divided, so that a division moves no rate between tenants.
  for (RateGuarantee& guarantee : guarantees) guarantee.max_flow_rate = guarantee.target_rate;
  std::vector<FlowShare> shares = solve_with_guarantees(graph, flows, guarantees, tenant_count);
  std::vector<RateGuarantee> feasible_guarantees(guarantees.begin(), guarantees.end());
  for (std::size_t index = 0; index < guarantees.size(); ++index)
    feasible_guarantees[index].target_rate = shares[flows.size() + index].bytes;
  assign_max_flow_rates(graph, flows, feasible_guarantees);
  for (std::size_t index = 0; index < guarantees.size(); ++index)
    guarantees[index].max_flow_rate = feasible_guarantees[index].max_flow_rate * (1 + kFlowRateMargin);
  shares = solve_with_guarantees(graph, flows, guarantees, tenant_count);
  shares.resize(flows.size());
  return shares;
}

/// Moves each satellite's flows to a vertex of their own, behind an arc of `source_capacity`.
void add_source_vertices(CapacityGraph& graph, std::span<OracleFlow> flows) {
  std::map<NodeIndex, NodeIndex> vertices;
  for (OracleFlow& flow : flows) {
    const auto [vertex, is_new] = vertices.try_emplace(flow.node, graph.arcs.size());
    if (is_new) {
      graph.arcs.push_back({{flow.node, graph.source_capacity}});
      graph.ground_capacities.push_back(0);
    }
    flow.node = vertex->second;
  }
}

std::vector<FlowShare> compute_interval_shares(CapacityGraph graph, std::vector<OracleFlow> flows,
                                               std::size_t tenant_count, double duration_s) {
  if (graph.source_capacity > 0) add_source_vertices(graph, flows);
  const std::vector<bool> is_connected = find_connected_nodes(graph);
  for (OracleFlow& flow : flows) {
    if (!is_connected[flow.node]) flow.demand = 0;
  }
  ShareOracle oracle(graph, flows, tenant_count);
  std::vector<FlowShare> shares = oracle.compute_shares();
  std::vector<RateGuarantee> guarantees = list_rate_guarantees(flows);
  if (!std::ranges::all_of(guarantees, [&](const RateGuarantee& entry) { return oracle.is_guarantee_met(entry); }))
    shares = compute_guaranteed_shares(graph, flows, guarantees, tenant_count);
  for (std::size_t index = 0; index < flows.size(); ++index) {
    shares[index].bytes *= duration_s;
    shares[index].has_path = is_connected[flows[index].node];
  }
  return shares;
}

}  // namespace

std::vector<IntervalShares> compute_second_shares(const LinkCapacities& capacities, std::size_t second,
                                                  std::span<const OracleFlow> flows, std::size_t tenant_count) {
  if (flows.empty()) return {};
  double start_s = second;
  const double second_end_s = start_s + 1;
  std::vector<double> end_times_s;
  if (capacities.count_mesh_nodes() <= kMaxSplitNodes)
    std::ranges::copy(capacities.find_transitions(start_s, second_end_s), std::back_inserter(end_times_s));
  end_times_s.push_back(second_end_s);

  std::vector<IntervalShares> intervals;
  std::vector<OracleFlow> remaining_flows(flows.begin(), flows.end());
  std::vector<double> share_bytes(flows.size());
  for (const double end_s : end_times_s) {
    for (std::size_t index = 0; index < flows.size(); ++index)
      remaining_flows[index].demand =
          std::max(0.0, flows[index].demand - share_bytes[index]) / (second_end_s - start_s);
    intervals.push_back({start_s, end_s,
                         compute_interval_shares(capacities.build_graph(start_s, end_s), remaining_flows, tenant_count,
                                                 end_s - start_s)});
    for (std::size_t index = 0; index < flows.size(); ++index)
      share_bytes[index] += intervals.back().flows[index].bytes;
    start_s = end_s;
  }
  return intervals;
}

}  // namespace crossflow
