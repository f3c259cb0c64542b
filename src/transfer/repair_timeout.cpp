#include "transfer/repair_timeout.hpp"

#include <cmath>

namespace crossflow {
namespace {

/// Exceeds the time in which a link detects a failure and gives its unconfirmed symbols to another.
constexpr double kMinTimeoutSeconds = 0.8;
constexpr double kMaxTimeoutSeconds = 30;
constexpr double kPeakMultiplier = 3;
constexpr double kPeakHalfLifeSeconds = 20;

}  // namespace

Duration RepairTimeout::get_timeout(TimePoint now) const {
  return from_seconds(std::min(kMaxTimeoutSeconds, kMinTimeoutSeconds + kPeakMultiplier * get_peak_seconds(now)));
}

double RepairTimeout::count_timeouts(TimePoint deadline, TimePoint time) const {
  return to_seconds(time - std::max(deadline, restart_time_)) / to_seconds(get_timeout(time));
}

void RepairTimeout::add_sample(Duration lateness, TimePoint now) {
  peak_seconds_ = std::max(get_peak_seconds(now), to_seconds(lateness));
  peak_time_ = now;
}

double RepairTimeout::get_peak_seconds(TimePoint now) const {
  return peak_seconds_ * std::exp2(-std::max(0.0, to_seconds(now - peak_time_)) / kPeakHalfLifeSeconds);
}

}  // namespace crossflow
