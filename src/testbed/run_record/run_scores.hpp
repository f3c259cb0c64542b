// Efficiency, fairness and latency, as docs/testbed.md defines them.
#pragma once

#include <array>

#include "testbed/run_record/delivery_table.hpp"
#include "testbed/run_record/share_windows.hpp"

namespace crossflow {

/// File bytes of one flow that the ground decoded for the first time in one second.
struct FlowProgress {
  std::int32_t second = 0;
  NodeIndex node = 0;
  std::size_t tenant_index = 0;
  std::uint64_t decoded_bytes = 0;
};

/// Returns "small", "medium" or "large" for a size after scaling.
std::string_view get_size_class(double size_bytes, double scale);

struct LatencyScore {
  std::string_view file_class;  ///< A size class, or "urgent".
  std::size_t file_count = 0;
  std::optional<double> p50_s;  ///< nullopt without a file, or if the file at this percentile has not finished.
  std::optional<double> p99_s;
};

struct RunScores : WindowScores {
  std::vector<std::string> tenants;
  std::vector<FlowProgress> progress;              ///< Ordered by second; includes the drain.
  std::vector<std::vector<TenantSecond>> seconds;  ///< Indexed by second of the measured window, then by tenant.
  Rate goodput;
  Rate bound;
  Rate released_rate;  ///< Of the files that were released within the measured window.
  std::optional<double> efficiency;
  std::array<LatencyScore, 4> latencies;          ///< Small, medium and large files, and urgent files of any size.
  std::array<LatencyScore, 4> receipt_latencies;  ///< The same, but until the source has the receipt.
  std::array<LatencyScore, 4> least_latencies;    ///< The same, but the least that the shares allow.
  std::optional<double> last_receipt_s;           ///< nullopt unless every file has its receipt.
};

/// Scores the first `second_count` seconds. In a second in which the scenario's files have a demand, `user_progress`
/// counts as a demand too: it can lower the other tenants' shares to the bargained ones, but no further.
RunScores compute_scores(const Scenario& scenario, std::span<const Delivery> deliveries,
                         std::span<const ObservedDecode> decodes, std::size_t second_count,
                         std::span<const UserProgress> user_progress = {});

}  // namespace crossflow
