// Figures about a whole fleet, from the nodes' own reports. No promise is judged by them.
#pragma once

#include "testbed/run_record/run_observations.hpp"

namespace crossflow {

/// A figure without a sample is nullopt.
struct FleetFigures {
  std::optional<double> non_innovative_fraction;
  std::optional<double> mean_hop_count;
  std::optional<double> link_down_fraction;      ///< Of the bytes that satellites sent.
  std::optional<double> control_fraction;        ///< Of the bytes that satellites sent.
  std::optional<double> backhaul_loss_fraction;  ///< Of the packets that stations sent to ground nodes.
  // Of the real network under an emulation.
  std::optional<double> real_loss_fraction;
  std::optional<double> ground_real_loss_fraction;  ///< Of the packets to ground nodes; includes their sockets' drops.
  std::uint64_t ground_socket_drop_count = 0;       ///< Datagrams, each of which can hold many packets.
  std::optional<double> real_late_fraction;
  std::optional<double> real_delay_s;
  std::uint64_t max_relay_buffer_bytes = 0;
  std::optional<std::uint64_t> max_satellite_rss_bytes;
  double cpu_seconds = 0;
};

FleetFigures compute_fleet_figures(std::span<const NodeReport> reports);

}  // namespace crossflow
