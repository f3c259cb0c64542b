// Reads, validates and scales a scenario directory (docs/testbed.md).
#pragma once

#include "testbed/scenario/scenario.hpp"

namespace crossflow {

inline constexpr std::size_t kMaxScenarioNodes = 100'000;
inline constexpr std::size_t kMaxScenarioStations = 4'096;
inline constexpr std::size_t kMaxGroundNodes = 256;
inline constexpr std::size_t kMaxScenarioStores = 128;  ///< The limit of a catalog.
inline constexpr std::size_t kMaxBackhaulRules = 4'096;
inline constexpr std::size_t kMaxScenarioRows = 10'000'000;
inline constexpr PortIndex kMaxTerminal = 255;
inline constexpr double kMaxRunSeconds = 1e6;
inline constexpr double kMinScale = 1e-6;
inline constexpr double kMaxScale = 1e3;

struct ScenarioOverrides {
  double scale = 1;
  std::optional<double> duration_s;
  std::optional<double> drain_s;
  std::optional<std::uint64_t> seed;
};

/// Every error is InvalidArgument, and names the file and the row or key.
Result<Scenario> read_scenario(const std::filesystem::path& directory, const ScenarioOverrides& overrides = {});

}  // namespace crossflow
