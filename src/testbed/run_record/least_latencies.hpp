// The latencies that the tenants' shares allow. They separate the protocol's delay from the wait for a share.
#pragma once

#include "testbed/run_record/share_windows.hpp"
#include "testbed/scenario/scenario.hpp"

namespace crossflow {

/// Returns by row when the file would end if its tenant sent at its share without any delay: by priority, and then the
/// shortest remainder first. `seconds` is indexed by second, then by tenant in the order of `scenario.policy`. A tenant
/// without a backlog may use the median share for its weight. After `seconds`, and while no tenant has a backlog, the
/// rate has no limit. A duplicate row takes no time.
std::vector<double> compute_least_end_times(const Scenario& scenario,
                                            std::span<const std::vector<TenantSecond>> seconds);

}  // namespace crossflow
