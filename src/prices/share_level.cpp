#include "prices/share_level.hpp"

namespace crossflow::prices {
namespace {

/// Between these prices the level is positive and finite.
constexpr double kMinEffectivePrice = 1e-4;
constexpr double kMaxEffectivePrice = 100;
/// The offset fades out below this price, so an outdated offset cannot leave the downlinks idle.
constexpr double kFullOffsetPrice = 0.08;
/// The level, relative to the reference level, at which half of each minimum rate is granted.
constexpr double kHalfMinRateLevel = 1e-5;

}  // namespace

ShareLevel::ShareLevel(double price, BytesPerSecond reference_level, double price_offset) {
  const double offset_price = price + price_offset * std::min(1.0, price / kFullOffsetPrice);
  const double offset_slope = price < kFullOffsetPrice ? 1 + price_offset / kFullOffsetPrice : 1;
  level_ = reference_level / std::expm1(std::clamp(offset_price, kMinEffectivePrice, kMaxEffectivePrice));
  logarithmic_slope_ = offset_price < kMinEffectivePrice ? 0 : offset_slope * (1 + level_ / reference_level);
  min_rate_ratio_ = level_ / (level_ + kHalfMinRateLevel * reference_level);
}

RateAndSlope ShareLevel::evaluate_claim(const FlowClaim& claim) const {
  const BytesPerSecond share = get_share(claim.weight, claim.min_rate);
  const double share_slope = logarithmic_slope_ * get_share(claim.weight, claim.min_rate * (1 - min_rate_ratio_));
  // rate = (share^-4 + demand^-4)^(-1/4)
  const double squared_ratio = (share / claim.demand) * (share / claim.demand);
  const double elasticity = 1 / (1 + squared_ratio * squared_ratio);
  const double granted_ratio = std::sqrt(std::sqrt(elasticity));
  return {share * granted_ratio, share_slope * granted_ratio * elasticity};
}

}  // namespace crossflow::prices
