// Simulates one random fleet and checks it (docs/testbed.md).
#pragma once

#include "testbed/fleet_trials/fleet_properties.hpp"

namespace crossflow {

inline constexpr double kMinFleetEfficiency = 0.9;

// The names of the checks besides the properties.
inline constexpr std::string_view kShareCheck = "share";
inline constexpr std::string_view kEfficiencyCheck = "efficiency";
inline constexpr std::string_view kSafetyCheck = "safety";  ///< Promises 1, 2, 3 and 5.

struct FleetTrialOptions {
  ProtocolOptions protocol;
  /// If set, each scenario is written to a subdirectory of `seed-N`, with its run record in `run`.
  std::optional<std::filesystem::path> output_directory;
};

struct FleetResult {
  /// Has an entry for each check that applies to the fleet: its failure, or nullopt.
  std::map<std::string_view, std::optional<std::string>> checks;
  std::vector<std::string> traits;
  std::optional<double> min_share_ratio;
  std::optional<double> efficiency;  ///< Set if the fleet has a standing backlog.
  std::size_t rejected_draw_count = 0;
  std::string log;  ///< The fleet, the run's summary and its diagnosis.

  /// Returns one indented line for each failed check.
  [[nodiscard]] std::string format_failures() const;
};

/// Thread-safe and deterministic. Fails only if it cannot write to `options.output_directory`.
Result<FleetResult> run_fleet_trial(const RandomFleet& fleet, const FleetTrialOptions& options = {});

}  // namespace crossflow
