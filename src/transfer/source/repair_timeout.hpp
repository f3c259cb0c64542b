// Decides when a missing symbol counts as lost rather than queued (journal/end-to-end-repair.md).
#pragma once

#include <map>
#include <string>

#include "transfer/source/decaying_value.hpp"

namespace crossflow {

/// Relays serve batches in deadline order, so a symbol's lateness is measured from its deadline. The deadline accounts
/// for the queueing that its own flow causes; this class learns the rest, which a satellite's flows share.
class RepairTimeout {
 public:
  [[nodiscard]] Duration get_timeout(const std::string& tenant, TimePoint now) const;
  /// Returns how much longer to wait if the timeout is the only evidence of loss. Samples arrive only after a queue has
  /// drained, so the margin follows two earlier signs of congestion: the flow's backlog, and many recent repairs.
  [[nodiscard]] Duration get_congestion_margin(const std::string& tenant, TimePoint now) const;
  /// Returns whether the recent repairs of `tenant` are few enough to risk another one before the timeout.
  [[nodiscard]] bool allows_early_repair(const std::string& tenant, TimePoint now) const;
  [[nodiscard]] Duration get_lateness(TimePoint deadline, TimePoint now) const {
    return now - std::max(deadline, restart_time_);
  }

  /// True if a symbol with a much later deadline has arrived, so that no queue explains the absence of this one.
  /// Always false if `tenant` has had a backlog since that deadline, because waiting costs it nothing of its share.
  [[nodiscard]] bool is_overtaken(const std::string& tenant, TimePoint deadline) const;

  void record_arrival(TimePoint deadline);
  /// A symbol that was still missing at `report_time` has arrived without a repair.
  void add_sample(TimePoint deadline, TimePoint report_time, TimePoint now);
  void record_sent(const std::string& tenant, std::size_t symbol_count, TimePoint now);
  void record_speculative_repair(const std::string& tenant, std::size_t symbol_count, TimePoint now);
  /// `has_backlog` is true while the tenant's flow has unsent data.
  void set_backlog(const std::string& tenant, bool has_backlog, TimePoint now);
  /// Relays hold data while there is no path, so every timeout starts again once there is one.
  void restart(TimePoint now) { restart_time_ = now; }

 private:
  struct RecentSymbols {
    DecayingValue sent{20s};
    DecayingValue repaired{20s};
  };
  struct Flow {
    RecentSymbols symbols;
    TimePoint early_repair_end;
  };

  [[nodiscard]] bool has_lasting_backlog(const std::string& tenant) const;

  DecayingValue peak_lateness_seconds_{20s};
  /// Overtaken symbols have waited in a relay without a path. Only a tenant with other data to send waits that long.
  DecayingValue peak_overtaken_seconds_{20s};
  RecentSymbols symbols_;
  std::map<std::string, Flow> flows_;                     ///< By tenant.
  std::map<std::string, TimePoint> backlog_start_times_;  ///< By tenant.
  TimePoint restart_time_;
  TimePoint arrived_deadline_;
  /// Earlier deadlines have been overtaken while a path existed. A later restart does not undo that.
  TimePoint overtaken_deadline_ = TimePoint::min();
};

}  // namespace crossflow
