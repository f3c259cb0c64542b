// Shortest first ignores deadlines and full spools, and leaves a tenant's largest backlogs for last, when their
// satellites' links cannot carry its share. This finds the flows that must start early (journal/file-order.md).
#pragma once

#include "mesh/allocation/tenant_accounts.hpp"

namespace crossflow {

/// One tenant's demand on one satellite.
struct FlowDemand {
  std::uint32_t tenant = 0;  ///< An index.
  double bytes = 0;
  BytesPerSecond exit_capacity = 0;  ///< Of all links of the satellite. Positive.
  FlowUrgency urgency;
};

/// Up to `rate`, a flow competes as if it were a file of `size_rank`.
struct EarlyRate {
  BytesPerSecond rate = 0;
  std::uint32_t size_rank = 0;
  bool is_for_last_files = false;  ///< The rate has the flow's lowest priority, and not its highest.
};

/// Returns the rates of each of `flows`. Call after open_accounts().
std::vector<std::vector<EarlyRate>> compute_early_rates(std::span<const FlowDemand> flows,
                                                        std::span<const TenantRound> tenants,
                                                        BytesPerSecond downlink_capacity);

}  // namespace crossflow
