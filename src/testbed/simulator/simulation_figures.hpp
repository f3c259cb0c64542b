// The members of summary.json that only a simulation has (docs/testbed.md).
#pragma once

#include "testbed/simulator/simulation.hpp"

namespace crossflow {

/// Returns the bytes that the whole process has allocated.
std::uint64_t get_heap_bytes();

/// Kills every simulated process, because the nodes share one heap and their memory is measured as it is freed.
void add_simulation_figures(Simulation& simulation, RunRecord& record);

}  // namespace crossflow
