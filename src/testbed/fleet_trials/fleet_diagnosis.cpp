#include "testbed/fleet_trials/fleet_diagnosis.hpp"

#include <fmt/ranges.h>

#include "base/core/format_units.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kTimelineStepSeconds = 5;
constexpr std::size_t kMaxListedSatellites = 8;

std::string format_amount(double bytes) { return format_bytes(std::llround(bytes)); }

/// Tabulates one tenant, or without `tenant_index` the whole fleet.
std::string format_timeline(const RunScores& scores, std::size_t start_s, std::size_t end_s,
                            std::optional<std::size_t> tenant_index) {
  std::string text = fmt::format("  {:>8}{:>12}{:>12}{:>12}{:>8}\n", "From", "Backlog",
                                 tenant_index ? "Share" : "Bound", "Decoded", "Ratio");
  for (std::size_t from_s = start_s; from_s < end_s; from_s += kTimelineStepSeconds) {
    std::vector<TenantSecond> samples;
    for (std::size_t second = from_s; second < std::min(end_s, from_s + kTimelineStepSeconds); ++second)
      samples.push_back(tenant_index ? scores.seconds[second][*tenant_index] : sum_tenants(scores.seconds[second]));
    const TenantSecond total = sum_tenants(samples);
    text += fmt::format("  {:>6} s{:>12}{:>12}{:>12}{:>8}\n", from_s, format_amount(samples.front().demand),
                        format_amount(total.share), format_amount(total.decoded),
                        total.share < 1 ? "-" : fmt::format("{:.3f}", total.decoded / total.share));
  }
  return text;
}

std::string format_satellites(const RunRecord& record, const ShareWindow& window) {
  struct FlowTotals {
    NodeIndex node = 0;
    std::size_t file_count = 0;
    double decoded_bytes = 0;
    double remaining_bytes = 0;
  };
  const Scenario& scenario = record.scenario;
  const std::string& tenant = record.scores.tenants[window.tenant_index];
  const std::size_t end_s = window.start_s + kShareWindowSeconds;
  std::vector<FlowTotals> flows(scenario.nodes.size());
  for (const ScenarioTransfer& transfer : scenario.transfers) {
    if (transfer.tenant != tenant || transfer.start_s >= end_s) continue;
    FlowTotals& flow = flows[transfer.node];
    flow.node = transfer.node;
    ++flow.file_count;
    flow.remaining_bytes += transfer.size_bytes;
  }
  for (const FlowProgress& progress : record.scores.progress) {
    if (progress.tenant_index != window.tenant_index || std::cmp_greater_equal(progress.second, end_s)) continue;
    flows[progress.node].remaining_bytes -= progress.decoded_bytes;
    if (std::cmp_greater_equal(progress.second, window.start_s))
      flows[progress.node].decoded_bytes += progress.decoded_bytes;
  }
  std::erase_if(flows, [](const FlowTotals& flow) { return flow.file_count == 0; });
  std::ranges::stable_sort(flows, std::greater(), &FlowTotals::remaining_bytes);

  std::string text = fmt::format("Its {} satellites, by the backlog at the end of the window:\n", flows.size());
  for (const FlowTotals& flow : std::span(flows).first(std::min(flows.size(), kMaxListedSatellites))) {
    const ScenarioNode& node = scenario.nodes[flow.node];
    const TenantTerms& terms = scenario.policy.at(tenant).get_terms(node.domain);
    text += fmt::format("  {} in {} (weight {}, minimum {}): {} files, {} decoded, {} left\n", node.name, node.domain,
                        terms.weight, format_rate(terms.min_rate), flow.file_count, format_amount(flow.decoded_bytes),
                        format_amount(flow.remaining_bytes));
  }
  return text;
}

}  // namespace

std::vector<std::string> list_fleet_traits(const RandomFleet& fleet) {
  const FleetParameters& parameters = fleet.parameters;
  const WorkloadParameters& workload = fleet.workload;
  const std::uint32_t satellite_count = parameters.get_satellite_count();
  const std::pair<std::string_view, bool> candidates[] = {
      {to_string(parameters.topology), true},
      {"2-9 satellites", satellite_count < 10},
      {"10-99 satellites", satellite_count >= 10 && satellite_count < 100},
      {"100-600 satellites", satellite_count >= 100},
      {"one domain", parameters.domain_count == 1},
      {"interleaved domains", parameters.has_interleaved_domains},
      {"static links", !parameters.min_lifetime_s && parameters.cut_off_count == 0 &&
                           parameters.hidden_bottleneck_fraction == 0 && parameters.topology != FleetTopology::Orbits},
      {"churn", parameters.min_lifetime_s.has_value()},
      {"cut-offs", parameters.cut_off_count > 0},
      {"hidden bottlenecks", parameters.hidden_bottleneck_fraction > 0},
      {"slow backhaul", parameters.backhaul_mbps.has_value()},
      {"slow downlinks", parameters.downlink_mbps < 4 * parameters.min_downlink_mbps},
      {"long delay", parameters.get_path_delay_s() > 0.2},
      {"small buffers", parameters.relay_buffer_bytes <= 16 << 20},
      {"jumbo packets", parameters.mtu > 1500},
      {"over 30 tenants", workload.tenant_count > 30},
      {"bursts", workload.burst_tenant_count > 0},
      {"minimum rates", workload.has_min_rates},
      {"domain terms", workload.has_domain_terms},
      {"priorities", workload.has_priorities}};
  std::vector<std::string> traits;
  for (const auto& [name, applies] : candidates) {
    if (applies) traits.emplace_back(name);
  }
  return traits;
}

std::string describe_fleet(const RandomFleet& fleet) {
  const FleetParameters& parameters = fleet.parameters;
  const Scenario& scenario = fleet.scenario;
  const auto [smallest, largest] = std::ranges::minmax(scenario.transfers, {}, &ScenarioTransfer::size_bytes);
  const auto [lightest, heaviest] = std::ranges::minmax_element(
      scenario.policy, {}, [](const auto& entry) { return entry.second.fleet_terms.weight; });
  std::string text = fmt::format("Seed {}: {}\n", scenario.seed, fmt::join(list_fleet_traits(fleet), ", "));
  text += fmt::format(
      "  Shape      {} x {} satellites in {} domains; {} stations with {} antennas each; MTU {}; buffers of {}\n",
      parameters.plane_count, parameters.plane_size, parameters.domain_count, parameters.station_count,
      parameters.antennas_per_station, parameters.mtu, format_bytes(parameters.relay_buffer_bytes));
  text += fmt::format(
      "  Rates      crosslinks {} and downlinks {}, each up to {:.1f} times slower; uplinks {}; backhaul {}\n",
      format_rate(parameters.crosslink_mbps * 1_mbps), format_rate(parameters.downlink_mbps * 1_mbps),
      parameters.rate_spread, format_rate(parameters.uplink_mbps * 1_mbps), format_rate(scenario.backhaul_rate));
  text += fmt::format(
      "  Delays     crosslinks {:.1f} ms, downlinks {:.1f} ms, backhaul {:.1f} ms; loss up to {:.3f}, fades of {:.0f} "
      "ms\n",
      parameters.crosslink_delay_ms, parameters.downlink_delay_ms, parameters.backhaul_delay_ms, parameters.max_loss,
      parameters.max_fade_ms);
  text += fmt::format("  Workload   {} tenants with weights of {} to {}; {} files of {} to {}\n",
                      scenario.policy.size(), lightest->second.fleet_terms.weight, heaviest->second.fleet_terms.weight,
                      scenario.transfers.size(), format_bytes(smallest.size_bytes), format_bytes(largest.size_bytes));
  text += fmt::format("  Ideal      efficiency {:.3f}, share ratio {}; links limit {:.1f}% of the bound\n",
                      fleet.ideal.efficiency.value_or(0),
                      fleet.ideal.min_share_ratio ? fmt::format("{:.3f}", *fleet.ideal.min_share_ratio) : "not scored",
                      100 * fleet.ideal.saturated_fraction);
  return text;
}

std::string diagnose_run(const RunRecord& record) {
  const RunScores& scores = record.scores;
  std::string text = "The whole fleet:\n" + format_timeline(scores, 0, scores.seconds.size(), std::nullopt);
  if (const std::optional<ShareWindow>& window = scores.worst_window) {
    text += fmt::format("The worst window, of {}:\n", scores.tenants[window->tenant_index]);
    text += format_timeline(scores, window->start_s, window->start_s + kShareWindowSeconds, window->tenant_index);
    text += format_satellites(record, *window);
  }
  return text;
}

}  // namespace crossflow
