#include "mesh/allocation/local_round.hpp"

#include <utility>

#include "mesh/allocation/flow_costs.hpp"
#include "mesh/allocation/tenant_accounts.hpp"

namespace crossflow {
namespace {

/// A queue takes at most a fifth of the tenants' planned rates, because other domains may have caused it.
constexpr std::int64_t kQueueValue = 13 * kTierCost / 2;
// These exceed every tier, so only a new backlog or the data of other domains can exceed a border's rate.
constexpr std::int64_t kOvershootCost = 18 * kTierCost;
constexpr std::int64_t kStartValue = 21 * kTierCost;
constexpr std::int64_t kInflowValue = 24 * kTierCost;
static_assert(kInflowValue < std::int64_t{1} << 32, "FlowArc::cost has this limit");
/// A new backlog starts at this multiple of its share, which makes up for its wait.
constexpr double kStartRateFactor = 1.5;
/// No domain can reserve the bottleneck, so the starts of all its tenants take at most this part of it.
constexpr double kMaxStartCutFraction = 0.15;
/// The starts of all domains together offer at most this multiple of it.
constexpr double kMaxStartLoad = 3;
/// A tenant's part of a surplus follows its planned rate, plus this much of its part of the domain's exits by weight.
constexpr double kSurplusWeightFraction = 0.3;

/// True if no bottleneck limits the satellite's flows.
bool has_unlimited_level(const SatelliteAllocation& satellite) {
  return std::isinf(satellite.rate_per_weight.to_bytes_per_second());
}

BytesPerSecond compute_max_start_rate(const RoundOutput& plan, const SatelliteAllocation& satellite) {
  return std::min(kMaxStartCutFraction, kMaxStartLoad * plan.member_fraction) * satellite.cut_rate;
}

TenantAccount get_account(const RoundOutput& plan, TenantKey tenant) {
  const auto account = plan.accounts.find(tenant);
  return account != plan.accounts.end() ? account->second : TenantAccount{};
}

PortAllocation& find_or_add_port(SatelliteAllocation& satellite, PortIndex port) {
  const auto position = std::ranges::find(satellite.ports, port, &PortAllocation::port);
  return position != satellite.ports.end() ? *position : satellite.ports.emplace_back(PortAllocation{port});
}

///   ground --(tiers)--> pool --(files)--> member --(links and borders)--> ground, and ground --(borders)--> member
class LocalSolver {
 public:
  LocalSolver(const RoundInput& input, const std::vector<bool>& is_member, RoundOutput plan)
      : input_(input),
        is_member_(is_member),
        period_(to_seconds(input.period)),
        ground_(static_cast<std::uint32_t>(input.satellites.size())),
        round_{std::move(plan)} {}

  LocalRound solve_round() {
    add_link_arcs();
    for (std::uint32_t index = 0; index < ground_; ++index) {
      if (!is_member_[index]) continue;
      add_queue_arc(index);
      add_file_arcs(index);
    }
    add_tenant_arcs();
    const Circulation circulation = solve_circulation(vertex_count_, ground_, arcs_);
    round_.output.pivot_count = circulation.pivot_count;
    write_ports(circulation.flows);
    write_grants(circulation.flows);
    divide_spare_rates();
    return std::move(round_);
  }

 private:
  struct Pool {
    std::uint32_t vertex = 0;
    double weight = 0;
    BytesPerSecond planned_rate = 0;
    BytesPerSecond start_rate = 0;
    BytesPerSecond demand = 0;
    BytesPerSecond granted_rate = 0;
    bool is_limited = true;  ///< The plan has found a bottleneck for each of its flows.
  };
  struct Flow {
    std::uint32_t satellite = 0;
    Grant grant;
    std::size_t first_arc = 0;  ///< For the oldest file.
    std::size_t end_arc = 0;
  };

  Pool& find_or_add_pool(TenantKey tenant) {
    const auto [pool, is_new] = pools_.try_emplace(tenant, Pool{vertex_count_});
    vertex_count_ += is_new;
    return pool->second;
  }

  /// Link i has the arcs 2i and 2i + 1.
  void add_link_arcs() {
    std::vector<SatelliteAllocation>& satellites = round_.output.satellites;
    std::vector<FlowArc> inflow_arcs;
    std::vector<PathArc> reversed_arcs;
    for (const MeshLink& link : list_mesh_links(input_.satellites)) {
      const bool is_to_member = link.to != ground_ && is_member_[link.to];
      if (!is_member_[link.from] && !is_to_member) continue;
      const PortAllocation& port = find_or_add_port(satellites[link.from], link.port);
      const BytesPerSecond planned_rate = std::min(link.capacity, port.rate.to_bytes_per_second());
      const std::int64_t cost = compute_link_cost(link, input_.satellites[link.from].id);
      if (!is_member_[link.from]) {
        if (planned_rate > 0) inflow_arcs.push_back({ground_, link.to, planned_rate, -kInflowValue});
      } else if (link.to == ground_ || is_to_member) {
        append_link_arcs(link, cost, round_.output.fading_link_rate, ground_, arcs_);
        exit_capacity_ += link.to == ground_ ? link.capacity : 0;
        reversed_arcs.push_back({link.to, link.from, 1});
        links_.push_back(link);
      } else if (const std::optional<std::int64_t> peer_cost = satellites[link.to].ground_cost) {
        arcs_.push_back({link.from, ground_, planned_rate, 0});
        arcs_.push_back({link.from, ground_, link.capacity - planned_rate, kOvershootCost + cost + *peer_cost});
        exit_capacity_ += planned_rate;
        reversed_arcs.push_back({ground_, link.from, 1});
        links_.push_back(link);
      }
    }
    arcs_.insert(arcs_.end(), inflow_arcs.begin(), inflow_arcs.end());
    const PathTree paths = find_shortest_paths(ground_ + 1, reversed_arcs, ground_);
    for (std::uint32_t index = 0; index < ground_; ++index) satellites[index].has_path = paths.is_reachable(index);
  }

  void add_queue_arc(std::uint32_t index) {
    const double excess_bytes =
        input_.satellites[index].queued_bytes - round_.output.satellites[index].target_queue_bytes;
    const BytesPerSecond excess = excess_bytes / compute_queue_correction_seconds(input_);
    if (excess > 0) arcs_.push_back({ground_, index, excess, -kQueueValue});
    if (excess < 0) arcs_.push_back({index, ground_, -excess, kTierCost / 2});
  }

  void add_file_arcs(std::uint32_t index) {
    SatelliteAllocation& satellite = round_.output.satellites[index];
    const std::vector<Grant> planned_grants = std::exchange(satellite.grants, {});
    for (const Grant& grant : planned_grants)
      find_or_add_pool(grant.tenant).planned_rate +=
          (grant.next_file_rate + grant.oldest_file_rate).to_bytes_per_second();
    const std::uint32_t source_vertex = add_source_vertex(input_, index, vertex_count_, arcs_);
    for (FlowState state : input_.satellites[index].flows) {
      if (state.classes.empty() || !satellite.has_path) continue;
      Pool& pool = find_or_add_pool(state.tenant);
      const BytesPerSecond start_rate = compute_start_rate(round_.output, satellite, state);
      max_start_rate_ = std::max(max_start_rate_, compute_max_start_rate(round_.output, satellite));
      pool.weight = state.weight;
      pool.start_rate = std::max(pool.start_rate, start_rate);
      pool.demand += state.get_demand_bytes() / period_;
      pool.is_limited &= !has_unlimited_level(satellite);
      const auto planned = std::ranges::find(planned_grants, state.tenant, &Grant::tenant);
      Flow flow{index, planned != planned_grants.end() ? *planned : Grant{state.tenant}, arcs_.size()};
      if (start_rate > 0 && planned == planned_grants.end()) flow.grant.deadline_advance = kMaxDeadlineAdvance;
      const auto add_arc = [&](std::uint32_t rank, double byte_count) {
        arcs_.push_back({pool.vertex, source_vertex, byte_count / period_, compute_rank_cost(rank)});
      };
      const std::uint32_t first_rank = state.classes.front().rank / kRanksPerPriority * kRanksPerPriority;
      const double oldest_bytes =
          std::min(flow.grant.oldest_file_rate.to_bytes_per_second() * period_, state.get_demand_bytes());
      add_arc(first_rank, oldest_bytes);
      state.subtract_grant(0, oldest_bytes);
      const double early_bytes =
          std::min(flow.grant.early_rate.to_bytes_per_second() * period_, state.get_demand_bytes());
      if (early_bytes > 0) add_arc(first_rank + 1, early_bytes);
      state.subtract_grant(early_bytes, 0);
      for (const DemandClass& demand : state.classes) add_arc(demand.rank, demand.bytes);
      flow.end_arc = arcs_.size();
      flows_.push_back(flow);
    }
  }

  /// A shortage is divided in proportion to the planned rates, and a surplus by weight.
  void add_tenant_arcs() {
    double total_weight = 0;
    BytesPerSecond total_start_rate = 0;
    for (const auto& [tenant, pool] : pools_) {
      total_weight += pool.weight;
      total_start_rate += std::min(pool.start_rate, pool.demand);
    }
    for (auto& [tenant, pool] : pools_) {
      if (pool.demand == 0) continue;
      if (total_start_rate > max_start_rate_)
        pool.start_rate = std::min(pool.start_rate, pool.demand) * max_start_rate_ / total_start_rate;
      if (pool.start_rate > 0) arcs_.push_back({ground_, pool.vertex, pool.start_rate, -kStartValue});
      const BytesPerSecond surplus_unit =
          (pool.planned_rate + kSurplusWeightFraction * exit_capacity_ * pool.weight / total_weight) / 2;
      std::int64_t tier = std::ssize(kTierFractions) + 1;
      for (const double fraction : kTierFractions) {
        const BytesPerSecond rate = fraction * (tier > kSurplusTierCount ? pool.planned_rate : surplus_unit);
        if (rate > 0) arcs_.push_back({ground_, pool.vertex, rate, -tier * kTierCost});
        --tier;
      }
      arcs_.push_back({ground_, pool.vertex, pool.demand, -kTierCost});
    }
  }

  void write_ports(std::span<const BytesPerSecond> arc_rates) {
    for (SatelliteAllocation& satellite : round_.output.satellites) {
      for (PortAllocation& port : satellite.ports) port.rate = {};
    }
    for (std::size_t index = 0; index < links_.size(); ++index) {
      find_or_add_port(round_.output.satellites[links_[index].from], links_[index].port).rate =
          Rate::from_bytes_per_second(arc_rates[2 * index] + arc_rates[2 * index + 1]);
    }
    for (SatelliteAllocation& satellite : round_.output.satellites)
      std::erase_if(satellite.ports,
                    [](const PortAllocation& port) { return (port.rate + port.spare_rate).is_zero(); });
  }

  void write_grants(std::span<const BytesPerSecond> arc_rates) {
    for (auto [satellite, grant, first_arc, end_arc] : flows_) {
      grant.oldest_file_rate = Rate::from_bytes_per_second(arc_rates[first_arc]);
      grant.next_file_rate = {};
      for (std::size_t arc = first_arc + 1; arc < end_arc; ++arc)
        grant.next_file_rate += Rate::from_bytes_per_second(arc_rates[arc]);
      const Rate rate = grant.next_file_rate + grant.oldest_file_rate;
      pools_[grant.tenant].granted_rate += rate.to_bytes_per_second();
      if (rate.is_positive()) round_.output.satellites[satellite].grants.push_back(grant);
    }
    for (const auto& [tenant, pool] : pools_) {
      // The plan does not count a new backlog's share as owed either, and idle capacity is part of no share.
      const BytesPerSecond excess = std::max(0.0, pool.granted_rate - pool.planned_rate);
      const BytesPerSecond start_rate = round_.start_rates[tenant] = std::min(excess, pool.start_rate);
      const BytesPerSecond free_rate = pool.is_limited ? start_rate : excess;
      const BytesPerSecond owed_rate = get_account(round_.output, tenant).is_backlogged
                                           ? pool.planned_rate
                                           : std::min(pool.planned_rate, pool.demand);
      round_.unused_rates[tenant] = owed_rate + free_rate - pool.granted_rate;
    }
  }

  /// The plan offers the same spare capacity to every satellite.
  void divide_spare_rates() {
    std::vector<bool> is_source(ground_);
    for (const Flow& flow : flows_) is_source[flow.satellite] = true;
    const double fraction = 1 / std::max(1.0, static_cast<double>(std::ranges::count(is_source, true)));
    for (SatelliteAllocation& satellite : round_.output.satellites) {
      for (PortAllocation& port : satellite.ports) port.spare_rate = fraction * port.spare_rate;
      for (StartRoute& route : satellite.start_routes) route.rate = fraction * route.rate;
    }
  }

  const RoundInput& input_;
  const std::vector<bool>& is_member_;
  double period_;
  std::uint32_t ground_;  ///< The satellites' vertices precede this one, and the pools' follow it.
  std::uint32_t vertex_count_ = ground_ + 1;
  LocalRound round_;
  std::vector<MeshLink> links_;  ///< From the members.
  BytesPerSecond exit_capacity_ = 0;
  BytesPerSecond max_start_rate_ = 0;  ///< Of all tenants together.
  std::map<TenantKey, Pool> pools_;
  std::vector<Flow> flows_;
  std::vector<FlowArc> arcs_;
};

}  // namespace

BytesPerSecond compute_start_rate(const RoundOutput& plan, const SatelliteAllocation& satellite,
                                  const FlowState& flow) {
  if (!may_start_locally(get_account(plan, flow.tenant)) || has_unlimited_level(satellite)) return 0;
  const auto share = std::ranges::lower_bound(plan.shares, flow.tenant, {}, &TenantShare::tenant);
  const Rate used_rate = share != plan.shares.end() && share->tenant == flow.tenant ? share->rate : Rate();
  const BytesPerSecond rate =
      kStartRateFactor * flow.weight * satellite.rate_per_weight.to_bytes_per_second() + flow.min_rate;
  return std::clamp(rate - used_rate.to_bytes_per_second(), 0.0, compute_max_start_rate(plan, satellite));
}

LocalRound solve_local_round(const RoundInput& input, const std::vector<bool>& is_member, RoundOutput plan) {
  return LocalSolver(input, is_member, std::move(plan)).solve_round();
}

}  // namespace crossflow
