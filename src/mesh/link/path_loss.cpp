#include "mesh/link/path_loss.hpp"

#include <span>
#include <utility>

namespace crossflow {
namespace {

constexpr Duration kInterval = 100ms;
/// A comparison needs this many gaps on all paths, and a separate path a quarter of them.
constexpr std::uint64_t kMinGapCount = 128;
/// Links may send in turns, so intervals without loss also count for this long after a quarter of those gaps.
constexpr Duration kLossyPeriod = 30s;
/// A separate path has this multiple of another's gaps for each packet, even if that one had kGapMargin more.
constexpr double kSeparateGapRatio = 8;
constexpr double kGapMargin = 3;

void compare_paths(std::span<const std::shared_ptr<PathLoss>> paths) {
  double min_gap_rate = 1;
  for (const auto& path : paths) {
    min_gap_rate = std::min(min_gap_rate, (static_cast<double>(path->sample.gap_count) + kGapMargin) /
                                              (static_cast<double>(path->sample.sent_count) + 1));
  }
  for (const auto& path : paths) {
    const LossSample sample = std::exchange(path->sample, {});
    path->is_separate = sample.gap_count >= kMinGapCount / 4 &&
                        static_cast<double>(sample.gap_count) >
                            kSeparateGapRatio * min_gap_rate * static_cast<double>(sample.sent_count);
  }
}

}  // namespace

std::shared_ptr<PathLoss> PathLossComparator::add_path() {
  std::erase_if(paths_, [](const std::weak_ptr<PathLoss>& path) { return path.expired(); });
  auto path = std::make_shared<PathLoss>();
  paths_.push_back(path);
  return path;
}

void PathLossComparator::add_sample(PathLoss& path, const LossSample& sample, TimePoint now) {
  path.interval_sample += sample;
  if (now < interval_end_) return;
  interval_end_ = now + kInterval;
  std::vector<std::shared_ptr<PathLoss>> paths;
  for (const std::weak_ptr<PathLoss>& entry : paths_) {
    if (!entry.expired()) paths.push_back(entry.lock());
  }
  const bool has_loss =
      std::ranges::any_of(paths, [](const auto& entry) { return entry->interval_sample.gap_count > 0; });
  std::uint64_t gap_count = 0;
  for (const auto& entry : paths) {
    if (has_loss || now < lossy_period_end_) entry->sample += entry->interval_sample;
    entry->interval_sample = {};
    gap_count += entry->sample.gap_count;
  }
  if (has_loss && gap_count >= kMinGapCount / 4) lossy_period_end_ = now + kLossyPeriod;
  if (gap_count >= kMinGapCount) compare_paths(paths);
}

}  // namespace crossflow
