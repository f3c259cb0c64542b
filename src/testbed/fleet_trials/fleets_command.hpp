// `crossflow simulate-fleets`.
#pragma once

#include "testbed/fleet_trials/fleet_trial.hpp"
#include "testbed/random_trials/seed_runner.hpp"

namespace crossflow {

struct FleetsOptions {
  TrialsOptions trials;
  FleetTrialOptions trial;
  std::optional<std::uint32_t> max_satellite_count;  ///< The seeds of larger fleets are skipped.
};

/// Prints each failure with the command that reproduces it, then the failures by check and kind of fleet. Returns
/// whether every fleet passed.
Result<bool> run_fleet_trials(const FleetsOptions& options);

}  // namespace crossflow
