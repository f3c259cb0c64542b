// Maps a scenario to the ports and settings of its nodes.
//
// A node's first ports are its terminals, up to the highest that links.csv uses. A station or a ground node then has
// one port for each of its backhaul paths, with the peers in the order of Scenario::nodes.
#pragma once

#include <set>
#include <string>

#include "node/common/node_settings.hpp"
#include "testbed/scenario/backhaul_paths.hpp"

namespace crossflow {

/// The settings that a run chooses and a scenario does not.
struct ProtocolOptions {
  RoutingMode routing = RoutingMode::Bargaining;
  CodingMode coding = CodingMode::Recode;
  std::optional<std::size_t> generation_size;
  std::optional<Duration> round_period;
  std::optional<Duration> poll_interval;  ///< nullopt selects 10 ms, or less if the planned rates need it.
  std::optional<std::size_t> path_count;

  [[nodiscard]] bool is_baseline() const { return routing != RoutingMode::Bargaining || coding != CodingMode::Recode; }
};

/// Returns each node's settings, which hold only planned values. `time_origin` is the wall time of second 0.
std::vector<NodeSettings> derive_node_settings(const Scenario& scenario, const ProtocolOptions& options,
                                               WallTime time_origin);

/// Returns the stations whose certificates a node with `settings` needs.
std::set<std::string> list_receive_only_stations(const Scenario& scenario, const NodeSettings& settings);

/// The actual sending direction of one port during one interval. Only link models and scores may read it.
struct PortLink {
  PortIndex port = 0;
  LinkEnd peer;        ///< `terminal` is the peer's port.
  double start_s = 0;  ///< -kWarmUpSeconds for a link that is up at time 0.
  double end_s = 0;
  LinkConditions conditions;
  /// Set on a station's backhaul ports after the first, which share the queue and rate of that port.
  std::optional<PortIndex> via_port;
  /// If not empty, a station's packets pass these conditions after those of the shared port.
  std::vector<PathInterval> path_intervals;
};

/// Returns each node's links, the backhaul included, ordered by port and start time. Faults are not applied.
std::vector<std::vector<PortLink>> derive_port_links(const Scenario& scenario);

}  // namespace crossflow
