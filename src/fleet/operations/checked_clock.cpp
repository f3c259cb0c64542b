#include "fleet/operations/checked_clock.hpp"

namespace crossflow {
namespace {

/// Far above the error of a report's age.
constexpr Duration kTolerance = 1min;
constexpr Duration kMaxReportAge = 1h;

}  // namespace

void CheckedClock::update_reports(const FleetSnapshot& snapshot) {
  start_time_ = start_time_.value_or(snapshot.time);
  offsets_.clear();
  for (const NodeTelemetry& node : snapshot.nodes) {
    const telemetry::Summary& summary = *node.summary;
    if (summary.wall_time_s() == 0 || summary.id() == own_id_) continue;
    if (node.summary_time > std::max(*start_time_, snapshot.time - kMaxReportAge))
      offsets_.push_back(std::chrono::seconds(summary.wall_time_s()) - node.summary_time.time_since_epoch());
  }
  std::ranges::sort(offsets_);
}

WallClock CheckedClock::get_median_clock() const {
  if (offsets_.size() < 2) return own_clock_;
  const Duration median =
      std::clamp(own_clock_.offset, offsets_[offsets_.size() / 2 - 1], offsets_[(offsets_.size() + 1) / 2]);
  return abs(own_clock_.offset - median) > kTolerance ? WallClock{median} : own_clock_;
}

WallClock CheckedClock::get_clock() const { return {std::min(own_clock_.offset, get_median_clock().offset)}; }

bool CheckedClock::is_confirmed() const {
  return !offsets_.empty() && get_clock().offset <= offsets_.back() + kTolerance;
}

}  // namespace crossflow
