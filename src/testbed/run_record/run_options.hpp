// The options that `emulate` and `simulate` share.
#pragma once

#include "testbed/scenario/fleet_layout.hpp"
#include "testbed/scenario/scenario_reader.hpp"

namespace crossflow {

struct RunOptions {
  std::string scenario_directory;
  std::string output_directory;
  ScenarioOverrides overrides;
  ProtocolOptions protocol;
  bool is_quiet = false;  ///< Print no progress.
};

}  // namespace crossflow
