// `crossflow simulate-faults`.
#pragma once

#include <cstdint>
#include <optional>

namespace crossflow {

struct TrialsOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::optional<std::size_t> thread_count;  ///< nullopt selects one for each core.
  bool is_verbose = false;                  ///< Print each trial's log.
};

/// Prints each failure with the command that reproduces it, then how often each fault took effect. Returns whether
/// every trial passed.
bool run_fault_trials(const TrialsOptions& options);

}  // namespace crossflow
