// Checks each eviction and expiry against the terms of its file, and against the catalog.
#pragma once

#include "testbed/simulator/simulated_host.hpp"
#include "testbed/simulator/spool_inspection.hpp"

namespace crossflow {

/// Each `row` is an original row.
class RemovalAuditor {
 public:
  explicit RemovalAuditor(const HostEnvironment& environment) : environment_(environment) {}

  void add_attempt(const ObservedSubmission& attempt);
  /// Judges the removals that `copies` shows for the first time, which must be in the step that made them,
  /// unless the running spool of `host` showed them earlier.
  void audit_copies(const SpooledCopies& copies, SimulatedHost& host, TimePoint now);
  /// Call it when a client learns that its file is evicted or expired.
  void audit_outcome(RowIndex row, const TransferStatus& status, TimePoint now);
  /// Forgets the removals that the `copies` of an old disk undo. The catalog may keep the outcomes of the undone state.
  void undo_removals(NodeIndex node, const SpooledCopies& copies);

  [[nodiscard]] bool is_removed(RowIndex row) const { return removed_rows_.contains(row); }
  [[nodiscard]] bool is_undone(RowIndex row) const { return undone_rows_.contains(row); }

 private:
  /// On the disk, an acknowledgement whose sync has failed hides a later eviction until the index is rewritten.
  void judge_hidden_evictions(const SpooledCopies& copies, SimulatedHost& host, TimePoint now);
  [[nodiscard]] bool may_evict(RowIndex row, const SpooledCopies& copies, const SimulatedClient& client,
                               TimePoint now) const;
  [[nodiscard]] bool may_expire(RowIndex row, TimePoint now) const;
  void report_violation(RowIndex row, std::string_view problem, TimePoint now);

  HostEnvironment environment_;
  std::set<NodeIndex> restored_nodes_;
  std::map<RowIndex, double> start_times_s_;           // Of the first attempt that was not refused.
  std::map<RowIndex, double> end_times_s_;             // Of the latest such attempt.
  std::set<RowIndex> interrupted_rows_;                // Unanswered, and not accepted since.
  std::map<RowIndex, bool> hidden_eviction_verdicts_;  // The result of may_evict() in the step of the eviction.
  std::set<RowIndex> removed_rows_;
  std::set<RowIndex> undone_rows_;
};

}  // namespace crossflow
