#include "mesh/bargaining/nash_shares.hpp"

#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "mesh/bargaining/excess_router.hpp"
#include "mesh/bargaining/minimum_rates.hpp"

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
  /// If `has_divided_min_rates`, each flow's min_rate is its own, and not its tenant's.
  BargainingSolver(const BargainingProblem& problem, bool has_divided_min_rates)
      : problem_(problem),
        has_divided_min_rates_(has_divided_min_rates),
        satellite_flows_(problem.downlink_capacities.size()),
        satellite_links_(satellite_flows_.size()),
        is_in_group_(satellite_flows_.size()),
        fractions_(problem.remote_usage.size(), 1),
        router_(satellite_flows_.size(), problem.crosslinks) {
    for (const Flow& flow : problem.flows) satellite_flows_[flow.satellite].push_back(flow);
    for (const Crosslink& link : problem.crosslinks) satellite_links_[link.from].push_back(link);
    solution_.levels.assign(satellite_flows_.size(), -1);
    solution_.usage.resize(fractions_.size());
  }

  BargainingSolution solve_problem() {
    update_fractions();
    // A fleet without a congested part then needs only one maximum flow.
    exit_capacities_ = problem_.downlink_capacities;
    groups_.assign(1, Group(satellite_flows_.size()));
    std::iota(groups_[0].begin(), groups_[0].end(), 0);
    refine_fractions();
    for (int decomposition = 1;; ++decomposition) {
      decompose_fleet();
      if (decomposition == kMaxDecompositions || update_fractions() < kFractionTolerance) break;
      refine_fractions();
    }
    for (const Flow& flow : problem_.flows) {
      solution_.flow_rates.push_back(get_rate(flow));
      solution_.flow_terms.push_back(get_used_terms(flow));
    }
    return solution_;
  }

 private:
  using Flow = BargainingProblem::Flow;
  using Crosslink = BargainingProblem::Crosslink;
  using Group = std::vector<std::uint32_t>;

  using Terms = BargainingSolution::FlowTerms;

  /// The cuts seldom move, so most iterations need no maximum flow.
  void refine_fractions() {
    for (int update = 0; update < kMaxFractionUpdates; ++update) {
      for (const Group& group : groups_) assign_level(group);
      if (update_fractions() < kFractionTolerance / 2) break;
    }
  }

  static BytesPerSecond get_entitlement(const Terms& terms, double level) {
    return level < 0 ? terms.min_rate * (1 + level) : terms.min_rate + terms.weight * level;
  }

  [[nodiscard]] Terms get_terms(const Flow& flow) const {
    const double fraction = fractions_[flow.tenant];
    return {fraction * flow.weight, (has_divided_min_rates_ ? 1 : fraction) * flow.min_rate};
  }

  [[nodiscard]] BytesPerSecond get_rate(const Flow& flow) const {
    return std::min(flow.demand, get_entitlement(get_terms(flow), solution_.levels[flow.satellite]));
  }

  [[nodiscard]] Terms get_used_terms(const Flow& flow) const {
    Terms terms = get_terms(flow);
    terms.min_rate = std::min(terms.min_rate, flow.demand);
    if (const double level = solution_.levels[flow.satellite]; level > 0 && level < kInfinity)
      terms.weight = std::min(terms.weight, (flow.demand - terms.min_rate) / level);
    return terms;
  }

  /// Returns the fraction at which the flow gets its demand.
  [[nodiscard]] double get_required_fraction(const Flow& flow) const {
    const BytesPerSecond own_rate = has_divided_min_rates_ ? flow.min_rate : 0;
    if (own_rate > 0 && flow.demand < own_rate + 1) return 0;
    const BytesPerSecond entitlement =
        get_entitlement({flow.weight, flow.min_rate - own_rate}, solution_.levels[flow.satellite]);
    return entitlement > 0 ? (flow.demand - own_rate) / entitlement : kInfinity;
  }

  /// Divides each tenant's bargaining power between its flows. Returns the largest relative change.
  double update_fractions() {
    std::vector<std::vector<double>> required_fractions(fractions_.size());
    for (const Flow& flow : problem_.flows) required_fractions[flow.tenant].push_back(get_required_fraction(flow));
    double max_change = 0;
    for (std::size_t tenant = 0; tenant < fractions_.size(); ++tenant) {
      const auto [fraction, usage] =
          divide_fractions(std::move(required_fractions[tenant]), problem_.remote_usage[tenant]);
      solution_.usage[tenant] = usage;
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
          const Terms terms = get_terms(flow);
          const BytesPerSecond rate = get_entitlement(terms, level);
          total_rate += std::min(rate, flow.demand);
          if (rate < flow.demand) slope += level < 0 ? terms.min_rate : terms.weight;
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
    std::vector<BytesPerSecond> excesses;
    for (const std::uint32_t satellite : group) {
      is_in_group_[satellite] = true;
      excesses.push_back(-exit_capacities_[satellite]);
      for (const Flow& flow : satellite_flows_[satellite]) excesses.back() += get_rate(flow);
    }
    router_.route_supplies(group, excesses);

    const Group whole_group = std::exchange(group, {});
    Group congested;
    for (const std::uint32_t satellite : whole_group)
      (router_.is_on_source_side(satellite) ? congested : group).push_back(satellite);
    for (const std::uint32_t satellite : congested) {
      for (const Crosslink& link : satellite_links_[satellite]) {
        if (!is_in_group_[link.to] || router_.is_on_source_side(link.to)) continue;
        // A link of the cut is saturated, so the other side must carry its flow.
        exit_capacities_[satellite] += link.capacity;
        exit_capacities_[link.to] -= link.capacity;
      }
    }
    for (const std::uint32_t satellite : whole_group) is_in_group_[satellite] = false;
    return congested;
  }

  const BargainingProblem& problem_;
  bool has_divided_min_rates_;
  std::vector<std::vector<Flow>> satellite_flows_;
  std::vector<std::vector<Crosslink>> satellite_links_;
  std::vector<bool> is_in_group_;
  std::vector<double> fractions_;
  std::vector<BytesPerSecond> exit_capacities_;  ///< Out of the satellite's group, net of what enters the group there.
  std::vector<Group> groups_;
  ExcessRouter router_;
  BargainingSolution solution_;
};

bool is_short(BytesPerSecond rate, const Guarantee& guarantee) {
  return rate < (1 - 2 * kFractionTolerance) * guarantee.owed_rate;
}

}  // namespace

BargainingSolution solve_bargaining(const BargainingProblem& problem) {
  BargainingSolution equal_split = BargainingSolver(problem, /*has_divided_min_rates=*/false).solve_problem();
  const std::vector<Guarantee> guarantees = list_guarantees(problem);
  for (const Guarantee& guarantee : guarantees)
    equal_split.min_rate_usage[{guarantee.tenant, guarantee.min_rate}] = guarantee.usage;
  const auto is_unmet = [&](const Guarantee& guarantee) {
    BytesPerSecond rate = 0;
    for (const std::size_t index : guarantee.flow_indices)
      rate += std::min(equal_split.flow_rates[index], equal_split.flow_terms[index].min_rate);
    return is_short(rate, guarantee);
  };
  if (std::ranges::none_of(guarantees, is_unmet)) return equal_split;

  const std::vector<BytesPerSecond> totals = compute_feasible_totals(problem, guarantees);
  const std::vector<BytesPerSecond> min_rates = divide_guarantees(problem, guarantees, totals);
  BargainingProblem divided = problem;
  for (std::size_t index = 0; BargainingProblem::Flow & flow : divided.flows) flow.min_rate = min_rates[index++];
  BargainingSolution solution = BargainingSolver(divided, /*has_divided_min_rates=*/true).solve_problem();

  solution.min_rate_usage = std::move(equal_split.min_rate_usage);
  for (std::size_t index = 0; index < guarantees.size(); ++index) {
    const Guarantee& guarantee = guarantees[index];
    if (!is_short(totals[index], guarantee)) continue;
    // Other groups take over what these links cannot carry.
    solution.min_rate_usage[{guarantee.tenant, guarantee.min_rate}] = {0, totals[index] / guarantee.min_rate};
    for (const std::size_t flow : guarantee.flow_indices) {
      solution.flow_terms[flow].min_rate +=
          (guarantee.owed_rate - totals[index]) / static_cast<double>(guarantee.flow_indices.size());
    }
  }
  return solution;
}

}  // namespace crossflow
