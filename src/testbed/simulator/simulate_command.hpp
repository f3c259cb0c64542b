// `crossflow simulate`.
#pragma once

#include "testbed/run_record/run_options.hpp"

namespace crossflow {

struct SimulateOptions {
  RunOptions run;
  /// False saves the CPU time and memory of file bytes, hashes and ciphers, but contents are then not verified. Use it
  /// for large fleets and for tuning (journal/simulator.md).
  bool has_payload = true;
  std::optional<std::size_t> thread_count;  ///< nullopt selects a count from the fleet size and the cores.
};

/// Writes the run record and prints its summary. Returns whether every promise held.
Result<bool> simulate_scenario(const SimulateOptions& options);

}  // namespace crossflow
