// Shortest first would leave a tenant's largest backlogs for last, when their satellites' links cannot carry its share.
// This finds those that must start early (journal/file-order.md).
#pragma once

#include "mesh/allocation/tenant_accounts.hpp"

namespace crossflow {

/// One tenant's demand on one satellite.
struct FlowDemand {
  std::uint32_t tenant = 0;  ///< An index.
  double bytes = 0;
  BytesPerSecond exit_capacity = 0;  ///< Of all links of the satellite. Positive.
};

/// Up to `rate`, the backlog competes as if it were a file of `size_rank`.
struct EarlyRate {
  BytesPerSecond rate = 0;
  std::uint32_t size_rank = 0;
};

/// Returns one entry for each of `backlogs`. Call after open_accounts().
std::vector<EarlyRate> compute_early_rates(std::span<const FlowDemand> backlogs, std::span<const TenantRound> tenants,
                                           BytesPerSecond downlink_capacity);

}  // namespace crossflow
