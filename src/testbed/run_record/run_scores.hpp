// Efficiency, fairness and latency, as docs/run-record.md defines them.
#pragma once

#include <array>

#include "testbed/run_record/delivery_table.hpp"

namespace crossflow {

/// File bytes of one flow that the ground decoded for the first time in one second.
struct FlowProgress {
  std::int32_t second = 0;
  NodeIndex node = 0;
  std::size_t tenant_index = 0;
  std::uint64_t decoded_bytes = 0;
};

/// Bytes of one tenant in one second.
struct TenantSecond {
  double demand = 0;
  double share = 0;
  double decoded = 0;
};

TenantSecond sum_tenants(std::span<const TenantSecond> samples);

struct ShareWindow {
  double ratio = 0;
  std::size_t tenant_index = 0;
  std::size_t start_s = 0;
};

/// Returns "small", "medium" or "large" for a size after scaling.
std::string_view get_size_class(double size_bytes, double scale);

struct LatencyScore {
  std::string_view size_class;
  std::size_t file_count = 0;
  std::optional<double> p50_s;  ///< nullopt without a file, or if the file at this percentile was not released.
  std::optional<double> p99_s;
};

inline constexpr std::size_t kShareWindowSeconds = 60;

struct RunScores {
  std::vector<std::string> tenants;
  std::vector<FlowProgress> progress;              ///< Ordered by second; includes the drain.
  std::vector<std::vector<TenantSecond>> seconds;  ///< Indexed by second of the measured window, then by tenant.
  Rate goodput;
  Rate bound;
  std::optional<double> efficiency;
  std::size_t window_count = 0;
  std::optional<ShareWindow> worst_window;
  std::array<LatencyScore, 3> latencies;  ///< Small, medium and large files.
};

/// Scores the first `second_count` seconds.
RunScores compute_scores(const Scenario& scenario, std::span<const Delivery> deliveries,
                         std::span<const ObservedDecode> decodes, std::size_t second_count);

}  // namespace crossflow
