// Totals of releases. Those of disjoint sets of releases can be combined.
#pragma once

#include <span>
#include <vector>

#include "ground/queries/usage.pb.h"

namespace crossflow {

/// Times are Unix microseconds.
struct UsageSample {
  std::int64_t accept_time = 0;  ///< From 0 to release_time.
  std::int64_t release_time = 0;
  std::int64_t file_id_hash = 0;  ///< Any value that differs between releases.
  std::int64_t size = 0;
  bool is_late = false;

  auto operator<=>(const UsageSample&) const = default;
};

/// Sorts `samples`, and removes the repetitions that a log can have.
usage::Totals compute_totals(std::vector<UsageSample>& samples);
usage::Totals combine_totals(std::span<const usage::Totals> periods);
/// The result is at most 1% too high.
double get_latency_seconds(const usage::Totals& totals, std::uint64_t percentile);
double get_backlogged_seconds(const usage::Totals& totals);
double get_backlogged_rate_mbps(const usage::Totals& totals);

}  // namespace crossflow
