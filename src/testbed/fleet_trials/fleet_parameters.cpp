#include "testbed/fleet_trials/fleet_parameters.hpp"

#include <algorithm>

#include "testbed/fleet_trials/walker_shell.hpp"
#include "testbed/scenario/scenario.hpp"

namespace crossflow {
namespace {

constexpr std::uint32_t kMaxSatellites = 600;
/// A quarter of the hop limit, so that a broken ring with a detour stays below it.
constexpr std::uint32_t kMaxChainSatellites = 50;
constexpr std::uint32_t kMinOrbitSatellites = 36;
constexpr std::uint32_t kMaxAntennas = 40;

// These bound the CPU time. A large fleet costs eight times as much as another.
constexpr std::uint32_t kMinLargeFleetSatellites = 100;
constexpr double kLargeFleetProbability = 0.07;
constexpr double kMaxPacketHops = 20e6;
constexpr double kMaxLinkChangesPerSecond = 30;

// These keep a fleet within reach of a perfect protocol.
constexpr double kMinPacketsPerSecond = 85;
constexpr double kMinCrosslinkMbpsPerSatellite = 0.0128;
constexpr double kMinUplinkMbps = 0.25;
constexpr double kMinUplinkFraction = 0.005;
constexpr double kMaxMeshDelayMs = 300;
constexpr double kMaxLossTimesFadeMs = 2;
constexpr double kMinLifetimeToSetupTime = 25;
constexpr double kMinLifetimeSeconds = 5;
constexpr double kMinRelayBufferBytes = 4 << 20;

void draw_nodes(FleetParameters& fleet, RandomChoices& random) {
  const std::uint32_t satellite_count = fleet.get_satellite_count();
  fleet.domain_count = random.draw_log_integer((satellite_count + 199) / 200, std::min(satellite_count, 40U));
  fleet.has_interleaved_domains = fleet.domain_count > 1 && satellite_count <= 64 && random.draw_event(0.1);
  const std::uint32_t antenna_count =
      random.draw_log_integer(1 + satellite_count / 100, std::min(kMaxAntennas, (satellite_count + 1) / 2));
  fleet.antennas_per_station = random.draw_event(0.25) ? random.draw_integer(1, std::min(antenna_count, 4U)) : 1;
  fleet.station_count = antenna_count / fleet.antennas_per_station;
  fleet.ground_node_count = random.draw_log_integer(1, 8);
  fleet.has_clustered_downlinks = fleet.topology != FleetTopology::Orbits && random.draw_event(0.3);
}

void draw_rates(FleetParameters& fleet, RandomChoices& random) {
  const double packet_megabits = fleet.mtu / kBytesPerMegabit;
  const double mean_hop_count = fleet.get_diameter() / 2.0 + 2;
  const double max_downlink_mbps =
      kMaxPacketHops / mean_hop_count / fleet.duration_s * packet_megabits / fleet.get_antenna_count();
  fleet.min_downlink_mbps = kMinPacketsPerSecond * packet_megabits;
  fleet.min_crosslink_mbps =
      std::max(fleet.min_downlink_mbps, kMinCrosslinkMbpsPerSatellite * fleet.get_satellite_count());
  fleet.downlink_mbps =
      random.draw_log_uniform(fleet.min_downlink_mbps, std::max(fleet.min_downlink_mbps, max_downlink_mbps));
  fleet.crosslink_mbps = std::max(fleet.min_crosslink_mbps, fleet.downlink_mbps * random.draw_log_uniform(0.2, 50));
  fleet.uplink_mbps = std::max(kMinUplinkMbps, fleet.downlink_mbps * random.draw_log_uniform(kMinUplinkFraction, 1));
  if (random.draw_event(0.5)) fleet.rate_spread = random.draw_log_uniform(1, 100);
  if (random.draw_event(0.15)) {
    const double station_mbps = fleet.downlink_mbps * fleet.antennas_per_station;
    fleet.backhaul_mbps = std::max(fleet.min_downlink_mbps, station_mbps * random.draw_log_uniform(0.1, 1));
  }
}

void draw_delays(FleetParameters& fleet, RandomChoices& random) {
  if (fleet.topology == FleetTopology::Orbits) {
    fleet.altitude_km = random.draw_log_uniform(WalkerShell::get_min_altitude_km(fleet.plane_size), 2000);
    const WalkerShell shell{fleet.plane_count, fleet.plane_size, fleet.altitude_km};
    fleet.crosslink_delay_ms = shell.find_crosslink_delay_ms(0, 1, 0).value_or(0);
    fleet.downlink_delay_ms = shell.get_max_downlink_delay_ms();
  } else {
    fleet.crosslink_delay_ms = random.draw_log_uniform(0.1, std::min(140.0, kMaxMeshDelayMs / fleet.get_diameter()));
    fleet.downlink_delay_ms = random.draw_log_uniform(1, 140);
  }
  fleet.backhaul_delay_ms = random.draw_log_uniform(0.5, 100);
}

void draw_impairments(FleetParameters& fleet, RandomChoices& random) {
  if (random.draw_event(0.9)) {
    fleet.max_loss = random.draw_event(0.5) ? 0.1 : random.draw_log_uniform(0.001, 0.25);
    if (random.draw_event(0.5))
      fleet.max_fade_ms = random.draw_log_uniform(1, std::min(200.0, kMaxLossTimesFadeMs / fleet.max_loss));
  }
  if (random.draw_event(fleet.topology == FleetTopology::Orbits ? 0.8 : 0.4)) {
    // There are two links for each satellite. Each starts and ends once in a mean lifetime of twice the minimum.
    const double min_s = std::max({kMinLifetimeSeconds, kMinLifetimeToSetupTime * fleet.get_setup_time_s(),
                                   2 * fleet.get_satellite_count() / kMaxLinkChangesPerSecond});
    fleet.min_lifetime_s = random.draw_log_uniform(min_s, std::max(min_s, 120.0));
  }
  if (random.draw_event(0.35)) fleet.hidden_bottleneck_fraction = random.draw_uniform(0.05, 0.5);
  if (random.draw_event(0.25)) fleet.cut_off_count = random.draw_integer(1, 2);
}

std::uint64_t draw_relay_buffer_bytes(const FleetParameters& fleet, RandomChoices& random) {
  const double relayed_mbps =
      std::min(fleet.downlink_mbps * fleet.get_antenna_count(), fleet.downlink_mbps + 4 * fleet.crosslink_mbps);
  const double round_trip_s =
      2 * (std::max({fleet.crosslink_delay_ms, fleet.downlink_delay_ms, fleet.backhaul_delay_ms}) + 10) / 1000;
  const double min_bytes = std::max(kMinRelayBufferBytes, 4 * relayed_mbps * kBytesPerMegabit * round_trip_s);
  const double max_bytes = std::max<double>(min_bytes, Scenario().relay_buffer_bytes);
  return static_cast<std::uint64_t>(random.draw_event(0.4) ? max_bytes : random.draw_log_uniform(min_bytes, max_bytes));
}

}  // namespace

std::string_view to_string(FleetTopology topology) {
  constexpr std::string_view kNames[] = {"chain", "ring", "grid", "orbits"};
  return kNames[static_cast<std::size_t>(topology)];
}

std::uint32_t FleetShape::get_diameter() const {
  return topology == FleetTopology::Chain ? plane_size - 1 : plane_size / 2 + plane_count / 2;
}

double FleetParameters::get_path_delay_s() const {
  const auto get_hop_s = [this](double delay_ms, double max_mbps, double min_mbps) {
    return delay_ms / 1000 + mtu / kBytesPerMegabit / std::max(min_mbps, max_mbps / rate_spread);
  };
  return get_diameter() * get_hop_s(crosslink_delay_ms, crosslink_mbps, min_crosslink_mbps) +
         get_hop_s(downlink_delay_ms + backhaul_delay_ms, downlink_mbps, min_downlink_mbps);
}

FleetShape draw_fleet_shape(RandomChoices& random) {
  const std::uint32_t count =
      random.draw_event(kLargeFleetProbability)
          ? std::min(kMaxSatellites, random.draw_log_integer(kMinLargeFleetSatellites, kMaxSatellites * 5 / 4))
          : random.draw_log_integer(2, kMinLargeFleetSatellites);
  if (count <= kMaxChainSatellites && (count < 4 || random.draw_event(0.45)))
    return {count > 2 && random.draw_event(0.5) ? FleetTopology::Ring : FleetTopology::Chain, 1, count};
  const bool has_orbits = count >= kMinOrbitSatellites && random.draw_event(0.65);
  const auto max_plane_count = static_cast<std::uint32_t>(std::sqrt(count));
  const std::uint32_t plane_count = random.draw_integer(std::max(2U, max_plane_count / 2), max_plane_count);
  return {has_orbits ? FleetTopology::Orbits : FleetTopology::Grid, plane_count, count / plane_count};
}

FleetParameters draw_fleet_parameters(const FleetShape& shape, RandomChoices& random) {
  FleetParameters fleet{shape};
  fleet.duration_s = random.draw_integer(65, shape.get_satellite_count() <= 64 ? 120 : 70);
  if (random.draw_event(0.2)) fleet.mtu = 9000;
  draw_nodes(fleet, random);
  draw_rates(fleet, random);
  draw_delays(fleet, random);
  draw_impairments(fleet, random);
  fleet.relay_buffer_bytes = draw_relay_buffer_bytes(fleet, random);
  return fleet;
}

}  // namespace crossflow
