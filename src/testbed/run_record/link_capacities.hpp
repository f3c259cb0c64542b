// The actual capacity of a scenario's links over time: net of loss and corruption, and zero during outages.
#pragma once

#include <span>

#include "testbed/scenario/backhaul_paths.hpp"

namespace crossflow {

/// The mean capacities of an interval, in bytes a second. Both members are indexed by NodeIndex.
struct CapacityGraph {
  struct Arc {
    NodeIndex peer;
    double capacity;
  };
  std::vector<std::vector<Arc>> arcs;  ///< From each satellite to satellites and stations.
  /// What each station can forward: the lowest of its uplink, its paths and its downlinks, and zero while no ground
  /// node is up.
  std::vector<double> ground_capacities;
  double source_capacity = 0;  ///< If positive, the limit of each satellite's own flows together.
};

/// One direction of a link during a part of an interval.
struct LinkOverlap {
  NodeIndex peer = 0;
  double uptime_s = 0;
  const ScenarioLink* link = nullptr;
  Rate rate;

  [[nodiscard]] double get_link_bytes() const { return rate.to_bytes_per_second() * uptime_s; }
  [[nodiscard]] double get_capacity_bytes() const {
    return get_link_bytes() * (1 - link->conditions.loss) * (1 - link->conditions.corruption);
  }
};

/// Thread-safe. The cost of a query does not grow with the length of the run.
class LinkCapacities {
 public:
  explicit LinkCapacities(const Scenario& scenario);

  /// Returns the links over which a satellite's terminal can send during [start_s, end_s).
  [[nodiscard]] std::vector<LinkOverlap> find_links(LinkEnd sender, double start_s, double end_s) const;
  [[nodiscard]] CapacityGraph build_graph(double start_s, double end_s) const;
  /// Returns the times in (start_s, end_s) at which a link or an outage starts or ends, in ascending order.
  [[nodiscard]] std::span<const double> find_transitions(double start_s, double end_s) const;
  /// Returns the number of satellites and stations.
  [[nodiscard]] std::size_t count_mesh_nodes() const;

 private:
  [[nodiscard]] double get_outage_s(NodeIndex node, double start_s, double end_s) const;
  /// Returns the sum of each station's paths, indexed by NodeIndex.
  [[nodiscard]] std::vector<double> sum_path_capacities(double start_s, double end_s) const;

  const Scenario& scenario_;
  std::vector<std::vector<std::vector<const ScenarioLink*>>> links_;  // By node and terminal, ordered by time.
  std::vector<std::vector<const ScenarioFault*>> outages_;            // By node.
  std::vector<BackhaulPath> backhaul_paths_;
  std::vector<double> transitions_s_;
};

}  // namespace crossflow
