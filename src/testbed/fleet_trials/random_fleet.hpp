// Generates a whole fleet and its workload from a seed (docs/testbed.md).
#pragma once

#include "testbed/fleet_trials/fleet_parameters.hpp"
#include "testbed/fleet_trials/random_workload.hpp"
#include "testbed/run_record/ideal_protocol.hpp"

namespace crossflow {

struct RandomFleet {
  FleetParameters parameters;
  WorkloadParameters workload;
  Scenario scenario;
  IdealScores ideal;
  std::size_t rejected_draw_count = 0;

  /// Without a standing backlog, efficiency measures delay and not the use of the links.
  [[nodiscard]] bool has_standing_backlog() const { return ideal.saturated_fraction >= 0.98; }
};

/// Returns the shape of make_random_fleet(seed), at almost no cost.
FleetShape get_fleet_shape(std::uint64_t seed);

/// Returns a fleet that the ideal protocol passes with a margin. It depends only on `seed`.
RandomFleet make_random_fleet(std::uint64_t seed);

}  // namespace crossflow
