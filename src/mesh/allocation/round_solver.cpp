#include "mesh/allocation/round_solver.hpp"

#include <cmath>
#include <limits>
#include <numeric>
#include <tuple>

#include "mesh/allocation/backhaul_claims.hpp"
#include "mesh/allocation/early_rates.hpp"
#include "mesh/allocation/flow_costs.hpp"
#include "mesh/allocation/spare_routes.hpp"
#include "mesh/allocation/start_routes.hpp"
#include "mesh/allocation/tenant_accounts.hpp"

namespace crossflow {
namespace {

/// In version 0.3.0, a file of half the size is worth a detour of four hops.
constexpr std::int64_t kWeakRankCost = 2 * kHopCost;
/// Parts of a tenant's floor rate. They precede every tier of any target.
constexpr std::array kFloorTierFractions = {0.15, 0.2, 0.25, 0.2, 0.1, 0.1};
constexpr std::int64_t kTierCount = std::ssize(kFloorTierFractions) + std::ssize(kTierFractions) + 1;
/// The highest part of a share that no account can take from a tenant without a shortfall. After headers, it is 0.86.
constexpr double kMaxFloorFraction = 0.9;
/// A crosslink with fades should carry only this part of a downlink's capacity. Several paths then supply each
/// downlink.
constexpr double kFadingLinkLoad = 0.35;
/// A tenant's oldest file gets this part of its rate, which is over a tenth of its share after headers.
constexpr double kOldestFileFraction = 0.125;
/// It leaves the rest of its satellite's links to the flow's shorter files.
constexpr double kMaxOldestFileLinkLoad = 0.5;
/// The queue in front of a bottleneck covers the jitter between rounds. That is a sum over the hops, so it grows with
/// the square root of the period. This is the queue, in seconds, for a period of one second.
constexpr double kQueueSeconds = 0.45;
/// The same for local rounds, whose borders add jitter.
constexpr double kLocalQueueSeconds = 0.56;
/// The queue is longer by this time if all links have fades.
constexpr double kFadeQueueSeconds = 0.4;
/// Satellites that get a path at the same time may together offer it this multiple of its rate.
constexpr double kFallbackLoad = 2;
/// A tenant that starts express bursts on all satellites at once may offer the downlinks this multiple of their rate.
constexpr double kExpressLoad = 3;
/// In promise 4, a backlog demands the rate that would deliver it within this time.
constexpr double kDemandSeconds = 1;

///   ground --(tiers)--> pool --(files)--> satellite --(links)--> ground, and ground <--(queue)--> satellite
class RoundSolver {
 public:
  explicit RoundSolver(const RoundInput& input)
      : input_(input),
        period_(to_seconds(input.period)),
        ground_(static_cast<std::uint32_t>(input.satellites.size())),
        links_(list_mesh_links(input.satellites)) {
    // A satellite whose last path is about to end must not fall back to the fewest hops.
    const PathTree paths = find_paths_to_ground();
    for (std::uint32_t index = 0; index < ground_; ++index)
      output_.satellites.push_back({.has_path = paths.is_reachable(index)});
    std::erase_if(links_, [](const MeshLink& link) { return link.capacity == 0; });
  }

  RoundOutput solve_round() {
    collect_flows();
    compute_shares();
    add_link_arcs();
    add_queue_arcs();
    add_tenant_arcs();
    add_file_arcs();
    const Circulation circulation = solve_circulation(vertex_count_, ground_, arcs_);
    output_.pivot_count = circulation.pivot_count;
    write_ports(circulation.flows);
    write_grants(circulation.flows);
    write_fallback_fractions();
    return std::move(output_);
  }

 private:
  struct Flow {
    const FlowState* state = nullptr;
    std::uint32_t satellite = 0;
    std::uint32_t tenant = 0;
    std::uint32_t pool = 0;
    std::size_t first_arc = 0;  ///< For the oldest file if `has_oldest_file`, and for `early_rates`.
    std::size_t first_class_arc = 0;
    std::size_t end_arc = 0;
    bool has_oldest_file = false;
    std::vector<EarlyRate> early_rates;
  };

  /// The flows of one tenant with equal terms. A share moves only between them, so a domain's terms serve its own data.
  struct Pool {
    std::uint32_t tenant = 0;
    BytesPerSecond share = 0;
  };

  [[nodiscard]] PathTree find_paths_to_ground() const {
    std::vector<PathArc> reversed_arcs;
    for (const MeshLink& link : links_) reversed_arcs.push_back({link.to, link.from, 1});
    return find_shortest_paths(ground_ + 1, reversed_arcs, ground_);
  }

  /// Lists the flows that have a path, and all tenants.
  void collect_flows() {
    const PathTree paths = find_paths_to_ground();
    std::map<TenantKey, TenantRound> tenants;
    for (const auto& [key, account] : input_.accounts) tenants[key].account = account;
    for (std::uint32_t satellite = 0; satellite < ground_; ++satellite) {
      for (const FlowState& flow : input_.satellites[satellite].flows) {
        TenantRound& tenant = tenants[flow.tenant];
        if (!paths.is_reachable(satellite)) {
          tenant.unreachable_bytes += flow.get_demand_bytes();
          continue;
        }
        tenant.weight = std::max(tenant.weight, flow.weight);
        tenant.demand_bytes += flow.get_demand_bytes();
        tenant.express_bytes += flow.express_bytes;
        tenant.unused_bytes += flow.unused_bytes;
        tenant.start_bytes += flow.start_bytes;
        if (flow.get_demand_bytes() + flow.express_bytes + flow.pending_bytes + flow.start_bytes > 0)
          flows_.push_back({&flow, satellite});
      }
    }
    for (const auto& [key, tenant] : tenants) tenants_.emplace_back(tenant).key = key;
    std::map<std::tuple<TenantKey, double, BytesPerSecond>, std::uint32_t> pool_indices;
    for (Flow& flow : flows_) {
      const auto tenant = std::ranges::lower_bound(tenants_, flow.state->tenant, {}, &TenantRound::key);
      flow.tenant = static_cast<std::uint32_t>(tenant - tenants_.begin());
      flow.pool = pool_indices.try_emplace({tenant->key, flow.state->weight, flow.state->min_rate}, pools_.size())
                      .first->second;
      if (flow.pool == pools_.size()) pools_.push_back({flow.tenant});
    }
  }

  [[nodiscard]] TenantUsage get_remote_usage(TenantKey tenant, BytesPerSecond min_rate) const {
    const auto usage = input_.remote_usage.find({tenant, min_rate});
    return usage == input_.remote_usage.end() ? TenantUsage{} : usage->second;
  }

  void compute_shares() {
    BargainingProblem problem{.downlink_capacities = std::vector<BytesPerSecond>(ground_)};
    BytesPerSecond capacity = 0;
    for (const MeshLink& link : links_) {
      if (link.to == ground_) {
        problem.downlink_capacities[link.from] += link.capacity;
        capacity += link.capacity;
      } else {
        problem.crosslinks.push_back({link.from, link.to, link.capacity});
      }
    }
    // A limited source is a further satellite, behind a crosslink of that rate.
    std::vector<std::uint32_t> sources(ground_);
    for (std::uint32_t index = 0; index < ground_; ++index) {
      sources[index] = index;
      if (!has_source_limit(input_, input_.satellites[index])) continue;
      sources[index] = static_cast<std::uint32_t>(problem.downlink_capacities.size());
      problem.downlink_capacities.push_back(0);
      problem.crosslinks.push_back({sources[index], index, input_.satellites[index].max_source_rate});
    }
    for (const Flow& flow : flows_) {
      const BytesPerSecond demand = (flow.state->get_demand_bytes() + flow.state->express_bytes) / period_;
      problem.flows.push_back({sources[flow.satellite], flow.tenant, flow.state->weight, flow.state->min_rate, demand});
    }
    for (const TenantRound& tenant : tenants_) problem.remote_usage.push_back(get_remote_usage(tenant.key, 0));
    for (const Flow& flow : flows_) {
      if (!(flow.state->min_rate > 0)) continue;
      problem.remote_min_rate_usage[{flow.tenant, flow.state->min_rate}] =
          get_remote_usage(flow.state->tenant, flow.state->min_rate);
    }

    BargainingSolution solution = solve_bargaining(problem);
    levels_.assign(solution.levels.begin(), solution.levels.begin() + ground_);
    for (std::uint32_t index = 0; index < ground_; ++index) {
      output_.satellites[index].rate_per_weight =
          Rate::from_bytes_per_second(std::max(0.0, solution.levels[sources[index]]));
      output_.satellites[index].max_express_rate = Rate::from_bytes_per_second(kExpressLoad * capacity / ground_);
    }
    levels_.push_back(std::numeric_limits<double>::infinity());
    for (std::size_t index = 0; const Flow& flow : flows_) {
      const BytesPerSecond rate = solution.flow_rates[index];
      const auto [weight, min_rate] = solution.flow_terms[index++];
      TenantRound& tenant = tenants_[flow.tenant];
      tenant.share += rate;
      if (const double level = std::max(0.0, solution.levels[sources[flow.satellite]]); std::isfinite(level))
        tenant.max_share = std::max(tenant.max_share, flow.state->weight * level + flow.state->min_rate);
      pools_[flow.pool].share += rate;
      CutLoad& load = cut_loads_[levels_[flow.satellite]];
      load = {load.weight + weight, load.min_rate + min_rate, load.rate + rate};
    }
    for (std::uint32_t index = 0; index < ground_; ++index) {
      const auto load = cut_loads_.find(levels_[index]);
      output_.satellites[index].cut_rate = load == cut_loads_.end() ? 0 : load->second.rate;
    }
    for (std::size_t index = 0; index < tenants_.size(); ++index) {
      if (solution.usage[index] != TenantUsage{}) output_.usage[{tenants_[index].key, 0}] = solution.usage[index];
    }
    for (const auto& [key, usage] : solution.min_rate_usage)
      output_.usage[{tenants_[key.first].key, key.second}] = usage;
    compute_owed_rates(std::move(problem));
    open_accounts(tenants_, capacity, input_);
    compute_floor_rates(solution.flow_rates, capacity);
  }

  /// Credits arise in the whole fleet, so the flows behind one minimum cut repay only in proportion to its part of
  /// `capacity`. A second's delay on a fast satellite would otherwise take a narrow cut from its tenants for many.
  void compute_floor_rates(std::span<const BytesPerSecond> flow_shares, BytesPerSecond capacity) {
    for (std::size_t index = 0; const Flow& flow : flows_) {
      const double cut_fraction = std::min(1.0, cut_loads_[levels_[flow.satellite]].rate / capacity);
      tenants_[flow.tenant].floor_rate += kMaxFloorFraction * (1 - cut_fraction) * flow_shares[index++];
    }
    for (TenantRound& tenant : tenants_) {
      if (input_.has_strict_order) tenant.floor_rate = std::max(tenant.floor_rate, compute_shortfall_floor(tenant));
      tenant.floor_rate *= 1 - std::min(1.0, tenant.express_bytes / std::max(1.0, tenant.share * period_));
    }
  }

  /// Promise 4 counts a byte as demand until a station has it, and not only until it is granted.
  void compute_owed_rates(BargainingProblem problem) {
    for (std::size_t index = 0; const Flow& flow : flows_) {
      problem.flows[index++].demand = (flow.state->get_demand_bytes() + flow.state->pending_bytes) / kDemandSeconds +
                                      flow.state->express_bytes / period_;
    }
    const BargainingSolution solution = solve_bargaining(problem);
    for (std::size_t index = 0; const Flow& flow : flows_)
      tenants_[flow.tenant].owed_rate += solution.flow_rates[index++];
    for (TenantRound& tenant : tenants_) tenant.owed_rate = std::max(tenant.owed_rate, tenant.share);
  }

  [[nodiscard]] bool is_bottleneck(const MeshLink& link) const { return levels_[link.to] > levels_[link.from]; }

  /// Link i has the arcs 2i and 2i + 1.
  void add_link_arcs() {
    for (const MeshLink& link : links_) {
      if (link.to == ground_)
        output_.fading_link_rate = std::max(output_.fading_link_rate, kFadingLinkLoad * link.capacity);
    }
    std::vector<PathArc> reversed_arcs;
    for (const MeshLink& link : links_) {
      const std::int64_t cost = compute_link_cost(link, input_.satellites[link.from].id);
      append_link_arcs(link, cost, output_.fading_link_rate, ground_, arcs_);
      reversed_arcs.push_back({link.to, link.from, static_cast<double>(cost)});
    }
    // The simplex starts from the cheapest paths, and with every tenant at its target.
    const PathTree paths = find_shortest_paths(ground_ + 1, reversed_arcs, ground_);
    for (const std::uint32_t vertex : std::span(paths.vertices).subspan(1)) {
      arcs_[2 * paths.last_arcs[vertex]].initial_state = ArcState::InTree;
      output_.satellites[vertex].ground_cost = static_cast<std::int64_t>(paths.distances[vertex]);
    }
  }

  /// The one feedback loop on rates: a queue above its target is supply, and one below it is a sink.
  void add_queue_arcs() {
    const double fading_fraction = static_cast<double>(std::ranges::count_if(links_, &MeshLink::has_fades)) /
                                   std::max(1.0, static_cast<double>(links_.size()));
    const double queue_seconds = (input_.local_period ? kLocalQueueSeconds * std::sqrt(to_seconds(*input_.local_period))
                                                      : kQueueSeconds * std::sqrt(period_)) +
                                 kFadeQueueSeconds * fading_fraction;
    std::vector<double> target_bytes(ground_);
    for (const MeshLink& link : links_) {
      if (is_bottleneck(link)) target_bytes[link.from] += queue_seconds * link.capacity;
    }
    std::vector<double> inflow(ground_);
    for (const MeshLink& link : links_) {
      if (link.to != ground_ && levels_[link.from] <= levels_[link.to]) inflow[link.to] += link.capacity;
    }
    const double correction_seconds = compute_queue_correction_seconds(input_);
    for (std::uint32_t index = 0; index < ground_; ++index) {
      const SatelliteState& satellite = input_.satellites[index];
      // Only relayed data forms a queue.
      const double target = inflow[index] > 0 ? std::min(target_bytes[index], satellite.max_queue_bytes) : 0;
      output_.satellites[index].target_queue_bytes = target;
      const BytesPerSecond excess = (satellite.queued_bytes - target) / correction_seconds;
      if (excess > 0) arcs_.push_back({ground_, index, excess, -(kTierCount + 1) * kTierCost, ArcState::Saturated});
      if (excess < 0) arcs_.push_back({index, ground_, -excess, kTierCost / 2});
    }
  }

  void add_tenant_arcs() {
    for (std::uint32_t vertex = ground_ + 1; const Pool& pool : pools_) {
      const TenantRound& tenant = tenants_[pool.tenant];
      const double pool_fraction = tenant.share > 0 ? pool.share / tenant.share : 1;
      const BytesPerSecond floor_rate = pool_fraction * tenant.floor_rate;
      const BytesPerSecond target_rate = pool_fraction * tenant.target_rate;
      std::int64_t tier = kTierCount;
      const auto add_tier = [&](BytesPerSecond rate) {
        const ArcState state = tier > kSurplusTierCount ? ArcState::Saturated : ArcState::Empty;
        arcs_.push_back({ground_, vertex, rate, -tier-- * kTierCost, state});
      };
      for (const double fraction : kFloorTierFractions) add_tier(fraction * floor_rate);
      BytesPerSecond remaining_floor = floor_rate;
      for (const double fraction : kTierFractions) {
        const BytesPerSecond covered_rate = std::min(remaining_floor, fraction * target_rate);
        remaining_floor -= covered_rate;
        add_tier(fraction * target_rate - covered_rate);
      }
      add_tier(tenant.demand_bytes / period_);
      ++vertex;
    }
  }

  void select_oldest_files() {
    const auto get_order = [](const Flow* flow) {
      return std::pair(flow->state->classes.front().rank / kRanksPerPriority, flow->state->oldest_file_time);
    };
    std::vector<Flow*> oldest_flows(tenants_.size());
    for (Flow& flow : flows_) {
      if (flow.state->oldest_file_time == 0 || flow.state->classes.empty()) continue;
      Flow*& oldest = oldest_flows[flow.tenant];
      if (oldest == nullptr || get_order(&flow) < get_order(oldest)) oldest = &flow;
    }
    for (Flow* flow : oldest_flows) {
      if (flow != nullptr) flow->has_oldest_file = true;
    }
  }

  void assign_early_rates(std::span<const BytesPerSecond> exit_capacities) {
    BytesPerSecond downlink_capacity = 0;
    for (const MeshLink& link : links_) {
      if (link.to == ground_) downlink_capacity += link.capacity;
    }
    std::vector<FlowDemand> demands;
    for (const Flow& flow : flows_) {
      demands.push_back(
          {flow.tenant, flow.state->get_demand_bytes(), exit_capacities[flow.satellite], flow.state->urgency});
    }
    for (std::size_t index = 0; auto& rates : compute_early_rates(demands, tenants_, downlink_capacity))
      flows_[index++].early_rates = std::move(rates);
  }

  void add_file_arcs() {
    select_oldest_files();
    std::vector<BytesPerSecond> exit_capacities(ground_);
    for (const MeshLink& link : links_) exit_capacities[link.from] += link.capacity;
    vertex_count_ = static_cast<std::uint32_t>(ground_ + 1 + pools_.size());
    std::vector<std::uint32_t> source_vertices;
    for (std::uint32_t index = 0; index < ground_; ++index) {
      if (source_vertices.emplace_back(add_source_vertex(input_, index, vertex_count_, arcs_)) != index)
        exit_capacities[index] = std::min(exit_capacities[index], input_.satellites[index].max_source_rate);
    }
    if (input_.has_strict_order) assign_early_rates(exit_capacities);
    const std::int64_t rank_cost = input_.has_strict_order ? kRankCost : kWeakRankCost;
    for (Flow& flow : flows_) {
      const auto add_arc = [&](std::uint32_t rank, double byte_count) {
        arcs_.push_back({ground_ + 1 + flow.pool, source_vertices[flow.satellite], byte_count / period_,
                         compute_rank_cost(rank, rank_cost)});
      };
      flow.first_arc = arcs_.size();
      FlowState state = *flow.state;
      if (flow.has_oldest_file) {
        BytesPerSecond rate = kOldestFileFraction * tenants_[flow.tenant].target_rate;
        if (input_.has_strict_order && state.classes.size() > 1)
          rate = std::min(rate, kMaxOldestFileLinkLoad * exit_capacities[flow.satellite]);
        const double byte_count = std::min(rate * period_, state.get_demand_bytes());
        add_arc(state.classes.front().rank / kRanksPerPriority * kRanksPerPriority, byte_count);
        state.subtract_grant(0, byte_count);
      }
      for (const EarlyRate& early : flow.early_rates) {
        if (state.classes.empty()) break;
        const DemandClass demand = early.is_for_last_files ? state.classes.back() : state.classes.front();
        const std::uint32_t priority = demand.rank / kRanksPerPriority;
        const double byte_count =
            std::min(early.rate * period_, early.is_for_last_files ? demand.bytes : state.get_priority_bytes(priority));
        add_arc(std::min(demand.rank, priority * kRanksPerPriority + early.size_rank), byte_count);
        state.subtract_grant(early.is_for_last_files ? 0 : byte_count, early.is_for_last_files ? byte_count : 0);
      }
      flow.first_class_arc = arcs_.size();
      for (const DemandClass& demand : state.classes) add_arc(demand.rank, demand.bytes);
      flow.end_arc = arcs_.size();
    }
  }

  void write_ports(std::span<const BytesPerSecond> arc_rates) {
    std::vector<BytesPerSecond> rates(links_.size());
    for (std::size_t index = 0; index < links_.size(); ++index)
      rates[index] = arc_rates[2 * index] + arc_rates[2 * index + 1];
    write_start_routes(links_, rates, output_.satellites);
    const SpareRoutes spare = find_spare_routes(ground_, links_, rates);
    const auto claims = compute_backhaul_claims(input_.satellites, links_, rates, levels_, cut_loads_);
    for (std::size_t index = 0; index < links_.size(); ++index) {
      const MeshLink& link = links_[index];
      if (rates[index] + spare.link_rates[index] == 0) continue;
      SatelliteAllocation& satellite = output_.satellites[link.from];
      satellite.spare_port = spare.next_ports[link.from];
      satellite.ports.push_back({link.port, Rate::from_bytes_per_second(rates[index]),
                                 Rate::from_bytes_per_second(spare.link_rates[index]),
                                 is_bottleneck(link) && rates[index] >= link.capacity, claims[index]});
    }
  }

  void write_grants(std::span<const BytesPerSecond> arc_rates) {
    for (const Flow& flow : flows_) {
      Grant grant{.tenant = flow.state->tenant,
                  .deadline_advance = compute_deadline_advance(tenants_[flow.tenant].account)};
      for (std::size_t arc = flow.first_arc; arc < flow.end_arc; ++arc) {
        (flow.has_oldest_file && arc == flow.first_arc ? grant.oldest_file_rate : grant.next_file_rate) +=
            Rate::from_bytes_per_second(arc_rates[arc]);
        if (arc < flow.first_class_arc && !(flow.has_oldest_file && arc == flow.first_arc))
          grant.early_rate += Rate::from_bytes_per_second(arc_rates[arc]);
        tenants_[flow.tenant].granted_rate += arc_rates[arc];
      }
      if ((grant.next_file_rate + grant.oldest_file_rate).is_positive())
        output_.satellites[flow.satellite].grants.push_back(grant);
    }
    for (const TenantRound& tenant : tenants_) {
      output_.shares.push_back(
          {tenant.key, Rate::from_bytes_per_second(tenant.share), may_send_express(tenant.account)});
      if (const std::optional<TenantAccount> account = close_account(tenant, input_.period))
        output_.accounts[tenant.key] = *account;
    }
  }

  void write_fallback_fractions() {
    std::map<TenantKey, double> flow_counts;
    for (const SatelliteState& satellite : input_.satellites) {
      for (const FlowState& flow : satellite.flows) ++flow_counts[flow.tenant];
    }
    std::vector<double> weights(ground_);
    for (std::uint32_t index = 0; index < ground_; ++index) {
      for (const FlowState& flow : input_.satellites[index].flows)
        weights[index] += flow.weight / flow_counts[flow.tenant];
    }
    const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
    const auto source_count = static_cast<double>(ground_ - std::ranges::count(weights, 0.0));
    const double downlink_count =
        std::max(1.0, static_cast<double>(std::ranges::count(links_, ground_, &MeshLink::to)));
    for (std::uint32_t index = 0; index < ground_; ++index) {
      const double fraction = weights[index] > 0 ? weights[index] / total_weight : 1 / (source_count + 1);
      output_.satellites[index].fallback_fraction = std::min(1.0, kFallbackLoad * downlink_count * fraction);
      output_.satellites[index].downlink_weight = total_weight / downlink_count;
    }
  }

  const RoundInput& input_;
  double period_;
  std::uint32_t ground_;  ///< The satellites' vertices precede this one, and the pools' follow it.
  std::uint32_t vertex_count_ = 0;
  std::vector<MeshLink> links_;
  std::vector<Flow> flows_;
  std::vector<TenantRound> tenants_;  ///< Sorted by key.
  std::vector<double> levels_;        ///< By vertex, up to the ground.
  std::vector<Pool> pools_;
  std::map<double, CutLoad> cut_loads_;  ///< By level.
  std::vector<FlowArc> arcs_;
  RoundOutput output_;
};

}  // namespace

RoundOutput solve_round(const RoundInput& input) { return RoundSolver(input).solve_round(); }

}  // namespace crossflow
