#include "bargaining/fleet_scales.hpp"

#include <cmath>

namespace crossflow {
namespace {

constexpr double kNominalLevelRatio = 3;
/// The range of the level, relative to its nominal value. At a lower level the cost of a hop would distort shares.
constexpr double kMinLevelRatio = 0.25;
constexpr double kMaxLevelRatio = 4;
/// Bounds how long shares stay too low after the load has ended.
constexpr double kMaxPriceOffset = 1.8;
/// The relative load error that is left per e-fold of distance from the nominal level, so that prices drift until the
/// level is back in the middle of its range.
constexpr double kRestoringError = 0.007;
/// Limits the harm of one wrong sum.
constexpr double kMaxLevelStepRatio = 1.25;
/// A level that is this far below its nominal value is the initial one, and is replaced at once.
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

FleetScales refine_scales(const FleetScales& scales, const FleetLoad& load, double min_weight, double gain) {
  if (load.downlink_capacity == 0) return scales;
  const BytesPerSecond rate_scale = refine_rate_scale(scales.rate_scale, load);
  const BytesPerSecond nominal_level = kNominalLevelRatio * load.downlink_capacity / min_weight;
  const double ratio = scales.reference_level / nominal_level * std::exp(-scales.price_offset);
  if (load.admitted_rate == 0)
    return {ratio < 0.5 || ratio > kMaxLevelRatio ? nominal_level : scales.reference_level, rate_scale};
  if (scales.reference_level < nominal_level / kResetRatio) return {nominal_level, rate_scale};

  const double error = std::log(load.downlink_capacity / load.admitted_rate) - kRestoringError * std::log(ratio);
  const double target_ratio =
      std::clamp(ratio * std::exp(gain * error), kMinLevelRatio * std::exp(-kMaxPriceOffset), kMaxLevelRatio);
  const double next_ratio = std::clamp(target_ratio, ratio / kMaxLevelStepRatio, ratio * kMaxLevelStepRatio);
  const double price_offset = std::max(0.0, std::log(kMinLevelRatio / next_ratio));
  return {nominal_level * std::max(next_ratio, kMinLevelRatio), rate_scale, price_offset};
}

}  // namespace crossflow
