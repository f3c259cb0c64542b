// Solves one round: the tenants' Nash shares, and then one minimum-cost flow that chooses both files and routes.
#pragma once

#include "mesh/allocation/round_output.hpp"

namespace crossflow {

/// A pure function, which any thread may call. `input.period` must be positive.
RoundOutput solve_round(const RoundInput& input);

}  // namespace crossflow
