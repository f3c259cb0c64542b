#include "prices/fleet_scales.hpp"

#include <cmath>

namespace crossflow::prices {
namespace {

constexpr double kNominalLevelRatio = 3;
/// The range of the level, relative to its nominal value. At a lower level the cost of a hop would distort shares.
constexpr double kMinLevelRatio = 0.25;
constexpr double kMaxLevelRatio = 4;
/// Prices that are too high plan full downlinks for little admitted data, and need seconds to fall. The level may
/// then rise to this ratio, and returns to its range by kExcessLevelRetention in each step.
constexpr double kMaxCongestedLevelRatio = 40;
constexpr double kCongestedUtilization = 0.9;
constexpr double kExcessLevelRetention = 0.9;
/// The price decrement per e-fold by which the level exceeds its nominal value.
constexpr double kPriceDecrement = 0.03;
/// Bounds how long shares stay too low after the load has ended.
constexpr double kMaxPriceOffset = 1.8;
/// The relative load error that is left per e-fold of distance from the nominal level, so that prices drift until the
/// level is back in the middle of its range.
constexpr double kRestoringError = 0.007;
/// A load error up to this can be noise in the sums.
constexpr double kMaxSmallError = 0.1;
/// Limits the harm of one wrong sum.
constexpr double kMaxLevelStepRatio = 1.6;
/// A level that is this far below its nominal value comes from a small part of a starting fleet, and is replaced at
/// once.
constexpr double kResetRatio = 30;
constexpr double kRateScaleRatio = 40;
/// A new rate scale changes the meaning of every boundary price, which disturbs the plans for one round.
constexpr double kRateScaleHysteresis = 1.6;

BytesPerSecond refine_rate_scale(BytesPerSecond rate_scale, const FleetLoad& load) {
  const BytesPerSecond target = kRateScaleRatio * load.downlink_capacity / load.satellite_count;
  const bool is_close = rate_scale < target * kRateScaleHysteresis && target < rate_scale * kRateScaleHysteresis;
  return is_close ? rate_scale : target;
}

}  // namespace

FleetScales refine_scales(const FleetScales& scales, const FleetLoad& load, double min_weight, LevelGains gains) {
  if (load.downlink_capacity == 0) return scales;
  const BytesPerSecond rate_scale = refine_rate_scale(scales.rate_scale, load);
  const BytesPerSecond nominal_level = kNominalLevelRatio * load.downlink_capacity / min_weight;
  const double ratio = scales.reference_level / nominal_level * std::exp(-scales.price_offset);
  if (load.admitted_rate == 0)
    return {ratio < 0.5 || ratio > kMaxLevelRatio ? nominal_level : scales.reference_level, rate_scale};
  if (scales == kInitialScales || scales.reference_level < nominal_level / kResetRatio)
    return {nominal_level, rate_scale};

  const double error = std::log(load.downlink_capacity / load.admitted_rate) - kRestoringError * std::log(ratio);
  const double small_error = std::clamp(error, -kMaxSmallError, kMaxSmallError);
  const double correction = gains.small_error * small_error + gains.large_error * (error - small_error);
  const bool is_congested = load.downlink_rate > kCongestedUtilization * load.downlink_capacity;
  const double max_ratio =
      is_congested ? kMaxCongestedLevelRatio : std::max(kMaxLevelRatio, kExcessLevelRetention * ratio);
  const double target_ratio =
      std::clamp(ratio * std::exp(correction), kMinLevelRatio * std::exp(-kMaxPriceOffset), max_ratio);
  const double next_ratio = std::clamp(target_ratio, ratio / kMaxLevelStepRatio, ratio * kMaxLevelStepRatio);
  const double price_offset = std::max(0.0, std::log(kMinLevelRatio / next_ratio));
  const double price_decrement = is_congested ? kPriceDecrement * std::max(0.0, std::log(next_ratio)) : 0;
  return {nominal_level * std::max(next_ratio, kMinLevelRatio), rate_scale, price_offset, price_decrement};
}

}  // namespace crossflow::prices
