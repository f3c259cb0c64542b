#include "testbed/simulator/removal_auditor.hpp"

#include "node/satellite/satellite_node.hpp"
#include "testbed/run_record/promise_checker.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"

namespace crossflow {

void RemovalAuditor::add_attempt(const ObservedSubmission& attempt) {
  // The write of an admitted file can still meet a full disk.
  if (attempt.outcome == SubmissionOutcome::Refused && attempt.reason.find("No space left") == std::string::npos)
    return;
  const RowIndex row = environment_.scenario.get_original_row(attempt.row);
  double& start_s = start_times_s_.try_emplace(row, attempt.start_s).first->second;
  start_s = std::min(start_s, attempt.start_s);
  end_times_s_[row] = attempt.end_s;
  if (attempt.outcome == SubmissionOutcome::Unanswered) interrupted_rows_.insert(row);
  if (attempt.outcome == SubmissionOutcome::Accepted) interrupted_rows_.erase(row);
}

void RemovalAuditor::undo_removals(NodeIndex node, const SpooledCopies& copies) {
  restored_nodes_.insert(node);
  std::erase_if(removed_rows_, [&](RowIndex row) {
    const bool is_kept = copies.contains(row) && copies.at(row) >= CopyState::Evicted;
    if (environment_.scenario.transfers[row].node != node || is_kept) return false;
    undone_rows_.insert(row);
    return true;
  });
  // The old disk can also have a removal that a later restore had undone.
  for (const auto& [row, state] : copies) {
    if (state >= CopyState::Evicted && is_undone(row)) removed_rows_.insert(row);
  }
}

void RemovalAuditor::judge_hidden_evictions(const SpooledCopies& copies, SimulatedHost& host, TimePoint now) {
  SatelliteNode* const satellite = host.get_satellite();
  if (satellite == nullptr) return;
  const auto records = satellite->get_spool().list_records({.states = {SpoolState::Cancelling}});
  if (!records) return;
  for (const SpoolRecord& record : *records) {
    const std::optional<RowIndex> row = environment_.scenario.find_row(record.key.tenant, record.key.file_id);
    if (row && record.status.reason == CancellationReason::Evicted && !copies.contains(*row) && !is_removed(*row))
      hidden_eviction_verdicts_.try_emplace(*row, may_evict(*row, copies, host.get_client(), now));
  }
}

void RemovalAuditor::audit_copies(const SpooledCopies& copies, SimulatedHost& host, TimePoint now) {
  judge_hidden_evictions(copies, host, now);
  for (const auto& [row, state] : copies) {
    const auto verdict = hidden_eviction_verdicts_.extract(row);
    if (state < CopyState::Evicted || !removed_rows_.insert(row).second) continue;
    environment_.recorder.record_removal(row);
    if (state == CopyState::Evicted && !(verdict ? verdict.mapped() : may_evict(row, copies, host.get_client(), now)))
      report_violation(row, "is evicted, but is not evictable for any file that is being submitted", now);
    if (state == CopyState::Expired && !may_expire(row, now))
      report_violation(row, "is expired, but has not reached an expiry", now);
  }
}

bool RemovalAuditor::may_evict(RowIndex row, const SpooledCopies& copies, const SimulatedClient& client,
                               TimePoint now) const {
  std::set<RowIndex> submitted_rows = client.list_uploading_rows();
  for (const auto& [other_row, end_s] : end_times_s_) {
    if (end_s == to_run_seconds(now)) submitted_rows.insert(other_row);
  }
  // The spool completes the evictions of a file that a crash or an error has left in it without an answer.
  for (const RowIndex other_row : interrupted_rows_) {
    if (copies.contains(other_row)) submitted_rows.insert(other_row);
  }
  const ScenarioTransfer& evicted = environment_.scenario.transfers[row];
  return evicted.removal.is_evictable && std::ranges::any_of(submitted_rows, [&](RowIndex other_row) {
           const ScenarioTransfer& other = environment_.scenario.transfers[other_row];
           return other.node == evicted.node && other.tenant == evicted.tenant && other.priority > evicted.priority;
         });
}

bool RemovalAuditor::may_expire(RowIndex row, TimePoint now) const {
  const RemovalTerms& terms = environment_.scenario.transfers[row].removal;
  if (terms.expiry_time) return kSimulatedWallClock.to_wall_time(now) >= *terms.expiry_time;
  return terms.lifetime && start_times_s_.contains(row) &&
         now >= to_virtual_time(start_times_s_.at(row)) + *terms.lifetime;
}

void RemovalAuditor::audit_outcome(RowIndex row, const TransferStatus& status, TimePoint now) {
  if (!is_removed(row) && !is_undone(row)) report_violation(row, "has an outcome that its spool never had", now);
  const Scenario& scenario = environment_.scenario;
  if (restored_nodes_.contains(scenario.transfers[row].node)) return;
  const auto rows = environment_.catalog->get_database().read_rows(
      {"SELECT 1 FROM files WHERE tenant = $1 AND file_id = $2 AND outcome = 'cancel' AND reason = $3 AND name = $4"
       " AND size = $5 AND satellite = $6 AND release_time > 0",
       {status.key.tenant, status.key.file_id, to_string(status.state), scenario.make_submit_request(row).name,
        scenario.transfers[row].size_bytes, scenario.nodes[scenario.transfers[row].node].name}});
  if (rows.value().empty())
    report_violation(row, fmt::format("is {}, but the catalog does not say so", to_string(status.state)), now);
}

void RemovalAuditor::report_violation(RowIndex row, std::string_view problem, TimePoint now) {
  environment_.recorder.record_violation(
      Promise::NoLoss,
      fmt::format("at {:.2f} s, {} {}", to_run_seconds(now), describe_row(environment_.scenario, row), problem));
}

}  // namespace crossflow
