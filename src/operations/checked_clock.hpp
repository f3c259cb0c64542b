// A ground node's wall clock, checked against those of the stations and the other ground nodes.
#pragma once

#include "operations/fleet_table.hpp"

namespace crossflow {

/// Runs on the node's thread. It follows the node's own clock, unless that is far ahead of the median of all clocks.
/// The reports are not signed, so they never advance it.
class CheckedClock {
 public:
  /// `own_clock` must outlive this object.
  CheckedClock(const WallClock& own_clock, NodeId own_id) : own_clock_(own_clock), own_id_(own_id) {}

  /// Ignores the reports that are not newer than the first call, because the own clock has dated the stored ones.
  void update_reports(const FleetSnapshot& snapshot);
  [[nodiscard]] WallClock get_clock() const;
  /// Returns the time by which the nodes that are in contact have reported their clocks.
  [[nodiscard]] TimePoint get_check_time() const;

 private:
  const WallClock& own_clock_;
  const NodeId own_id_;
  OptionalTime start_time_;
  // The highest offset of the own clock that is still a median. nullopt with fewer than two other clocks.
  std::optional<Duration> max_offset_;
};

}  // namespace crossflow
