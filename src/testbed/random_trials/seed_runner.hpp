// What the commands that run one trial for each seed have in common.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace crossflow {

struct TrialsOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::optional<std::size_t> thread_count;  ///< nullopt selects one for each core.
  bool is_verbose = false;                  ///< Print each trial's log.
};

/// Calls `run_trial` for each index below `trial_count`, in parallel. If a trial crashes the process, the message that
/// it has set is printed first.
void run_trials(std::optional<std::size_t> thread_count, std::size_t trial_count,
                const std::function<void(std::size_t index)>& run_trial);
/// Applies to the calling thread.
void set_crash_message(std::string message);

/// Returns the line that reports a failure of `seed`, with the use of the subcommand `command` that reproduces it.
std::string format_reproduction(std::string_view command, std::uint64_t seed);
void print_trials_verdict(std::size_t seed_count, std::size_t failure_count);

}  // namespace crossflow
