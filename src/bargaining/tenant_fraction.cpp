#include "bargaining/tenant_fraction.hpp"

#include <algorithm>
#include <cmath>

namespace crossflow {
namespace {

/// Bounds one step, because satisfied flows become backlogged as the fraction falls, and the reverse as it rises.
constexpr double kMaxStepRatio = 1.5;
constexpr double kMinFraction = 1e-6;
/// A constant shortfall of 1% raises the compensation by 1% in this time.
constexpr double kCompensationSeconds = 3;
/// Bounds how long a shortfall that compensation cannot remove is remembered.
constexpr double kCompensationDecaySeconds = 40;
constexpr double kMaxShortfall = 0.3;
constexpr double kMaxAdvanceSeconds = 0.8;
/// The activity at which half of that advance applies.
constexpr double kHalfAdvanceActivity = 3;

}  // namespace

double refine_tenant_fraction(double fraction, const TenantUsage& usage) {
  const double total = usage.satisfied_fraction + fraction * usage.backlogged_flow_count;
  const double max_fraction = 1.0 / std::max(1U, usage.backlogged_flow_count);
  return std::min(max_fraction, std::max(kMinFraction, fraction / std::clamp(total, 1 / kMaxStepRatio, kMaxStepRatio)));
}

double refine_compensation(double compensation, const TenantUsage& usage, double fleet_ratio, Duration elapsed) {
  const BytesPerSecond expected_rate = fleet_ratio * usage.share_rate;
  const double shortfall =
      expected_rate >= 1 ? std::clamp(1 - usage.send_rate / expected_rate, -kMaxShortfall, kMaxShortfall) : 0;
  const double growth_rate = shortfall / kCompensationSeconds - std::log(compensation) / kCompensationDecaySeconds;
  const double seconds = std::min(to_seconds(elapsed), kCompensationSeconds);
  return std::clamp(compensation * std::exp(growth_rate * seconds), kMinCompensation, kMaxCompensation);
}

double refine_activity(double activity, const TenantUsage& usage, Duration elapsed) {
  // Backlogged flows without a path send nothing.
  const double used_fraction = usage.send_rate >= 1 ? 1 : std::min(1.0, usage.satisfied_fraction);
  return std::lerp(used_fraction * kMaxActivitySeconds, activity, std::exp(-to_seconds(elapsed) / kMaxActivitySeconds));
}

Duration compute_deadline_advance(double activity) {
  const double ratio = activity / kHalfAdvanceActivity;
  return from_seconds(kMaxAdvanceSeconds / (1 + ratio * ratio));
}

}  // namespace crossflow
