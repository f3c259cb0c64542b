// A ground node's wall clock, checked against those of the stations and the other ground nodes.
#pragma once

#include "fleet/operations/fleet_table.hpp"

namespace crossflow {

/// Runs on the node's thread.
class CheckedClock {
 public:
  /// `own_clock` must outlive this object.
  CheckedClock(const WallClock& own_clock, NodeId own_id) : own_clock_(own_clock), own_id_(own_id) {}

  /// Ignores the reports that are not newer than the first call, because the own clock has dated the stored ones.
  void update_reports(const FleetSnapshot& snapshot);
  /// Returns the own clock, unless that is far from the median of at least three clocks.
  [[nodiscard]] WallClock get_median_clock() const;
  /// Returns the earlier of the own and the median clock. The reports are not signed, so they must not cause an expiry.
  [[nodiscard]] WallClock get_clock() const;
  /// Returns true if another node has reported a clock that is not far behind get_clock().
  [[nodiscard]] bool is_confirmed() const;

 private:
  const WallClock& own_clock_;
  const NodeId own_id_;
  OptionalTime start_time_;
  std::vector<Duration> offsets_;  // Of the other nodes' clocks, in ascending order.
};

}  // namespace crossflow
