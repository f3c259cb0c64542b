// Fits the process to its limits on descriptors and address space.
#pragma once

namespace crossflow {

/// Call it before other threads start.
void adapt_to_resource_limits();

/// Returns false if so little address space is left that more clients could make the node's own allocations fail.
bool has_spare_address_space();

}  // namespace crossflow
