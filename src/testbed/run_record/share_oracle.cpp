#include "testbed/run_record/share_oracle.hpp"

#include <cmath>
#include <numeric>

#include "testbed/run_record/min_cut.hpp"

namespace crossflow {
namespace {

// A level is bytes a second per unit of weight.
constexpr double kMinLevel = 1e-12;
constexpr double kMinConnectedLevel = 1e-9;
constexpr double kInitialLevel = 1e-6;  // No flow is limited by its demand, so the first split is equal.
constexpr double kMaxLevel = 1e18;
constexpr double kLevelTolerance = 1e-7;
constexpr double kFractionTolerance = 2e-3;
constexpr int kMaxIterations = 30;

/// With one sink the feasible rates form a polymatroid, on which the weighted Nash solution is the weighted
/// lexicographic max-min solution. Repeated minimum cuts split the satellites into groups of one level each.
class ShareOracle {
 public:
  ShareOracle(const CapacityGraph& graph, std::span<const OracleFlow> flows, std::size_t tenant_count)
      : graph_(graph),
        flows_(flows),
        node_flows_(graph.crosslinks.size()),
        levels_(graph.crosslinks.size(), kInitialLevel),
        fractions_(tenant_count),
        vertices_(graph.crosslinks.size()) {
    for (const OracleFlow& flow : flows) node_flows_[flow.node].push_back(flow);
  }

  std::vector<BytesPerSecond> compute_rates() {
    for (int iteration = 0; iteration < kMaxIterations && update_fractions() > kFractionTolerance; ++iteration) {
      assign_levels();
    }
    std::vector<BytesPerSecond> rates;
    for (const OracleFlow& flow : flows_) rates.push_back(get_rate(flow, levels_[flow.node]));
    return rates;
  }

 private:
  /// A level below 1 scales infeasible minimum rates down in proportion.
  static double get_entitlement(const OracleFlow& flow, double level) {
    return flow.min_rate * std::min(1.0, level) + flow.weight * level;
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
      if (levels_[flow.node] <= kMinConnectedLevel) continue;
      required_fractions[flow.tenant_index].push_back(flow.demand / get_entitlement(flow, levels_[flow.node]));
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
    sink_capacities_ = graph_.downlink_capacities;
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
  [[nodiscard]] double find_common_level(std::span<const NodeIndex> group) const {
    double capacity = 0;
    std::vector<OracleFlow> flows;
    for (const NodeIndex node : group) {
      capacity += sink_capacities_[node];
      flows.insert(flows.end(), node_flows_[node].begin(), node_flows_[node].end());
    }
    double level = kMinLevel;
    for (double upper = kMaxLevel; upper / level > 1 + kLevelTolerance;) {
      const double middle = std::sqrt(level * upper);
      (sum_rates(flows, middle) < capacity ? level : upper) = middle;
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
      for (const auto& [peer, capacity] : graph_.crosslinks[node]) {
        if (vertices_[peer]) solver_.add_arc(vertex, *vertices_[peer], capacity);
      }
    }
    solver_.solve_cut(source, sink);

    const auto is_congested = [this](NodeIndex node) { return solver_.is_on_source_side(*vertices_[node]); };
    const std::size_t congested_count = group.size() - std::ranges::stable_partition(group, is_congested).size();
    for (const NodeIndex node : group.first(congested_count)) {
      for (const auto& [peer, capacity] : graph_.crosslinks[node]) {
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
  MinCutSolver solver_;
};

}  // namespace

std::vector<BytesPerSecond> compute_bargained_rates(const CapacityGraph& graph, std::span<const OracleFlow> flows,
                                                    std::size_t tenant_count) {
  if (flows.empty()) return {};
  return ShareOracle(graph, flows, tenant_count).compute_rates();
}

}  // namespace crossflow
