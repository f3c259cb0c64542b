// Which stations and ground nodes a scenario links, and the actual conditions of each path.
#pragma once

#include "testbed/scenario/scenario.hpp"

namespace crossflow {

struct PathInterval {
  double start_s = 0;
  double end_s = 0;
  LinkConditions conditions;
};

/// Both directions have the same conditions.
struct BackhaulPath {
  NodeIndex node = 0;  ///< A station, or a ground node before `ground_node`.
  NodeIndex ground_node = 0;
  bool has_rule = false;                ///< If not, the path has only the scenario's backhaul rate and delay.
  std::vector<PathInterval> intervals;  ///< Consecutive, from the warm-up on.
};

/// The result is ordered by `node`, then by `ground_node`.
std::vector<BackhaulPath> list_backhaul_paths(const Scenario& scenario);

}  // namespace crossflow
