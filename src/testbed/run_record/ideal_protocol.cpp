#include "testbed/run_record/ideal_protocol.hpp"

#include <cmath>
#include <map>

#include "base/wire/symbol.hpp"
#include "mesh/allocation/mesh_graph.hpp"
#include "testbed/run_record/share_oracle.hpp"
#include "testbed/run_record/share_windows.hpp"

namespace crossflow {
namespace {

class IdealProtocol {
 public:
  IdealProtocol(const Scenario& scenario, double path_delay_s, double setup_time_s)
      : scenario_(scenario),
        capacities_(scenario),
        in_flight_fraction_(std::min(1.0, path_delay_s)),
        resume_delay_s_(setup_time_s - path_delay_s),
        seconds_(static_cast<std::size_t>(scenario.duration_s), std::vector<TenantSecond>(scenario.policy.size())) {}

  IdealScores compute_scores() && {
    double decoded_bytes = 0;
    double bound_bytes = 0;
    for (std::size_t second = 0; second < seconds_.size(); ++second) {
      add_arrivals(second);
      assign_shares(second);
      send_packets(seconds_[second]);
      const TenantSecond total = sum_tenants(seconds_[second]);
      decoded_bytes += total.decoded;
      bound_bytes += total.share;
    }
    if (bound_bytes < 1) return {};
    const std::optional<ShareWindow> window = score_windows(seconds_).worst_window;
    return {decoded_bytes / bound_bytes, window ? std::optional(window->ratio) : std::nullopt,
            saturated_bytes_ / bound_bytes};
  }

 private:
  struct Flow {
    OracleFlow terms;
    double unsent_bytes = 0;
    double in_flight_bytes = 0;
    double resume_time_s = 0;
    // Of the current second.
    double share_bytes = 0;
    double usable_bytes = 0;
    bool has_path = false;
  };

  void add_arrivals(std::size_t second) {
    for (const ScenarioTransfer& transfer : scenario_.transfers) {
      if (transfer.duplicate_of || std::ceil(std::max(0.0, transfer.start_s)) != second) continue;
      const auto tenant = scenario_.policy.find(transfer.tenant);
      const std::size_t tenant_index = std::distance(scenario_.policy.begin(), tenant);
      const TenantTerms& terms = tenant->second.get_terms(scenario_.nodes[transfer.node].domain);
      Flow& flow = flows_[{transfer.node, tenant_index}];
      flow.terms = {transfer.node, tenant_index, terms.weight, terms.min_rate.to_bytes_per_second()};
      flow.unsent_bytes += transfer.size_bytes;
    }
    std::erase_if(flows_,
                  [](const auto& entry) { return entry.second.unsent_bytes + entry.second.in_flight_bytes < 1; });
  }

  void assign_shares(std::size_t second) {
    std::vector<OracleFlow> demands;
    for (auto& [key, flow] : flows_) {
      flow.terms.demand = flow.unsent_bytes + flow.in_flight_bytes;
      demands.push_back(flow.terms);
    }
    const std::vector<IntervalShares> intervals =
        compute_second_shares(capacities_, second, demands, scenario_.policy.size());
    for (std::size_t index = 0; auto& [key, flow] : flows_) {
      flow.share_bytes = flow.usable_bytes = 0;
      flow.has_path = false;
      for (const auto& [start_s, end_s, shares] : intervals) {
        const FlowShare& share = shares[index];
        if (!share.has_path) flow.resume_time_s = end_s + resume_delay_s_;
        flow.has_path |= share.has_path;
        flow.share_bytes += share.bytes;
        flow.usable_bytes += share.bytes * std::clamp((end_s - flow.resume_time_s) / (end_s - start_s), 0.0, 1.0);
        if (share.is_saturated) saturated_bytes_ += share.bytes;
      }
      ++index;
    }
  }

  void send_packets(std::vector<TenantSecond>& tenants) {
    const SymbolFormat format{scenario_.mtu};
    for (const auto& [key, flow] : flows_) tenants[flow.terms.tenant_index].share += flow.share_bytes;
    for (auto& [key, flow] : flows_) {
      TenantSecond& tenant = tenants[flow.terms.tenant_index];
      const double payload_fraction = std::floor(tenant.share / format.get_datagram_bytes()) *
                                      format.get_symbol_bytes() / std::max(1.0, tenant.share);
      const bool is_demand_met = flow.usable_bytes + 1 >= flow.terms.demand;
      const double sent_bytes =
          is_demand_met ? flow.unsent_bytes : std::min(flow.unsent_bytes, flow.usable_bytes * payload_fraction);
      tenant.demand += flow.terms.demand;
      if (flow.has_path) tenant.reachable_demand += flow.terms.demand;
      tenant.decoded += flow.in_flight_bytes + sent_bytes * (1 - in_flight_fraction_);
      flow.in_flight_bytes = sent_bytes * in_flight_fraction_;
      flow.unsent_bytes -= sent_bytes;
    }
  }

  const Scenario& scenario_;
  LinkCapacities capacities_;
  double in_flight_fraction_;  // Of the bytes that are sent in a second, at its end.
  double resume_delay_s_;
  std::vector<std::vector<TenantSecond>> seconds_;
  std::map<std::pair<NodeIndex, std::size_t>, Flow> flows_;
  double saturated_bytes_ = 0;
};

/// Returns nullopt if no satellite has a path at `time_s`.
std::optional<double> find_max_path_delay_s(const Scenario& scenario, double time_s) {
  const auto ground = static_cast<std::uint32_t>(scenario.nodes.size());
  std::vector<PathArc> reversed_arcs;
  for (const ScenarioLink& link : scenario.links) {
    if (time_s < link.start_s || time_s >= link.end_s || !link.conditions.rate.is_positive()) continue;
    const double delay_s = to_seconds(link.conditions.delay + scenario.mtu / link.conditions.rate);
    if (scenario.nodes[link.b.node].role == Role::Station) {
      reversed_arcs.push_back({ground, link.a.node, delay_s + to_seconds(scenario.backhaul_delay)});
    } else {
      reversed_arcs.insert(reversed_arcs.end(),
                           {{link.a.node, link.b.node, delay_s}, {link.b.node, link.a.node, delay_s}});
    }
  }
  const PathTree paths = find_shortest_paths(ground + 1, reversed_arcs, ground);
  return paths.vertices.size() > 1 ? std::optional(paths.distances[paths.vertices.back()]) : std::nullopt;
}

}  // namespace

double compute_path_delay_s(const Scenario& scenario) {
  std::vector<double> delays_s;
  for (std::size_t second = 0; second < scenario.duration_s; ++second) {
    if (const std::optional<double> delay_s = find_max_path_delay_s(scenario, second)) delays_s.push_back(*delay_s);
  }
  std::ranges::sort(delays_s);
  return delays_s.empty() ? 0 : delays_s[delays_s.size() / 2];
}

IdealScores score_ideal_protocol(const Scenario& scenario, double path_delay_s, double setup_time_s) {
  return IdealProtocol(scenario, path_delay_s, setup_time_s).compute_scores();
}

}  // namespace crossflow
