// The sizes, rates and delays of a random fleet. journal/random-fleets.md derives each limit.
#pragma once

#include <optional>
#include <string_view>

#include "base/core/units.hpp"
#include "testbed/random_trials/random_choices.hpp"
#include "testbed/run_record/ideal_protocol.hpp"

namespace crossflow {

inline constexpr double kBytesPerMegabit = (1_mbps).to_bytes_per_second();

enum class FleetTopology : std::uint8_t { Chain, Ring, Grid, Orbits };

std::string_view to_string(FleetTopology topology);

/// A chain and a ring have one plane.
struct FleetShape {
  FleetTopology topology = FleetTopology::Chain;
  std::uint32_t plane_count = 1;
  std::uint32_t plane_size = 2;

  [[nodiscard]] std::uint32_t get_satellite_count() const { return plane_count * plane_size; }
  /// Returns the most crosslinks on a shortest path while every link is up.
  [[nodiscard]] std::uint32_t get_diameter() const;
};

/// Rates are the highest of their kind; each link is slower by a factor of up to `rate_spread`.
struct FleetParameters : FleetShape {
  double duration_s = 0;
  std::size_t mtu = 1500;
  std::uint64_t relay_buffer_bytes = 0;

  std::uint32_t domain_count = 1;
  bool has_interleaved_domains = false;  ///< The satellites of a domain are not adjacent.
  std::uint32_t station_count = 1;
  std::uint32_t antennas_per_station = 1;
  std::uint32_t ground_node_count = 1;
  bool has_clustered_downlinks = false;  ///< Only the first satellites see a station. Not for orbits.

  double min_downlink_mbps = 0;
  double min_crosslink_mbps = 0;
  double downlink_mbps = 0;
  double crosslink_mbps = 0;
  double uplink_mbps = 0;
  double rate_spread = 1;
  std::optional<double> backhaul_mbps;  ///< Set if the backhaul is a bottleneck.

  double altitude_km = 0;  ///< Orbits only.
  double crosslink_delay_ms = 0;
  double downlink_delay_ms = 0;
  double backhaul_delay_ms = 0;
  double max_loss = 0;
  double max_fade_ms = 0;

  std::optional<double> min_lifetime_s;  ///< Set if links end and re-pair. A link lasts up to three times as long.
  double hidden_bottleneck_fraction = 0;
  std::uint32_t cut_off_count = 0;

  [[nodiscard]] std::uint32_t get_antenna_count() const { return station_count * antennas_per_station; }
  /// Returns the time that one packet needs from the farthest satellite to a ground node, without queues.
  [[nodiscard]] double get_path_delay_s() const;
  /// Returns the time from the start of a path to its first data at the ground.
  [[nodiscard]] double get_setup_time_s() const { return kSetupPathDelays * get_path_delay_s(); }
};

FleetShape draw_fleet_shape(RandomChoices& random);
FleetParameters draw_fleet_parameters(const FleetShape& shape, RandomChoices& random);

/// Rounds to three decimal places, so that a written scenario is read back exactly.
inline double round_to_thousandths(double value) { return std::round(value * 1000) / 1000; }
inline Rate round_rate(double mbps) { return Rate::from_megabits_per_second(round_to_thousandths(mbps)); }

}  // namespace crossflow
