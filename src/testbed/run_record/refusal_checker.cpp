#include "testbed/run_record/refusal_checker.hpp"

#include <set>

namespace crossflow {
namespace {

/// A source frees a file's space after it has reported the acknowledgement.
constexpr double kDeletionSeconds = 1;
/// Without a quota, a tenant may use this fraction of what the other tenants leave.
constexpr double kDefaultQuotaFraction = 0.9;

struct SpoolLoad {
  double bytes = 0;
  double file_count = 0;
};

/// The files that a spool, or one tenant's part of it, may have held over time.
class LoadHistory {
 public:
  void add_file(double size_bytes, double start_s, std::optional<double> acknowledged_s) {
    additions_.push_back({start_s, {size_bytes, 1}});
    if (acknowledged_s) removals_.push_back({std::max(start_s, *acknowledged_s + kDeletionSeconds), {size_bytes, 1}});
  }

  /// Call it once, between add_file() and get_max_load().
  void accumulate_changes() {
    for (std::vector<Change>* changes : {&additions_, &removals_}) {
      std::ranges::sort(*changes, {}, &Change::time_s);
      SpoolLoad total;
      for (Change& change : *changes) {
        change.load = total = {total.bytes + change.load.bytes, total.file_count + change.load.file_count};
      }
    }
  }

  [[nodiscard]] SpoolLoad get_max_load(double start_s, double end_s) const {
    const SpoolLoad added = get_total(additions_, end_s);
    const SpoolLoad removed = get_total(removals_, start_s);
    return {added.bytes - removed.bytes, added.file_count - removed.file_count};
  }

 private:
  struct Change {
    double time_s;
    SpoolLoad load;
  };

  static SpoolLoad get_total(const std::vector<Change>& changes, double time_s) {
    const auto end = std::ranges::upper_bound(changes, time_s, {}, &Change::time_s);
    return end == changes.begin() ? SpoolLoad() : std::prev(end)->load;
  }

  std::vector<Change> additions_;
  std::vector<Change> removals_;
};

/// Keyed by satellite and tenant; the empty tenant is the whole spool.
using LoadHistories = std::map<std::pair<NodeIndex, std::string_view>, LoadHistory>;

bool is_refusal(const ObservedSubmission& submission) {
  return submission.outcome == SubmissionOutcome::Refused || submission.outcome == SubmissionOutcome::Rejected;
}

LoadHistories build_load_histories(const Scenario& scenario, const RunObservations& observations,
                                   std::span<const Delivery> deliveries) {
  std::map<RowIndex, double> start_times;
  std::map<RowIndex, double> accepted_start_times;
  for (const ObservedSubmission& submission : observations.submissions) {
    if (is_refusal(submission)) continue;
    if (submission.outcome == SubmissionOutcome::Accepted) accepted_start_times[submission.row] = submission.start_s;
    double& start_s = start_times.try_emplace(submission.row, submission.start_s).first->second;
    start_s = std::min(start_s, submission.start_s);
  }
  std::set<std::pair<RowIndex, double>> acknowledgements;
  for (const ObservedOutcome& outcome : observations.outcomes) {
    if (outcome.is_acknowledged) acknowledgements.emplace(outcome.row, outcome.time_s);
  }
  // A duplicate of an acknowledged file is spooled again, and stays until the next receipt.
  const auto find_removal_time = [&](RowIndex row) -> std::optional<double> {
    if (!deliveries[row].accepted_s) return deliveries[row].acknowledged_s;
    const RowIndex original_row = scenario.get_original_row(row);
    // An original row that starts after its duplicate's receipt is the repetition.
    if (row == original_row && deliveries[row].acknowledged_s >= start_times.at(row))
      return deliveries[row].acknowledged_s;
    // That receipt can overtake the answer to the submission.
    for (const double earliest_s : {*deliveries[row].accepted_s, accepted_start_times.at(row)}) {
      const auto next = acknowledgements.lower_bound({original_row, earliest_s});
      if (next != acknowledgements.end() && next->first == original_row) return next->second;
    }
    return std::nullopt;
  };
  LoadHistories histories;
  for (const auto& [row, start_s] : start_times) {
    const ScenarioTransfer& transfer = scenario.transfers[row];
    for (const std::string_view tenant : {std::string_view(transfer.tenant), std::string_view()}) {
      histories[{transfer.node, tenant}].add_file(transfer.size_bytes, start_s, find_removal_time(row));
    }
  }
  for (auto& [key, history] : histories) history.accumulate_changes();
  return histories;
}

bool has_cause(const Scenario& scenario, const ObservedSubmission& refusal, LoadHistories& histories) {
  const ScenarioTransfer& transfer = scenario.transfers[refusal.row];
  const std::optional<std::uint64_t> quota =
      scenario.policy.at(transfer.tenant).get_terms(scenario.nodes[transfer.node].domain).spool_quota_bytes;
  if (transfer.size_bytes > (quota ? 1 : kDefaultQuotaFraction) * scenario.spool_bytes) return true;
  if (refusal.outcome == SubmissionOutcome::Rejected) return false;

  const SpoolLoad total = histories[{transfer.node, {}}].get_max_load(refusal.start_s, refusal.end_s);
  const SpoolLoad tenant = histories[{transfer.node, transfer.tenant}].get_max_load(refusal.start_s, refusal.end_s);
  const double max_bytes =
      quota ? *quota : kDefaultQuotaFraction * (scenario.spool_bytes - (total.bytes - tenant.bytes));
  const double max_file_count =
      kDefaultQuotaFraction * (SpoolSettings().max_file_count - (total.file_count - tenant.file_count));
  if (total.bytes + transfer.size_bytes > scenario.spool_bytes || tenant.file_count + 1 > max_file_count) return true;
  if (tenant.bytes + transfer.size_bytes > max_bytes) return true;
  return std::ranges::any_of(scenario.faults, [&](const ScenarioFault& fault) {
    return fault.action == FaultAction::DiskFull && fault.node == transfer.node && fault.at_s <= refusal.end_s &&
           fault.get_end_s() >= refusal.start_s;
  });
}

/// The justified refusals, by satellite, tenant and priority, and then by their end.
using WaitingFiles =
    std::map<std::tuple<NodeIndex, std::string_view, Priority>, std::multimap<double, const ObservedSubmission*>>;

/// Returns whether a file of the same tenant with a higher priority had just been refused, and was not accepted yet.
bool yields_to_waiting_file(const Scenario& scenario, const ObservedSubmission& refusal, WaitingFiles& waiting_files,
                            const std::set<std::pair<RowIndex, double>>& acceptances) {
  constexpr double kRetryTimeoutSeconds = 3;
  const ScenarioTransfer& transfer = scenario.transfers[refusal.row];
  for (const Priority priority : {Priority::Urgent, Priority::Normal}) {
    if (priority <= transfer.priority || refusal.outcome != SubmissionOutcome::Refused) break;
    const auto& others = waiting_files[{transfer.node, transfer.tenant, priority}];
    for (auto other = others.lower_bound(refusal.start_s - kRetryTimeoutSeconds); other != others.end(); ++other) {
      const ObservedSubmission& waiting = *other->second;
      // A row that is submitted again has also been accepted before its refusal.
      const auto next = acceptances.lower_bound({waiting.row, waiting.end_s});
      const bool is_accepted = next != acceptances.end() && *next < std::pair(waiting.row, refusal.start_s);
      if (waiting.outcome == SubmissionOutcome::Refused && waiting.start_s <= refusal.end_s && !is_accepted)
        return true;
    }
  }
  return false;
}

}  // namespace

std::vector<const ObservedSubmission*> find_unjustified_refusals(const Scenario& scenario,
                                                                 const RunObservations& observations,
                                                                 std::span<const Delivery> deliveries,
                                                                 bool has_other_clients) {
  std::vector<const ObservedSubmission*> refusals;
  if (std::ranges::none_of(observations.submissions, is_refusal)) return refusals;
  LoadHistories histories = build_load_histories(scenario, observations, deliveries);
  std::set<RowIndex> reported_rows;
  std::set<std::pair<RowIndex, double>> acceptances;
  for (const ObservedSubmission& submission : observations.submissions) {
    if (submission.outcome == SubmissionOutcome::Accepted) acceptances.emplace(submission.row, submission.end_s);
  }
  WaitingFiles waiting_files;
  for (const Priority priority : {Priority::Urgent, Priority::Normal, Priority::Bulk}) {
    for (const ObservedSubmission& submission : observations.submissions) {
      const ScenarioTransfer& transfer = scenario.transfers[submission.row];
      if (transfer.priority != priority || !is_refusal(submission)) continue;
      if (!is_submission_checked(submission, has_other_clients)) continue;
      if (has_cause(scenario, submission, histories) ||
          yields_to_waiting_file(scenario, submission, waiting_files, acceptances)) {
        waiting_files[{transfer.node, transfer.tenant, priority}].emplace(submission.end_s, &submission);
      } else if (reported_rows.insert(submission.row).second) {
        refusals.push_back(&submission);
      }
    }
  }
  return refusals;
}

}  // namespace crossflow
