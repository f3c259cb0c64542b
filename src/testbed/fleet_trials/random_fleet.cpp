#include "testbed/fleet_trials/random_fleet.hpp"

#include <numeric>

#include "testbed/fleet_trials/random_links.hpp"
#include "testbed/run_record/link_capacities.hpp"

namespace crossflow {
namespace {

// The margins cover what the ideal protocol omits: control traffic, file headers, link setup and the variance of loss.
constexpr double kMinIdealShareRatio = 0.87;
constexpr double kMinIdealEfficiency = 0.94;

Scenario make_unloaded_scenario(std::uint64_t seed, const FleetParameters& fleet, RandomChoices& random) {
  Scenario scenario{.name = fmt::format("fleet {}", seed),
                    .seed = seed,
                    .duration_s = fleet.duration_s,
                    .drain_s = 0,
                    .must_drain = false,
                    .mtu = fleet.mtu,
                    .relay_buffer_bytes = fleet.relay_buffer_bytes,
                    .backhaul_delay = from_seconds(round_to_thousandths(fleet.backhaul_delay_ms) / 1000)};
  const double backhaul_mbps =
      fleet.backhaul_mbps.value_or(std::max(10'000.0, 2 * fleet.downlink_mbps * fleet.antennas_per_station));
  scenario.backhaul_rate = round_rate(backhaul_mbps);
  const std::uint32_t satellite_count = fleet.get_satellite_count();
  for (std::uint32_t index = 0; index < satellite_count; ++index) {
    const std::uint32_t domain =
        fleet.has_interleaved_domains ? index % fleet.domain_count : index * fleet.domain_count / satellite_count;
    scenario.nodes.push_back({fmt::format("sat-{:03}", index), Role::Satellite, fmt::format("domain-{:02}", domain)});
  }
  for (std::uint32_t index = 0; index < fleet.station_count; ++index)
    scenario.nodes.push_back({fmt::format("gs-{:02}", index), Role::Station});
  for (std::uint32_t index = 0; index < fleet.ground_node_count; ++index)
    scenario.nodes.push_back({fmt::format("ground-{}", index), Role::Ground});
  scenario.links = draw_links(fleet, random);
  set_default_storage_speeds(scenario);
  return scenario;
}

double sum_downlink_bytes(const Scenario& scenario) {
  const std::vector<double> capacities = LinkCapacities(scenario).build_graph(0, scenario.duration_s).ground_capacities;
  return std::accumulate(capacities.begin(), capacities.end(), 0.0) * scenario.duration_s;
}

/// A fleet that has neither a scored window nor a standing backlog would test nothing.
bool is_valid_test(const RandomFleet& fleet) {
  if (fleet.ideal.min_share_ratio.value_or(1) < kMinIdealShareRatio) return false;
  return fleet.has_standing_backlog() ? fleet.ideal.efficiency >= kMinIdealEfficiency
                                      : fleet.ideal.min_share_ratio.has_value();
}

}  // namespace

FleetShape get_fleet_shape(std::uint64_t seed) {
  RandomChoices random(derive_seed(seed, 0));
  return draw_fleet_shape(random);
}

RandomFleet make_random_fleet(std::uint64_t seed) {
  // The shape is drawn once, so that rejections do not favour small fleets.
  const FleetShape shape = get_fleet_shape(seed);
  RandomChoices random(derive_seed(seed, 1));
  for (RandomFleet fleet;; ++fleet.rejected_draw_count) {
    fleet.parameters = draw_fleet_parameters(shape, random);
    fleet.scenario = make_unloaded_scenario(seed, fleet.parameters, random);
    fleet.workload = add_random_workload(fleet.scenario, sum_downlink_bytes(fleet.scenario), random);
    fleet.ideal =
        score_ideal_protocol(fleet.scenario, fleet.parameters.get_path_delay_s(), fleet.parameters.get_setup_time_s());
    if (is_valid_test(fleet)) return fleet;
  }
}

}  // namespace crossflow
