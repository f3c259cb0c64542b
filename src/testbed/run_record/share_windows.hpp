// The windows in which promise 4 is scored (docs/testbed.md).
#pragma once

#include <optional>
#include <span>
#include <vector>

namespace crossflow {

inline constexpr std::size_t kShareWindowSeconds = 60;

/// Bytes of one tenant in one second.
struct TenantSecond {
  double demand = 0;
  double share = 0;
  double decoded = 0;
  double reachable_demand = 0;  ///< The part of `demand` on satellites that have a path to the ground.

  [[nodiscard]] bool is_backlogged() const;
};

TenantSecond sum_tenants(std::span<const TenantSecond> samples);

struct ShareWindow {
  double ratio = 0;
  std::size_t tenant_index = 0;
  std::size_t start_s = 0;
};

struct WindowScores {
  std::size_t window_count = 0;
  std::optional<ShareWindow> worst_window;
};

/// `seconds` is indexed by second, then by tenant.
WindowScores score_windows(std::span<const std::vector<TenantSecond>> seconds);

}  // namespace crossflow
