#include "testbed/simulator/source_auditor.hpp"

#include "satellite/spool/pack_store.hpp"

namespace crossflow {

SourceAuditor::SourceAuditor(const HostEnvironment& environment, Constellation& constellation, StoreAuditor& store,
                             bool has_payload)
    : scenario_(environment.scenario),
      recorder_(environment.recorder),
      constellation_(constellation),
      store_(store),
      has_payload_(has_payload),
      removals_(environment) {
  for (RowIndex row = 0; row < scenario_.transfers.size(); ++row) {
    if (scenario_.is_submitted(row)) unfinished_rows_.insert(unfinished_rows_.end(), row);
    has_removal_terms_ |= scenario_.transfers[row].removal != RemovalTerms();
  }
}

void SourceAuditor::collect_answers(NodeIndex node, TimePoint now) {
  SimulatedClient& client = constellation_.get_hosts()[node].get_client();
  for (ObservedSubmission& attempt : client.get_attempts()) {
    const RowIndex row = scenario_.get_original_row(attempt.row);
    const bool is_destroyed = silent_loss_times_s_.contains(row) && attempt.start_s < silent_loss_times_s_.at(row);
    if (attempt.outcome == SubmissionOutcome::Accepted && !is_destroyed) required_rows_[node].insert(row);
    if (attempt.outcome == SubmissionOutcome::Rejected) unfinished_rows_.erase(attempt.row);
    if (attempt.outcome == SubmissionOutcome::Accepted && exposed_rows_.erase(row) > 0 &&
        list_copies(node, /*compares_content=*/true)[row] == CopyState::Damaged)
      damaged_rows_.insert(row);
    if (has_removal_terms_) removals_.add_attempt(attempt);
    recorder_.record_submission(std::move(attempt));
  }
  client.get_attempts().clear();
  for (const ClientOutcome& outcome : client.get_outcomes()) handle_outcome(outcome, now);
  client.get_outcomes().clear();
}

void SourceAuditor::audit_spool(NodeIndex node, bool compares_content, TimePoint now) {
  std::set<RowIndex>& rows = required_rows_[node];
  std::erase_if(rows, [this](RowIndex row) {
    return is_cancel_requested(row) || store_.is_durably_released(scenario_.get_file_key(row));
  });
  if (rows.empty() && !has_removal_terms_) return;
  const SpooledCopies copies = list_copies(node, compares_content);
  removals_.audit_copies(copies, constellation_.get_hosts()[node], now);
  std::erase_if(rows, [&](RowIndex row) {
    if (removals_.is_removed(row)) return true;
    const auto copy = copies.find(row);
    if (copy != copies.end() && (copy->second == CopyState::Intact || damaged_rows_.contains(row))) return false;
    report_violation(Promise::NoLoss, row, "is accepted, but neither intact in its spool nor durable in the store",
                     now);
    return true;
  });
}

void SourceAuditor::audit_cancellations(TimePoint now) {
  for (const RowIndex row : cancelled_rows_) {
    if (const FileKey key = scenario_.get_file_key(row); store_.is_released(key) && !store_.is_record_lost(key)) {
      report_violation(Promise::IntactSingleRelease, row, "is both cancelled and released", now);
    }
  }
}

void SourceAuditor::repeat_submissions(TimePoint now) {
  for (const RowIndex row : acknowledged_rows_) {
    if (unfinished_rows_.insert(row).second)
      constellation_.get_hosts()[scenario_.transfers[row].node].get_client().add_submission(row, now);
  }
}

void SourceAuditor::allow_silent_loss(RowIndex row, double time_s) {
  silent_loss_times_s_[row] = time_s;
  reverted_rows_.insert(row);
  required_rows_[scenario_.transfers[row].node].erase(row);
}

void SourceAuditor::on_old_disk(NodeIndex node) {
  const SpooledCopies copies = list_copies(node, /*compares_content=*/false);
  removals_.undo_removals(node, copies);
  for (const RowIndex unfinished_row : unfinished_rows_) {
    const RowIndex row = scenario_.get_original_row(unfinished_row);
    if (scenario_.transfers[row].node == node && !copies.contains(row)) reverted_rows_.insert(row);
  }
  std::erase_if(required_rows_[node], [&](RowIndex row) { return !copies.contains(row); });
}

void SourceAuditor::on_spool_damage(NodeIndex node, const std::string& path) {
  const bool is_pack = path.ends_with(kPackSuffix);
  // A description has two copies, so the spool must survive the first flip.
  const bool may_lose_description = is_pack && ++pack_flip_counts_[node] >= 2;
  for (const auto& [row, state] : list_copies(node, /*compares_content=*/true)) {
    if (state == CopyState::Damaged || (state == CopyState::Undescribed && may_lose_description))
      damaged_rows_.insert(row);
  }
  if (!is_pack) exposed_rows_.merge(constellation_.get_hosts()[node].get_client().list_uploading_rows());
}

void SourceAuditor::handle_outcome(const ClientOutcome& outcome, TimePoint now) {
  const auto& [submitted_row, status] = outcome;
  const RowIndex row = scenario_.get_original_row(submitted_row);
  unfinished_rows_.erase(submitted_row);
  if (status && is_cancelled(status->state)) cancelled_rows_.insert(row);
  if (status && status->state == TransferState::Acknowledged) {
    acknowledged_rows_.insert(row);
    store_.check_acknowledgement(status->key);
    recorder_.record_outcome({.row = row,
                              .time_s = to_run_seconds(now),
                              .duplicate_row = submitted_row == row ? std::nullopt : std::optional(submitted_row)});
  } else if (status && (status->state == TransferState::Evicted || status->state == TransferState::Expired)) {
    removals_.audit_outcome(row, *status, now);
  } else if (!is_explained(row, status)) {
    recorder_.record_outcome({submitted_row, to_run_seconds(now), /*is_acknowledged=*/false,
                              status
                                  ? fmt::format("its state is {}: {}", to_string(status->state), status->failure_reason)
                                  : "its satellite does not know it after a restart"});
  }
}

bool SourceAuditor::is_explained(RowIndex row, const std::optional<TransferStatus>& status) const {
  if (!status) {
    const bool may_be_final = is_cancel_requested(row) || removals_.is_removed(row) || removals_.is_undone(row) ||
                              store_.is_released(scenario_.get_file_key(row));
    return reverted_rows_.contains(row) ||
           (may_be_final && nodes_without_history_.contains(scenario_.transfers[row].node));
  }
  // An old disk does not record a cancellation, so the ground's record of it is then a conflict.
  return status->state == TransferState::Failed
             ? damaged_rows_.contains(row)
             : is_cancel_requested(row) || (status->state == TransferState::Conflict && removals_.is_undone(row));
}

bool SourceAuditor::is_cancel_requested(RowIndex row) const {
  return constellation_.get_hosts()[scenario_.transfers[row].node].get_client().has_requested_cancel(row);
}

SpooledCopies SourceAuditor::list_copies(NodeIndex node, bool compares_content) {
  Result<SpooledCopies> copies = inspect_spool(scenario_, constellation_.get_hosts()[node].get_disk(),
                                               compares_content && has_payload_, spool_directories_[node]);
  if (copies) return std::move(*copies);
  recorder_.record_violation(Promise::NoLoss, fmt::format("the spool of {} cannot be recovered: {}",
                                                          scenario_.nodes[node].name, copies.error().message));
  return {};
}

void SourceAuditor::report_violation(Promise promise, RowIndex row, std::string_view problem, TimePoint now) {
  recorder_.record_violation(promise, fmt::format("at {:.2f} s, row {} of {} {}", to_run_seconds(now), row,
                                                  scenario_.nodes[scenario_.transfers[row].node].name, problem));
}

}  // namespace crossflow
