#include "bargaining/tenant_fraction.hpp"

#include <algorithm>

namespace crossflow {
namespace {

/// Bounds one step, because satisfied flows become backlogged as the fraction falls, and the reverse as it rises.
constexpr double kMaxStepRatio = 1.5;
constexpr double kMinFraction = 1e-6;

}  // namespace

double refine_tenant_fraction(double fraction, const TenantUsage& usage) {
  const double total = usage.satisfied_fraction + fraction * usage.backlogged_flow_count;
  const double max_fraction = 1.0 / std::max(1U, usage.backlogged_flow_count);
  return std::min(max_fraction, std::max(kMinFraction, fraction / std::clamp(total, 1 / kMaxStepRatio, kMaxStepRatio)));
}

}  // namespace crossflow
