#include "bargaining/nash_shares.hpp"

#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "bargaining/min_cut.hpp"

namespace crossflow {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
/// Fractions and levels depend on each other, so they are iterated until the fractions change by less than the
/// precision of the inputs. The limits only bound the time.
constexpr double kFractionTolerance = 0.005;
constexpr int kMaxDecompositions = 4;
constexpr int kMaxFractionUpdates = 20;

/// With one sink the feasible rates form a polymatroid, on which the Nash solution is weighted max-min fair: minimum
/// cuts divide the satellites into groups, and the flows of a group fill its capacity to one level.
class BargainingSolver {
 public:
  explicit BargainingSolver(const BargainingProblem& problem)
      : problem_(problem),
        satellite_flows_(problem.downlink_capacities.size()),
        satellite_links_(satellite_flows_.size()),
        group_indices_(satellite_flows_.size(), kOutsideGroup),
        fractions_(problem.remote_usage.size(), 1) {
    for (const Flow& flow : problem.flows) satellite_flows_[flow.satellite].push_back(flow);
    for (const Crosslink& link : problem.crosslinks) satellite_links_[link.from].push_back(link);
    solution_.levels.assign(satellite_flows_.size(), -1);
    solution_.usage.resize(fractions_.size());
  }

  BargainingSolution solve_problem() {
    update_fractions();
    for (int decomposition = 1;; ++decomposition) {
      decompose_fleet();
      if (decomposition == kMaxDecompositions || update_fractions() < kFractionTolerance) break;
      // The cuts seldom move, so most iterations need no maximum flow.
      for (int update = 0; update < kMaxFractionUpdates; ++update) {
        for (const Group& group : groups_) assign_level(group);
        if (update_fractions() < kFractionTolerance / 2) break;
      }
    }
    for (const Flow& flow : problem_.flows) solution_.flow_rates.push_back(get_rate(flow));
    return std::move(solution_);
  }

 private:
  using Flow = BargainingProblem::Flow;
  using Crosslink = BargainingProblem::Crosslink;
  using Group = std::vector<std::uint32_t>;
  static constexpr std::uint32_t kOutsideGroup = UINT32_MAX;

  static BytesPerSecond get_entitlement(const Flow& flow, double level) {
    return level < 0 ? flow.min_rate * (1 + level) : flow.min_rate + flow.weight * level;
  }

  [[nodiscard]] BytesPerSecond get_rate(const Flow& flow) const {
    return std::min(flow.demand, fractions_[flow.tenant] * get_entitlement(flow, solution_.levels[flow.satellite]));
  }

  /// Divides each tenant's bargaining power between its flows. Returns the largest relative change.
  double update_fractions() {
    std::vector<std::vector<double>> required_fractions(fractions_.size());
    for (const Flow& flow : problem_.flows) {
      const BytesPerSecond entitlement = get_entitlement(flow, solution_.levels[flow.satellite]);
      required_fractions[flow.tenant].push_back(entitlement > 0 ? flow.demand / entitlement : kInfinity);
    }
    double max_change = 0;
    for (std::size_t tenant = 0; tenant < fractions_.size(); ++tenant) {
      std::vector<double>& required = required_fractions[tenant];
      std::ranges::sort(required);
      const TenantUsage& remote = problem_.remote_usage[tenant];
      TenantUsage& usage = solution_.usage[tenant] = {static_cast<double>(required.size())};
      const auto get_fraction = [&] {
        // The remote usage is older than this problem, so it must not leave nothing.
        return (std::max(1 - remote.satisfied_fraction, 0.1) - usage.satisfied_fraction) /
               (usage.limited_flow_count + remote.limited_flow_count);
      };
      for (const double required_fraction : required) {
        if (required_fraction >= get_fraction()) break;
        usage = {usage.limited_flow_count - 1, usage.satisfied_fraction + required_fraction};
      }
      const double fraction = usage.limited_flow_count + remote.limited_flow_count > 0 ? get_fraction() : 1;
      max_change = std::max(max_change, std::abs(1 - std::exchange(fractions_[tenant], fraction) / fraction));
    }
    return max_change;
  }

  /// The group's total rate is concave and piecewise linear on each side of level 0, so Newton's method from below
  /// ends at the exact level.
  [[nodiscard]] double find_level(const Group& group, BytesPerSecond capacity, double level) const {
    while (true) {
      BytesPerSecond total_rate = 0;
      double slope = 0;
      for (const std::uint32_t satellite : group) {
        for (const Flow& flow : satellite_flows_[satellite]) {
          const BytesPerSecond rate = fractions_[flow.tenant] * get_entitlement(flow, level);
          total_rate += std::min(rate, flow.demand);
          if (rate < flow.demand) slope += fractions_[flow.tenant] * (level < 0 ? flow.min_rate : flow.weight);
        }
      }
      if (total_rate >= capacity * (1 - 1e-9)) return level;
      const double next_level = slope > 0 ? level + (capacity - total_rate) / slope : kInfinity;
      if (next_level == level || (level >= 0 && slope == 0)) return next_level;
      level = level < 0 ? std::min(next_level, 0.0) : next_level;
    }
  }

  void assign_level(const Group& group) {
    BytesPerSecond capacity = 0;
    for (const std::uint32_t satellite : group) capacity += exit_capacities_[satellite];
    const double level = find_level(group, capacity, -1);
    for (const std::uint32_t satellite : group) solution_.levels[satellite] = level;
  }

  void decompose_fleet() {
    exit_capacities_ = problem_.downlink_capacities;
    groups_.clear();
    std::vector<Group> pending(1, Group(satellite_flows_.size()));
    std::iota(pending[0].begin(), pending[0].end(), 0);
    while (!pending.empty()) {
      Group group = std::move(pending.back());
      pending.pop_back();
      assign_level(group);
      Group congested = extract_congested(group);
      const bool is_final = group.empty() || congested.empty();
      (is_final ? groups_ : pending).push_back(std::move(group));
      (is_final ? groups_ : pending).push_back(std::move(congested));
    }
  }

  /// Removes and returns the satellites whose links cannot carry their rates at the group's level.
  Group extract_congested(Group& group) {
    const auto source = static_cast<std::uint32_t>(group.size());
    const std::uint32_t sink = source + 1;
    for (std::uint32_t index = 0; index < source; ++index) group_indices_[group[index]] = index;
    cut_.reset_network(sink + 1);
    for (std::uint32_t index = 0; index < source; ++index) {
      BytesPerSecond excess = -exit_capacities_[group[index]];
      for (const Flow& flow : satellite_flows_[group[index]]) excess += get_rate(flow);
      if (excess > 0) cut_.add_arc(source, index, excess);
      if (excess < 0) cut_.add_arc(index, sink, -excess);
      for (const Crosslink& link : satellite_links_[group[index]]) {
        if (group_indices_[link.to] != kOutsideGroup) cut_.add_arc(index, group_indices_[link.to], link.capacity);
      }
    }
    cut_.solve_cut(source, sink);

    const Group whole_group = std::exchange(group, {});
    Group congested;
    for (const std::uint32_t satellite : whole_group)
      (cut_.is_on_source_side(group_indices_[satellite]) ? congested : group).push_back(satellite);
    for (const std::uint32_t satellite : congested) {
      for (const Crosslink& link : satellite_links_[satellite]) {
        if (group_indices_[link.to] == kOutsideGroup || cut_.is_on_source_side(group_indices_[link.to])) continue;
        // A link of the cut is saturated, so the other side must carry its flow.
        exit_capacities_[satellite] += link.capacity;
        exit_capacities_[link.to] -= link.capacity;
      }
    }
    for (const std::uint32_t satellite : whole_group) group_indices_[satellite] = kOutsideGroup;
    return congested;
  }

  const BargainingProblem& problem_;
  std::vector<std::vector<Flow>> satellite_flows_;
  std::vector<std::vector<Crosslink>> satellite_links_;
  std::vector<std::uint32_t> group_indices_;
  std::vector<double> fractions_;
  std::vector<BytesPerSecond> exit_capacities_;  ///< Out of the satellite's group, net of what enters the group there.
  std::vector<Group> groups_;
  MinCutSolver cut_;
  BargainingSolution solution_;
};

}  // namespace

BargainingSolution solve_bargaining(const BargainingProblem& problem) {
  return BargainingSolver(problem).solve_problem();
}

}  // namespace crossflow
