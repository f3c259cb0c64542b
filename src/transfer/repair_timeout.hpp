// Decides when a missing symbol counts as lost rather than queued (journal/end-to-end-repair.md).
#pragma once

#include "base/time.hpp"

namespace crossflow {

/// Relays serve batches in deadline order, so a symbol's lateness is measured from its deadline. The deadline accounts
/// for the queueing that its own flow causes; this class learns the rest, which a satellite's flows share.
class RepairTimeout {
 public:
  [[nodiscard]] Duration get_timeout(TimePoint now) const;
  /// Returns how many timeouts have passed at `time` for a symbol that had `deadline`.
  [[nodiscard]] double count_timeouts(TimePoint deadline, TimePoint time) const;

  /// A symbol that was still missing `lateness` after its deadline has arrived without a repair.
  void add_sample(Duration lateness, TimePoint now);
  /// Relays hold data while there is no path, so every timeout starts again once there is one.
  void restart(TimePoint now) { restart_time_ = now; }

 private:
  [[nodiscard]] double get_peak_seconds(TimePoint now) const;

  double peak_seconds_ = 0;
  TimePoint peak_time_;
  TimePoint restart_time_;
};

}  // namespace crossflow
