// Runs a scenario in real time, with one `crossflow node` process per node.
#pragma once

#include "testbed/emulator/emulation_options.hpp"

namespace crossflow {

enum class RunVerdict : std::uint8_t {
  Passed,  ///< Also one host's part of a run, which only the merge can judge.
  Failed,
  Interrupted
};

/// Writes the run record and prints the summary. An error means that the run could not be carried out. Call it from the
/// main thread of the `crossflow` executable, before any other thread starts.
Result<RunVerdict> run_emulation(const EmulationOptions& options);

struct MergeOptions {
  std::string scenario_directory;
  std::vector<std::string> part_directories;
  std::string output_directory;
  std::string measured_scenario_directory;  ///< If not empty, the scores use this scenario's links.
  double clock_tolerance_s = 0.25;          ///< The largest difference between two hosts' clocks.
};

/// Combines the parts of a run across several hosts into one run record, and prints the summary.
Result<RunVerdict> merge_emulation(const MergeOptions& options);

}  // namespace crossflow
