// Estimates the rate at which the ground takes a station's data, so that a slow store is a capacity like any other.
#pragma once

#include <optional>

#include "base/core/units.hpp"

namespace crossflow {

/// While a queue stands at the station, the rate at which it drains is the capacity. The estimate is then lowered in
/// proportion to the queue, so that the backlog returns to the spools, where it is divided fairly.
class BackhaulMeter {
 public:
  /// Call after each poll of the forwarder. `total_sent_bytes` never decreases, and a new limit takes effect after
  /// `reaction_time`. Returns true if the limit has changed.
  bool update_limit(ByteCount queued_bytes, ByteCount total_sent_bytes, Rate link_capacity, Duration reaction_time,
                    TimePoint now);
  /// The result is positive if `link_capacity` is.
  [[nodiscard]] Rate get_capacity(Rate link_capacity) const { return link_capacity * drain_ratio_ * queue_ratio_; }

 private:
  OptionalTime interval_start_;
  ByteCount start_sent_bytes_ = 0;
  ByteCount min_queued_bytes_ = 0;
  double drain_ratio_ = 1;  ///< Of the link capacity.
  double queue_ratio_ = 1;
};

}  // namespace crossflow
