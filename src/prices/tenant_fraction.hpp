// Splits a tenant's weight and minimum rate between its flows, so that more flows do not buy a larger share.
#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "base/units.hpp"

namespace crossflow::prices {

/// A sum over flows of one tenant. At a fraction f they use satisfied_fraction + f x backlogged_flow_count of the
/// tenant's weight. Unlike that total, the two terms stay valid while f changes, so they tolerate delay.
struct FlowUsage {
  std::uint32_t backlogged_flow_count = 0;  ///< Flows whose demand exceeds their share.
  double satisfied_fraction = 0;            ///< The sum of the fractions that the other flows' rates use.
  BytesPerSecond share_rate = 0;            ///< The backlogged flows' shares, without compensation.
  BytesPerSecond send_rate = 0;             ///< What the backlogged flows actually send.
};

/// Returns a fraction in (0, 1] that is closer than `fraction` to using the tenant's weight exactly once.
double refine_tenant_fraction(double fraction, const FlowUsage& usage);

/// The bounds of a tenant's compensation, the factor by which its shares are corrected for a measured shortfall.
inline constexpr double kMinCompensation = 0.5;
inline constexpr double kMaxCompensation = 2;

/// Integrates the tenant's shortfall against `fleet_ratio`, the ratio of send_rate to share_rate over all tenants.
double refine_compensation(double compensation, const FlowUsage& usage, double fleet_ratio, double activity,
                           Duration elapsed);

/// A tenant's activity is the time for which it has recently used its share, in seconds up to this limit.
inline constexpr double kMaxActivitySeconds = 25;

double refine_activity(double activity, const FlowUsage& usage, Duration elapsed);
/// Returns how much earlier the tenant's deadlines are. A start-up delay is a large part of the recent share of a
/// tenant with little activity, and serving that tenant first costs the others little.
Duration compute_deadline_advance(double activity);
/// Returns the priority, from 0 to 1, of a flow whose path has returned. All flows of a region start together, and the
/// tenants with little activity have no other flows that make up for the wait.
double compute_return_priority(double activity, Duration time_since_return);

}  // namespace crossflow::prices
