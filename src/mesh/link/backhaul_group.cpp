#include "mesh/link/backhaul_group.hpp"

#include <utility>

namespace crossflow {
namespace {

constexpr Duration kInterval = 100ms;
/// A path is judged after this many intervals with loss. A full queue drops long runs, so gaps would take too long.
constexpr int kMinLossyIntervalCount = 3;
/// A separate path loses this multiple of another's fraction, even if that one had lost kLossMargin more packets.
constexpr double kSeparateLossRatio = 8;
constexpr double kLossMargin = 3;
/// A separate path returns to the shared controller after this long without loss.
constexpr Duration kSeparationDuration = 30s;
/// A path that loses most of a report, and this many packets, while another is policed is behind the same policer.
constexpr std::uint64_t kMinPolicedLossCount = 4;
/// A shorter queue is not worth attributing.
constexpr Duration kMinComparedDelay = 2ms;

double get_loss(const LossSample& sample, double margin) {
  return (static_cast<double>(sample.lost_count) + margin) / (static_cast<double>(sample.sent_count) + 1);
}

}  // namespace

BackhaulGroup::BackhaulGroup(ByteCount packet_bytes, Duration poll_interval, TimePoint now)
    : controller_(std::make_shared<CongestionController>(packet_bytes, poll_interval, /*is_backhaul=*/true, now)) {}

std::shared_ptr<BackhaulGroup::Path> BackhaulGroup::add_path() {
  std::erase_if(paths_, [](const std::weak_ptr<Path>& path) { return path.expired(); });
  auto path = std::make_shared<Path>(Path{controller_});
  paths_.push_back(path);
  return path;
}

void BackhaulGroup::add_report(Path& path, const LossSample& sample, Duration queueing_delay, TimePoint now) {
  path.interval_sample += sample;
  path.queueing_delay = queueing_delay;
  path.report_time = now;
  if (path.policer->get_capacity()) {
    if (!find_other_policer(path)) active_policer_ = path.policer;
  } else if (path.policer.use_count() > 1) {
    path.policer = std::make_shared<PolicerLimit>(*path.policer);
  }
  if (sample.lost_count >= kMinPolicedLossCount && sample.get_odds() > 1) {
    if (std::shared_ptr<PolicerLimit> policer = find_other_policer(path)) path.policer = std::move(policer);
  }
  if (now < interval_end_) return;
  interval_end_ = now + kInterval;
  std::vector<std::shared_ptr<Path>> paths;
  for (const std::weak_ptr<Path>& entry : paths_) {
    if (!entry.expired()) paths.push_back(entry.lock());
  }
  const auto is_lossy = [](const auto& entry) { return entry->interval_sample.lost_count > 0; };
  const bool has_loss = std::ranges::any_of(paths, is_lossy);
  bool needs_comparison = false;
  for (const auto& entry : paths) {
    if (has_loss) entry->sample += entry->interval_sample;
    if (is_lossy(entry)) {
      entry->loss_time = now;
      needs_comparison |= ++entry->lossy_interval_count >= kMinLossyIntervalCount;
    }
    entry->interval_sample = {};
    if (now > entry->loss_time + kSeparationDuration) entry->controller = controller_;
  }
  if (needs_comparison) compare_losses(paths, now);
}

void BackhaulGroup::compare_losses(const std::vector<std::shared_ptr<Path>>& paths, TimePoint now) {
  double min_loss = 1;
  std::size_t lossy_path_count = 0;
  for (const auto& path : paths) {
    min_loss = std::min(min_loss, get_loss(path->sample, kLossMargin));
    lossy_path_count += now <= path->loss_time + kSeparationDuration ? 1 : 0;
  }
  bool has_false_window = false;
  for (const auto& path : paths) {
    const LossSample sample = std::exchange(path->sample, {});
    if (std::exchange(path->lossy_interval_count, 0) < kMinLossyIntervalCount) continue;
    const bool is_outlier = get_loss(sample, /*margin=*/0) > kSeparateLossRatio * min_loss;
    // Idle paths show nothing. Until one of them has loss too, they need not share this path's window.
    const bool is_alone = lossy_path_count == 1 && paths.size() > 1;
    if (!is_outlier && !is_alone) {
      path->controller = controller_;
    } else if (is_shared(*path)) {
      path->controller = std::make_shared<CongestionController>(*controller_);
      has_false_window |= is_outlier;
      controller_->accelerate_growth();
    }
  }
  if (has_false_window) controller_->remove_window();
}

std::shared_ptr<PolicerLimit> BackhaulGroup::find_other_policer(const Path& path) const {
  std::shared_ptr<PolicerLimit> policer = active_policer_.lock();
  return policer && policer != path.policer && policer->get_capacity() ? policer : nullptr;
}

Duration BackhaulGroup::get_common_delay(const Path& path, TimePoint start_time) const {
  Duration delay = path.queueing_delay;
  for (auto entry = paths_.begin(); entry != paths_.end() && delay > kMinComparedDelay; ++entry) {
    const std::shared_ptr<Path> other = entry->lock();
    if (other && other->report_time >= start_time) delay = std::min(delay, other->queueing_delay);
  }
  return delay;
}

}  // namespace crossflow
