// How a satellite's price determines the shares of its flows.
#pragma once

#include "prices/link_law.hpp"

namespace crossflow::prices {

/// A player of the bargaining game. `weight` and `min_rate` already include the tenant's fraction.
struct FlowClaim {
  double weight = 0;
  BytesPerSecond min_rate = 0;
  BytesPerSecond demand = 0;
};

/// The rate per unit of weight at one price: level = reference_level / (exp(price) - 1). Every decreasing function
/// gives the same allocation. This one is logarithmic under congestion, and keeps the prices of an idle and a congested
/// mesh within a few units, so that border exchange moves between the two in few rounds.
class ShareLevel {
 public:
  /// `price_offset` is added to the price.
  ShareLevel(double price, BytesPerSecond reference_level, double price_offset = 0);

  /// Returns min_rate + weight x level. Minimum rates shrink in proportion as the level approaches 0.
  [[nodiscard]] BytesPerSecond get_share(double weight, BytesPerSecond min_rate) const {
    return min_rate * min_rate_ratio_ + weight * level_;
  }
  /// Returns a smooth minimum of the claim's share and its demand, which must be positive.
  [[nodiscard]] RateAndSlope evaluate_claim(const FlowClaim& claim) const;

 private:
  BytesPerSecond level_;
  double logarithmic_slope_;  ///< -d log(level) / d price
  double min_rate_ratio_;
};

}  // namespace crossflow::prices
