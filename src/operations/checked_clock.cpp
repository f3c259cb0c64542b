#include "operations/checked_clock.hpp"

namespace crossflow {
namespace {

/// Far above the error of a report's age.
constexpr Duration kTolerance = 1min;
/// Covers a handshake and several reports.
constexpr Duration kStartupTimeout = 10s;
constexpr Duration kMaxReportAge = 1h;

}  // namespace

void CheckedClock::update_reports(const FleetSnapshot& snapshot) {
  start_time_ = start_time_.value_or(snapshot.time);
  std::vector<Duration> offsets;
  for (const NodeTelemetry& node : snapshot.nodes) {
    const telemetry::Summary& summary = *node.summary;
    if (summary.wall_time_s() == 0 || summary.id() == own_id_) continue;
    if (node.summary_time > std::max(*start_time_, snapshot.time - kMaxReportAge))
      offsets.push_back(std::chrono::seconds(summary.wall_time_s()) - node.summary_time.time_since_epoch());
  }
  std::ranges::sort(offsets);
  max_offset_ = offsets.size() < 2 ? std::nullopt : std::optional(offsets[(offsets.size() + 1) / 2]);
}

WallClock CheckedClock::get_clock() const {
  return max_offset_ && own_clock_.offset > *max_offset_ + kTolerance ? WallClock{*max_offset_} : own_clock_;
}

TimePoint CheckedClock::get_check_time() const {
  return start_time_ && !max_offset_ ? *start_time_ + kStartupTimeout : TimePoint::min();
}

}  // namespace crossflow
