// Finds how much a station's paths to the ground nodes carry together (journal/backhaul.md).
#pragma once

#include "base/core/backoff.hpp"
#include "base/core/units.hpp"

namespace crossflow {

/// Packet pairs cannot tell many slow paths from one slow uplink. So a station that delivers its whole estimate offers
/// more for a moment, and keeps what then arrives. The links' shared congestion window still protects other traffic.
class PathSumEstimator {
 public:
  struct Paths {
    Rate max_rate;    ///< Of the fastest path.
    Rate total_rate;  ///< The sum over all paths, within the configured rate.
  };

  /// `total_delivered_bytes` never decreases. Returns true if the estimate has changed.
  bool update_estimate(const Paths& paths, ByteCount total_delivered_bytes, ByteCount queued_bytes, TimePoint now);
  [[nodiscard]] Rate get_capacity(const Paths& paths) const;

 private:
  OptionalTime interval_start_;
  ByteCount start_delivered_bytes_ = 0;
  Rate delivered_rate_;  ///< The highest that a probe has confirmed, or 0.
  double probe_gain_ = 1;
  Backoff backoff_{4s, 2min, /*factor=*/2};
  TimePoint next_probe_time_ = TimePoint::min();
};

}  // namespace crossflow
