// Compares a spooled copy with the contents that a scenario generates.
#pragma once

#include "satellite/spool/spool.hpp"
#include "testbed/scenario/scenario.hpp"

namespace crossflow {

/// Fails with Corrupt, or the error of a read, unless the content of `handle` has every byte of the file of `row`.
Result<> verify_spooled_content(const Scenario& scenario, RowIndex row, Spool& spool, const SpoolHandle& handle);

}  // namespace crossflow
