#include "prices/tenant_fraction.hpp"

#include <algorithm>
#include <cmath>

namespace crossflow::prices {
namespace {

/// These bound one step, because satisfied flows become backlogged as the fraction falls, and the reverse as it rises.
constexpr double kMaxFallRatio = 1.5;
constexpr double kMaxRiseRatio = 3;
constexpr double kMinFraction = 1e-6;
/// A constant shortfall of 1% raises the compensation by 1% in this time.
constexpr double kCompensationSeconds = 3;
/// Bounds how long a shortfall that compensation cannot remove is remembered.
constexpr double kCompensationDecaySeconds = 40;
constexpr double kMaxShortfall = 0.3;
/// A new flow first sends its lead, which its deadlines already account for. So a tenant's shares are reduced only
/// beyond this activity.
constexpr double kUnreducedActivity = 10;
constexpr double kReductionPerActivitySecond = 0.07;
constexpr double kMaxAdvanceSeconds = 0.8;
/// The activity at which half of that advance applies.
constexpr double kHalfAdvanceActivity = 3;
constexpr double kHalfReturnPriorityActivity = 8;
/// The return priority is constant for this time, and then fades out in the same time.
constexpr double kReturnPrioritySeconds = 5;

/// Falls from 1 to 0 as `activity` grows.
double compute_idleness(double activity, double half_activity) {
  const double ratio = activity / half_activity;
  return 1 / (1 + ratio * ratio);
}

}  // namespace

double refine_tenant_fraction(double fraction, const FlowUsage& usage) {
  const double total = usage.satisfied_fraction + fraction * usage.backlogged_flow_count;
  const double max_fraction = 1.0 / std::max(1U, usage.backlogged_flow_count);
  return std::min(max_fraction, std::max(kMinFraction, fraction / std::clamp(total, 1 / kMaxRiseRatio, kMaxFallRatio)));
}

double refine_compensation(double compensation, const FlowUsage& usage, double fleet_ratio, double activity,
                           Duration elapsed) {
  const BytesPerSecond expected_rate = fleet_ratio * usage.share_rate;
  const double shortfall =
      expected_rate >= 1 ? std::clamp(1 - usage.send_rate / expected_rate, -kMaxShortfall, kMaxShortfall) : 0;
  const double growth_rate = shortfall / kCompensationSeconds - std::log(compensation) / kCompensationDecaySeconds;
  const double seconds = std::min(to_seconds(elapsed), kCompensationSeconds);
  const double min_compensation =
      std::clamp(1 - (activity - kUnreducedActivity) * kReductionPerActivitySecond, kMinCompensation, 1.0);
  return std::clamp(compensation * std::exp(growth_rate * seconds), min_compensation, kMaxCompensation);
}

double refine_activity(double activity, const FlowUsage& usage, Duration elapsed) {
  // Backlogged flows without a path send nothing.
  const double used_fraction = usage.send_rate >= 1 ? 1 : std::min(1.0, usage.satisfied_fraction);
  return std::lerp(used_fraction * kMaxActivitySeconds, activity, std::exp(-to_seconds(elapsed) / kMaxActivitySeconds));
}

Duration compute_deadline_advance(double activity) {
  return from_seconds(kMaxAdvanceSeconds * compute_idleness(activity, kHalfAdvanceActivity));
}

double compute_return_priority(double activity, Duration time_since_return) {
  return compute_idleness(activity, kHalfReturnPriorityActivity) *
         std::clamp(2 - to_seconds(time_since_return) / kReturnPrioritySeconds, 0.0, 1.0);
}

}  // namespace crossflow::prices
