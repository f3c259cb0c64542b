// The routing and coding modes with which the testbed compares the product. Flight code has none of them.
#pragma once

#include "node/common/baselines.hpp"

namespace crossflow {

extern const Baselines kBaselines;

}  // namespace crossflow
