// The fleet-wide parameters of the price model.
//
// Border exchange equalizes neighboring prices quickly, but moves their common value only in proportion to the ratio of
// downlink capacity to border capacity. Scaling the reference level has the same effect without moving any price. Below
// its range, where the cost of a hop would distort shares, an offset on all prices takes over. Prices rise faster
// than they fall, so the level would drift to the top of its range; a decrement of all prices brings it back.
#pragma once

#include <limits>

#include "base/time.hpp"
#include "base/units.hpp"

namespace crossflow::prices {

struct FleetScales {
  BytesPerSecond reference_level = 1;  ///< Of ShareLevel.
  BytesPerSecond rate_scale = 1;       ///< Of LinkLaw.
  double price_offset = 0;             ///< Of ShareLevel. Never negative.
  double price_decrement = 0;          ///< Subtracted from the boundary prices of each border exchange.

  bool operator==(const FleetScales&) const = default;
};

/// The level is low, because prices rise quickly with an excess of supply but fall slowly.
inline constexpr FleetScales kInitialScales{.reference_level = (1_mbps).to_bytes_per_second(),
                                            .rate_scale = std::numeric_limits<BytesPerSecond>::max()};

struct FleetLoad {
  BytesPerSecond admitted_rate = 0;  ///< The sum of the flows' planned rates.
  BytesPerSecond downlink_rate = 0;  ///< The sum of the downlinks' planned rates.
  BytesPerSecond downlink_capacity = 0;
  double satellite_count = 1;
};

/// The parts of a load error that one step corrects, in (0, 1].
struct LevelGains {
  double small_error = 0;
  double large_error = 0;  ///< Applies to what exceeds a small error.
};

/// Returns scales at which the admitted rate is closer to the downlink capacity. The reference level stays near the
/// level at which a tenant of `min_weight` would fill every downlink, and the rate scale follows the downlink capacity
/// per satellite.
FleetScales refine_scales(const FleetScales& scales, const FleetLoad& load, double min_weight, LevelGains gains);

}  // namespace crossflow::prices
