// Totals of releases. Their size is bounded, and those of consecutive periods can be combined.
#pragma once

#include <span>
#include <vector>

#include "releases/usage.pb.h"

namespace crossflow {

/// Times are Unix microseconds.
struct UsageSample {
  std::int64_t accept_time = 0;  ///< From 0 to release_time.
  std::int64_t release_time = 0;
  std::int64_t file_id_hash = 0;
  std::int64_t size = 0;

  auto operator<=>(const UsageSample&) const = default;
};

/// Sorts `samples`, and removes the repetitions that a log can have.
usage::Totals compute_totals(std::vector<UsageSample>& samples);
/// The result is at most 1% too high. `periods` has at least one file.
double get_latency_seconds(std::span<const usage::Totals> periods, std::uint64_t percentile);
/// `periods` ascends by release time.
double get_backlogged_seconds(std::span<const usage::Totals> periods);

}  // namespace crossflow
