#include "testbed/run_record/share_windows.hpp"

#include <algorithm>

namespace crossflow {
namespace {

/// A demand that exceeds the share by less than this factor may be a rounding error of the solver.
constexpr double kBacklogFactor = 1.001;
constexpr std::size_t kMinBackloggedSeconds = 30;
constexpr std::size_t kMinIntervalSeconds = 3;

struct ClassifiedSecond : TenantSecond {
  bool is_sustained = false;  ///< One of at least kMinIntervalSeconds consecutive backlogged seconds.
};

std::vector<ClassifiedSecond> classify_seconds(std::span<const std::vector<TenantSecond>> seconds, std::size_t tenant) {
  std::vector<ClassifiedSecond> samples;
  std::size_t backlogged_count = 0;
  for (const std::vector<TenantSecond>& tenants : seconds) {
    const TenantSecond& sample = tenants[tenant];
    samples.push_back({sample});
    backlogged_count = samples.back().is_backlogged() ? backlogged_count + 1 : 0;
    if (backlogged_count < kMinIntervalSeconds) continue;
    for (ClassifiedSecond& recent : std::span(samples).last(kMinIntervalSeconds)) recent.is_sustained = true;
  }
  return samples;
}

/// Returns decoded bytes / share, or nullopt if the window is not scored.
std::optional<double> score_window(std::span<const ClassifiedSecond> window) {
  double decoded = 0;
  double share = 0;
  std::size_t backlogged_count = 0;
  std::size_t sustained_count = 0;
  bool has_continuous_backlog = true;
  bool is_stalled = true;
  for (const ClassifiedSecond& sample : window) {
    decoded += sample.decoded;
    share += sample.share;
    backlogged_count += sample.is_backlogged();
    sustained_count += sample.is_sustained;
    has_continuous_backlog &= sample.demand > sample.share * kBacklogFactor;
    is_stalled &= sample.reachable_demand > 0 && sample.decoded == 0;
  }
  // A window that ends during a short contact would count the bytes in flight as missing.
  const std::size_t required_count = window.back().is_backlogged() ? kMinBackloggedSeconds : kMinIntervalSeconds;
  const bool is_scored = sustained_count >= kMinBackloggedSeconds || is_stalled ||
                         (has_continuous_backlog && backlogged_count >= required_count);
  return is_scored && share >= 1 ? std::optional(decoded / share) : std::nullopt;
}

}  // namespace

bool TenantSecond::is_backlogged() const { return reachable_demand > share * kBacklogFactor; }

TenantSecond sum_tenants(std::span<const TenantSecond> samples) {
  TenantSecond total;
  for (const TenantSecond& sample : samples) {
    total = {total.demand + sample.demand, total.share + sample.share, total.decoded + sample.decoded,
             total.reachable_demand + sample.reachable_demand};
  }
  return total;
}

WindowScores score_windows(std::span<const std::vector<TenantSecond>> seconds) {
  WindowScores scores;
  if (seconds.empty()) return scores;
  for (std::size_t tenant = 0; tenant < seconds.front().size(); ++tenant) {
    const std::vector<ClassifiedSecond> samples = classify_seconds(seconds, tenant);
    for (std::size_t start_s = 0; start_s + kShareWindowSeconds <= samples.size(); ++start_s) {
      const std::optional<double> ratio = score_window(std::span(samples).subspan(start_s, kShareWindowSeconds));
      if (!ratio) continue;
      ++scores.window_count;
      if (!scores.worst_window || *ratio < scores.worst_window->ratio) scores.worst_window = {*ratio, tenant, start_s};
    }
  }
  return scores;
}

}  // namespace crossflow
