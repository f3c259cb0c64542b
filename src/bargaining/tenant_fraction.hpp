// Splits a tenant's weight and minimum rate between its flows, so that more flows do not buy a larger share.
#pragma once

#include <cstdint>

namespace crossflow {

/// A sum over flows of one tenant. At a fraction f they use satisfied_fraction + f x backlogged_flow_count of the
/// tenant's weight. Unlike that total, the two terms stay valid while f changes, so they tolerate delay.
struct TenantUsage {
  std::uint32_t backlogged_flow_count = 0;  ///< Flows whose demand exceeds their share.
  double satisfied_fraction = 0;            ///< The sum of the fractions that the other flows' demands need.
};

/// Returns a fraction in (0, 1] that is closer than `fraction` to using the tenant's weight exactly once.
double refine_tenant_fraction(double fraction, const TenantUsage& usage);

}  // namespace crossflow
