// The fleet-wide parameters of the price model.
//
// Border exchange equalizes neighboring prices quickly, but moves their common value only in proportion to the ratio of
// downlink capacity to border capacity. Scaling the reference level has the same effect without moving any price. Below
// its range, where the cost of a hop would distort shares, an offset on all prices takes over.
#pragma once

#include "base/time.hpp"

namespace crossflow {

struct FleetScales {
  BytesPerSecond reference_level = 1;  ///< Of ShareLevel.
  BytesPerSecond rate_scale = 1;       ///< Of LinkLaw.
  double price_offset = 0;             ///< Of ShareLevel. Never negative.

  bool operator==(const FleetScales&) const = default;
};

struct FleetLoad {
  BytesPerSecond admitted_rate = 0;  ///< The sum of the flows' planned rates.
  BytesPerSecond downlink_capacity = 0;
  double satellite_count = 1;
};

/// Returns scales at which the admitted rate is closer to the downlink capacity. The reference level stays near the
/// level at which a tenant of `min_weight` would fill every downlink, and the rate scale follows the downlink capacity
/// per satellite. `gain` in (0, 1] is the part of the error to correct.
FleetScales refine_scales(const FleetScales& scales, const FleetLoad& load, double min_weight, double gain);

}  // namespace crossflow
