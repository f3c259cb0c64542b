#include "bargaining/fleet_scales.hpp"

#include <cmath>

namespace crossflow {
namespace {

constexpr double kNominalLevelRatio = 3;
/// The range of the level, relative to its nominal value. At a lower level the cost of a hop would distort shares.
constexpr double kMinLevelRatio = 0.25;
constexpr double kMaxLevelRatio = 4;
/// The relative load error that is left per e-fold of distance from the nominal level, so that prices drift until the
/// level is back in the middle of its range.
constexpr double kRestoringError = 0.015;
/// Limits the harm of one wrong sum.
constexpr double kMaxLevelStepRatio = 1.25;
/// A level that is this far below its nominal value is the initial one, and is replaced at once.
constexpr double kResetRatio = 30;
constexpr double kRateScaleRatio = 40;
/// A new rate scale changes the meaning of every boundary price, which disturbs the plans for one round.
constexpr double kRateScaleHysteresis = 1.6;

}  // namespace

BytesPerSecond refine_reference_level(BytesPerSecond level, const FleetLoad& load, double min_weight, double gain) {
  if (load.downlink_capacity == 0) return level;
  const BytesPerSecond nominal_level = kNominalLevelRatio * load.downlink_capacity / min_weight;
  const double ratio = level / nominal_level;
  if (load.admitted_rate == 0) return ratio < 0.5 || ratio > kMaxLevelRatio ? nominal_level : level;
  if (ratio < 1 / kResetRatio) return nominal_level;

  const double error = std::log(load.downlink_capacity / load.admitted_rate) - kRestoringError * std::log(ratio);
  const double target_ratio = std::clamp(ratio * std::exp(gain * error), kMinLevelRatio, kMaxLevelRatio);
  return level * std::clamp(target_ratio / ratio, 1 / kMaxLevelStepRatio, kMaxLevelStepRatio);
}

BytesPerSecond refine_rate_scale(BytesPerSecond rate_scale, const FleetLoad& load) {
  const BytesPerSecond target = kRateScaleRatio * load.downlink_capacity / load.satellite_count;
  const bool is_close = rate_scale < target * kRateScaleHysteresis && target < rate_scale * kRateScaleHysteresis;
  return target == 0 || is_close ? rate_scale : target;
}

}  // namespace crossflow
