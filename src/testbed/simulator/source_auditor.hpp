// Checks what the satellites tell their clients, and that they keep every file until the ground has it.
#pragma once

#include <set>

#include "testbed/simulator/fault_injector.hpp"
#include "testbed/simulator/removal_auditor.hpp"
#include "testbed/simulator/store_auditor.hpp"

namespace crossflow {

/// A file may end unacknowledged only if its client cancels it, a flipped bit has damaged it, an old disk lacks it, an
/// operator has destroyed it, or its own terms have removed it.
class SourceAuditor final : public FaultObserver {
 public:
  SourceAuditor(const HostEnvironment& environment, Constellation& constellation, StoreAuditor& store,
                bool has_payload);

  /// Passes what the client of `node` was told in the last step to the recorder.
  void collect_answers(NodeIndex node, TimePoint now);
  /// Records a violation for each accepted file that is neither intact in the spool of `node` nor durable in the store.
  void audit_spool(NodeIndex node, bool compares_content, TimePoint now);
  /// Records a violation for each file that was released although its client was told that it is cancelled.
  void audit_cancellations(TimePoint now);

  /// Returns the rows whose client has no final answer yet.
  [[nodiscard]] const std::set<RowIndex>& get_unfinished_rows() const { return unfinished_rows_; }

  /// Lets the clients submit each acknowledged and finished file again.
  void repeat_submissions(TimePoint now);

  // The consequences of an operator's mistake. Each `row` is an original row.
  /// The files of `node` must now be in `directory`, to which its volume has moved.
  void set_spool_directory(NodeIndex node, std::string directory) { spool_directories_[node] = std::move(directory); }
  /// The transfer may end as failed, but its satellite must still know it.
  void allow_failure(RowIndex row) { damaged_rows_.insert(row); }
  /// No record of the transfer is left. This also covers a submission whose answer is still on its way at `time_s`.
  void allow_silent_loss(RowIndex row, double time_s);
  /// `node` may forget the transfers that are released or cancelled.
  void allow_history_loss(NodeIndex node) { nodes_without_history_.insert(node); }

  void on_old_disk(NodeIndex node) override;
  void on_spool_damage(NodeIndex node, const std::string& path) override;

 private:
  void handle_outcome(const ClientOutcome& outcome, TimePoint now);
  [[nodiscard]] bool is_explained(RowIndex row, const std::optional<TransferStatus>& status) const;
  [[nodiscard]] bool is_cancel_requested(RowIndex row) const;
  SpooledCopies list_copies(NodeIndex node, bool compares_content);
  void report_violation(Promise promise, RowIndex row, std::string_view problem, TimePoint now);

  const Scenario& scenario_;
  RunRecorder& recorder_;
  Constellation& constellation_;
  StoreAuditor& store_;
  bool has_payload_;
  RemovalAuditor removals_;
  bool has_removal_terms_ = false;

  std::map<NodeIndex, std::optional<std::string>> spool_directories_;
  std::set<NodeIndex> nodes_without_history_;
  std::map<NodeIndex, int> pack_flip_counts_;
  std::set<RowIndex> exposed_rows_;  // Being uploaded when a bit of a content file of their spool flipped.
  std::set<RowIndex> unfinished_rows_;
  // These hold original rows.
  std::map<NodeIndex, std::set<RowIndex>> required_rows_;  // Accepted, and not known to be durable in the store.
  std::set<RowIndex> damaged_rows_;
  std::set<RowIndex> reverted_rows_;  // Accepted before their satellite restarted on an old disk.
  std::set<RowIndex> cancelled_rows_;
  std::set<RowIndex> acknowledged_rows_;
  std::map<RowIndex, double> silent_loss_times_s_;
};

}  // namespace crossflow
