// How a price difference across a link determines its planned rate.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.hpp"
#include "base/units.hpp"

namespace crossflow::prices {

/// A rate, and the magnitude of its derivative with respect to a price.
struct RateAndSlope {
  BytesPerSecond rate = 0;
  double slope = 0;
};

struct LinkCapacity {
  BytesPerSecond outward = 0;
  BytesPerSecond inward = 0;

  bool operator==(const LinkCapacity&) const = default;
};

/// The rate of a link as a continuous, nondecreasing, piecewise linear function of the price drop along it.
///
/// `rate_scale` bounds the capacity from which the idle rate and the ADMM penalty are derived. Without it, links that
/// are far faster than the fleet's downlinks would treat all traffic as negligible, and prices would hardly move.
class LinkLaw {
 public:
  /// A link is almost idle below this drop, so each hop has a cost and short paths are preferred.
  static constexpr double kIdleDrop = 0.01;
  /// The utilization at kIdleDrop. It is positive so that every price is determined.
  static constexpr double kIdleUtilization = 0.01;
  static constexpr double kSaturationDrop = 0.03;

  /// The drop is the difference between the prices of the two ends.
  static LinkLaw for_whole_link(LinkCapacity capacity, BytesPerSecond rate_scale) {
    return {capacity, rate_scale, 1, 0};
  }

  /// One end's half of a link whose ends are solved separately, in series with the ADMM penalty. The drop is this
  /// end's price minus the boundary price that it received from the other end.
  static LinkLaw for_half_link(LinkCapacity capacity, BytesPerSecond rate_scale) {
    return {capacity, rate_scale, 0.5,
            1 / (kBorderConductance * std::min(rate_scale, std::max(capacity.outward, capacity.inward)))};
  }

  [[nodiscard]] RateAndSlope evaluate_drop(double drop) const {
    const BytesPerSecond capacity = drop >= 0 ? capacity_.outward : capacity_.inward;
    const BytesPerSecond idle_rate = kIdleUtilization * std::min(capacity, rate_scale_);
    const double idle_drop = length_ * kIdleDrop + resistance_ * idle_rate;
    const double saturation_drop = length_ * kSaturationDrop + resistance_ * capacity;
    const double magnitude = std::abs(drop);
    if (magnitude <= idle_drop) return {drop * idle_rate / idle_drop, idle_rate / idle_drop};
    if (magnitude >= saturation_drop) return {std::copysign(capacity, drop), 0};
    const double slope = (capacity - idle_rate) / (saturation_drop - idle_drop);
    return {std::copysign(idle_rate + slope * (magnitude - idle_drop), drop), slope};
  }

  /// For a half link: returns the boundary price to send to the other end. When neither end's value changes any more,
  /// the two halves carry the rate of the whole link.
  [[nodiscard]] double compute_peer_boundary_price(double price, double boundary_price) const {
    return boundary_price + 2 * resistance_ * evaluate_drop(price - boundary_price).rate;
  }

  /// For a half link: returns the boundary price at which it carries the rate of the whole link.
  [[nodiscard]] double compute_equivalent_boundary_price(double price, double peer_price) const {
    return (price + peer_price) / 2 -
           resistance_ * for_whole_link(capacity_, rate_scale_).evaluate_drop(price - peer_price).rate;
  }

  [[nodiscard]] const LinkCapacity& get_capacity() const { return capacity_; }
  /// Returns the outward rate at kIdleDrop.
  [[nodiscard]] BytesPerSecond get_idle_rate() const {
    return kIdleUtilization * std::min(capacity_.outward, rate_scale_);
  }

 private:
  /// The ADMM penalty: the change in a border link's utilization per unit of disagreement on its price.
  static constexpr double kBorderConductance = 0.4;

  LinkLaw(LinkCapacity capacity, BytesPerSecond rate_scale, double length, double resistance)
      : capacity_(capacity), rate_scale_(rate_scale), length_(length), resistance_(resistance) {}

  LinkCapacity capacity_;
  BytesPerSecond rate_scale_;
  double length_;
  double resistance_;
};

}  // namespace crossflow::prices
