// Fits the process to its limits on descriptors, memory and cores.
#pragma once

#include <cstddef>
#include <cstdint>

namespace crossflow {

/// Call it before other threads start.
void adapt_to_resource_limits();

/// Returns false if so little address space is left that more clients could make the node's own allocations fail.
bool has_spare_address_space();

/// Returns the smallest of the physical memory, the limits of the cgroups, RLIMIT_AS and RLIMIT_DATA.
std::uint64_t read_memory_limit_bytes();

/// Returns the number of cores in the calling thread's affinity mask.
std::size_t count_usable_cores();

}  // namespace crossflow
