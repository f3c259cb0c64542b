// The two fleet-wide parameters of the price model.
//
// Border exchange equalizes neighboring prices quickly, but moves their common value only in proportion to the ratio of
// downlink capacity to border capacity. Scaling the reference level has the same effect without moving any price.
#pragma once

#include "base/time.hpp"

namespace crossflow {

struct FleetScales {
  BytesPerSecond reference_level = 1;  ///< Of ShareLevel.
  BytesPerSecond rate_scale = 1;       ///< Of LinkLaw.

  bool operator==(const FleetScales&) const = default;
};

struct FleetLoad {
  BytesPerSecond admitted_rate = 0;  ///< The sum of the flows' planned rates.
  BytesPerSecond downlink_capacity = 0;
  double satellite_count = 1;
};

/// Returns a reference level at which the admitted rate is closer to the downlink capacity. It stays near the level at
/// which a tenant of `min_weight` would fill every downlink. `gain` in (0, 1] is the part of the error to correct.
BytesPerSecond refine_reference_level(BytesPerSecond level, const FleetLoad& load, double min_weight, double gain);

/// Returns the rate scale of LinkLaw, which follows the downlink capacity per satellite with hysteresis.
BytesPerSecond refine_rate_scale(BytesPerSecond rate_scale, const FleetLoad& load);

}  // namespace crossflow
