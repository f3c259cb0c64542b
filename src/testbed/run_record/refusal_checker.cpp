#include "testbed/run_record/refusal_checker.hpp"

#include <cmath>
#include <set>

namespace crossflow {
namespace {

/// A source frees a file's space after it has reported the acknowledgement.
constexpr double kDeletionSeconds = 1;
/// The observer of the store may see a release this late.
constexpr double kReleaseObservationSeconds = 1;
/// A refused file keeps its position for this long.
constexpr double kRetryTimeoutSeconds = 3;

struct SpoolLoad {
  double bytes = 0;
  double file_count = 0;
};

/// The files of a spool, or of one tenant's part of it, over time.
class LoadHistory {
 public:
  void add_file(double size_bytes, double start_s, std::optional<double> end_s) {
    additions_.push_back({start_s, {size_bytes, 1}});
    if (end_s) removals_.push_back({std::max(start_s, *end_s), {size_bytes, 1}});
  }

  /// Call it once, between add_file() and the queries.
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

  /// Counts only files that were present throughout the interval.
  [[nodiscard]] SpoolLoad get_min_load(double start_s, double end_s) const {
    const SpoolLoad added = get_total(additions_, start_s);
    const SpoolLoad removed = get_total(removals_, end_s);
    return {std::max(added.bytes - removed.bytes, 0.0), std::max(added.file_count - removed.file_count, 0.0)};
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

bool meets_full_disk(const Scenario& scenario, const ObservedSubmission& submission) {
  return std::ranges::any_of(scenario.faults, [&](const ScenarioFault& fault) {
    return fault.action == FaultAction::DiskFull && fault.node == scenario.transfers[submission.row].node &&
           fault.at_s <= submission.end_s && fault.get_end_s() >= submission.start_s;
  });
}

/// Returns whether the spool admitted the upload, and so reserved its size, before a write failed with ENOSPC.
bool is_refused_during_write(const ObservedSubmission& submission) {
  return submission.outcome == SubmissionOutcome::Refused &&
         submission.reason.find("No space left on device") != std::string::npos;
}

void add_file(LoadHistories& histories, const ScenarioTransfer& transfer, double start_s, std::optional<double> end_s) {
  for (const std::string_view tenant : {std::string_view(transfer.tenant), std::string_view()})
    histories[{transfer.node, tenant}].add_file(transfer.size_bytes, start_s, end_s);
}

/// Returns 90% of what the other tenants leave, rounded up.
double get_default_limit(double capacity, double usage_of_others) {
  const double remainder = std::max(capacity - usage_of_others, 0.0);
  return remainder - std::floor(remainder / 10);
}

std::optional<std::uint64_t> find_quota(const Scenario& scenario, const ScenarioTransfer& transfer) {
  return scenario.policy.at(transfer.tenant).get_terms(scenario.nodes[transfer.node].domain).spool_quota_bytes;
}

/// The admission rules of docs/durability.md. `tenant` includes the file of `transfer`.
bool exceeds_limits(const Scenario& scenario, const ScenarioTransfer& transfer, SpoolLoad tenant, SpoolLoad others) {
  const std::optional<std::uint64_t> quota = find_quota(scenario, transfer);
  return tenant.bytes + others.bytes > scenario.spool_bytes ||
         tenant.bytes > (quota ? *quota : get_default_limit(scenario.spool_bytes, others.bytes)) ||
         tenant.file_count > get_default_limit(SpoolSettings().max_file_count, others.file_count);
}

void add_user_load(LoadHistories& histories, const RunObservations& observations) {
  const auto add_load = [&](NodeIndex node, const FileKey& key, double size_bytes, double start_s, double end_s) {
    for (const std::string_view tenant : {std::string_view(key.tenant), std::string_view()})
      histories[{node, tenant}].add_file(size_bytes, start_s, end_s + kDeletionSeconds);
  };
  std::map<std::pair<NodeIndex, FileKey>, double> start_times;
  for (const auto& [node, key, priority, size_bytes, start_s, end_s, outcome] : observations.user_uploads) {
    if (outcome == SubmissionOutcome::Accepted || outcome == SubmissionOutcome::Unanswered) {
      double& first_start_s = start_times.try_emplace({node, key}, start_s).first->second;
      first_start_s = std::min(first_start_s, start_s);
    }
    if (outcome == SubmissionOutcome::Rejected || outcome == SubmissionOutcome::Unanswered)
      add_load(node, key, size_bytes.value_or(0), start_s, end_s);
  }
  for (const auto& [node, key, size_bytes, finished_s] : observations.user_files) {
    const double start_s = start_times.try_emplace({node, key}, -INFINITY).first->second;
    add_load(node, key, size_bytes, start_s, finished_s.value_or(INFINITY));
  }
}

/// Returns what each spool may have held.
LoadHistories build_load_histories(const Scenario& scenario, const RunObservations& observations,
                                   std::span<const Delivery> deliveries) {
  std::map<RowIndex, double> start_times;
  std::map<RowIndex, double> accepted_start_times;
  std::map<RowIndex, double> duplicate_start_times;  // By original row.
  for (const ObservedSubmission& submission : observations.submissions) {
    if (is_refusal(submission)) continue;
    if (submission.outcome == SubmissionOutcome::Accepted) accepted_start_times[submission.row] = submission.start_s;
    double& start_s = start_times.try_emplace(submission.row, submission.start_s).first->second;
    start_s = std::min(start_s, submission.start_s);
  }
  for (const auto& [row, start_s] : start_times) {
    if (row == scenario.get_original_row(row)) continue;
    double& first_start_s = duplicate_start_times.try_emplace(scenario.get_original_row(row), start_s).first->second;
    first_start_s = std::min(first_start_s, start_s);
  }
  std::set<std::pair<RowIndex, double>> acknowledgements;
  std::map<RowIndex, double> duplicate_receipt_times;
  for (const ObservedOutcome& outcome : observations.outcomes) {
    if (!outcome.is_acknowledged) continue;
    acknowledgements.emplace(outcome.row, outcome.time_s);
    if (outcome.duplicate_row) duplicate_receipt_times.emplace(*outcome.duplicate_row, outcome.time_s);
  }
  // A duplicate of an acknowledged file is spooled again, and stays until the next receipt.
  const auto find_removal_time = [&](RowIndex row) -> std::optional<double> {
    if (!deliveries[row].accepted_s) return deliveries[row].acknowledged_s;
    if (duplicate_receipt_times.contains(row)) return duplicate_receipt_times.at(row);
    const RowIndex original_row = scenario.get_original_row(row);
    // An original row whose attempt ends after its duplicate's receipt can be the repetition.
    const std::optional<double> acknowledged_s = deliveries[row].acknowledged_s;
    const auto duplicate = duplicate_start_times.find(row);
    const bool may_follow_duplicate = duplicate != duplicate_start_times.end() && duplicate->second <= acknowledged_s &&
                                      acknowledged_s < deliveries[row].accepted_s;
    if (row == original_row && acknowledged_s >= start_times.at(row) && !may_follow_duplicate) return acknowledged_s;
    // That receipt can overtake the answer to the submission.
    for (const double earliest_s : {*deliveries[row].accepted_s, accepted_start_times.at(row)}) {
      const auto next = acknowledgements.lower_bound({original_row, earliest_s});
      if (next != acknowledgements.end() && next->first == original_row) return next->second;
    }
    return std::nullopt;
  };
  LoadHistories histories;
  for (const auto& [row, start_s] : start_times) {
    std::optional<double> end_s = find_removal_time(row);
    if (end_s) *end_s += kDeletionSeconds;
    add_file(histories, scenario.transfers[row], start_s, end_s);
  }
  for (const ObservedSubmission& submission : observations.submissions) {
    if (!is_refused_during_write(submission) || !meets_full_disk(scenario, submission)) continue;
    const auto first = start_times.find(submission.row);
    const bool is_counted = first != start_times.end() && first->second <= submission.start_s &&
                            find_removal_time(submission.row).value_or(INFINITY) >= submission.end_s;
    if (!is_counted) add_file(histories, scenario.transfers[submission.row], submission.start_s, submission.end_s);
  }
  add_user_load(histories, observations);
  for (auto& [key, history] : histories) history.accumulate_changes();
  return histories;
}

bool has_cause(const Scenario& scenario, const ObservedSubmission& refusal, LoadHistories& histories) {
  const ScenarioTransfer& transfer = scenario.transfers[refusal.row];
  if (refusal.outcome == SubmissionOutcome::Rejected) {
    return transfer.size_bytes >
           (find_quota(scenario, transfer) ? scenario.spool_bytes : get_default_limit(scenario.spool_bytes, 0));
  }
  const SpoolLoad total = histories[{transfer.node, {}}].get_max_load(refusal.start_s, refusal.end_s);
  const SpoolLoad tenant = histories[{transfer.node, transfer.tenant}].get_max_load(refusal.start_s, refusal.end_s);
  if (exceeds_limits(scenario, transfer, {tenant.bytes + transfer.size_bytes, tenant.file_count + 1},
                     {total.bytes - tenant.bytes, total.file_count - tenant.file_count}))
    return true;
  return meets_full_disk(scenario, refusal);
}

/// The refusals that are no violation, by satellite, tenant and priority, and then by their end.
using WaitingFiles =
    std::map<std::tuple<NodeIndex, std::string_view, Priority>, std::multimap<double, const ObservedSubmission*>>;

/// Returns whether a file of the same tenant with a higher priority had just been refused, and was not accepted yet.
bool yields_to_waiting_file(const Scenario& scenario, const ObservedSubmission& refusal, WaitingFiles& waiting_files,
                            const std::set<std::pair<RowIndex, double>>& acceptances) {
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

/// Returns whether `interval`, extended by `extension_s`, overlaps `attempt` on the same satellite.
bool overlaps_attempt(const Scenario& scenario, const auto& interval, double extension_s,
                      const ObservedSubmission& attempt) {
  return interval.node == scenario.transfers[attempt.row].node && interval.start_s <= attempt.end_s &&
         interval.end_s + extension_s >= attempt.start_s;
}

bool meets_changed_limits(const Scenario& scenario, const RunObservations& observations,
                          const ObservedSubmission& attempt) {
  // A node logs its limits just before they apply.
  constexpr double kApplicationSeconds = 1;
  return std::ranges::any_of(observations.changed_limits, [&](const ChangedLimits& interval) {
    return overlaps_attempt(scenario, interval, kApplicationSeconds, attempt);
  });
}

bool meets_unsized_upload(const Scenario& scenario, const RunObservations& observations,
                          const ObservedSubmission& refusal) {
  return refusal.outcome == SubmissionOutcome::Refused &&
         std::ranges::any_of(observations.user_uploads, [&](const ObservedUserUpload& upload) {
           return !upload.size_bytes && upload.outcome != SubmissionOutcome::Refused &&
                  overlaps_attempt(scenario, upload, kDeletionSeconds, refusal);
         });
}

bool yields_to_user_file(const Scenario& scenario, const RunObservations& observations,
                         const ObservedSubmission& refusal) {
  const ScenarioTransfer& transfer = scenario.transfers[refusal.row];
  return refusal.outcome == SubmissionOutcome::Refused &&
         std::ranges::any_of(observations.user_uploads, [&](const ObservedUserUpload& upload) {
           return upload.outcome == SubmissionOutcome::Refused && upload.priority > transfer.priority &&
                  upload.key.tenant == transfer.tenant &&
                  overlaps_attempt(scenario, upload, kRetryTimeoutSeconds, refusal);
         });
}

/// The first acceptance of a file by a satellite.
struct Admission {
  const ObservedSubmission* acceptance = nullptr;
  double start_s = INFINITY;  ///< An unanswered attempt may already have stored the file.
  double removal_s = 0;       ///< The spool has certainly held the file from the acceptance until then.
};

std::vector<Admission> list_admissions(const Scenario& scenario, const RunObservations& observations,
                                       std::span<const Delivery> deliveries) {
  std::map<std::pair<NodeIndex, RowIndex>, std::vector<const ObservedSubmission*>> attempts_by_file;
  for (const ObservedSubmission& attempt : observations.submissions) {
    if (is_refusal(attempt)) continue;
    attempts_by_file[{scenario.transfers[attempt.row].node, scenario.get_original_row(attempt.row)}].push_back(
        &attempt);
  }
  std::vector<Admission> admissions;
  for (auto& [file, attempts] : attempts_by_file) {
    std::ranges::stable_sort(attempts, {}, &ObservedSubmission::end_s);
    const auto first = std::ranges::find(attempts, SubmissionOutcome::Accepted, &ObservedSubmission::outcome);
    if (first == attempts.end()) continue;
    Admission& admission = admissions.emplace_back(Admission{*first});
    for (const ObservedSubmission* attempt : attempts)
      admission.start_s = std::min(admission.start_s, attempt->start_s);
    // The record does not show when a cancelled or lost copy left, and a repetition may have replaced a lost one.
    const std::optional<double> released_s = deliveries[file.second].released_s;
    // An evicted or expired file can leave its spool before its release.
    const bool is_certain = released_s && std::ranges::count(observations.removed_rows, file.second) == 0 &&
                            deliveries[(*first)->row].acknowledged_s &&
                            std::all_of(std::next(first), attempts.end(), [&](const ObservedSubmission* attempt) {
                              return attempt->start_s > *released_s;
                            });
    admission.removal_s = is_certain ? *released_s - kReleaseObservationSeconds : (*first)->end_s;
  }
  return admissions;
}

struct RefusalVerdicts {
  std::vector<const ObservedSubmission*> unjustified_refusals;
  std::size_t unchecked_count = 0;  ///< Without those that met changed limits.
};

RefusalVerdicts judge_refusals(const Scenario& scenario, const RunObservations& observations,
                               std::span<const Delivery> deliveries) {
  RefusalVerdicts verdicts;
  if (std::ranges::none_of(observations.submissions, is_refusal)) return verdicts;
  LoadHistories histories = build_load_histories(scenario, observations, deliveries);
  std::set<std::pair<RowIndex, double>> acceptances;
  for (const ObservedSubmission& submission : observations.submissions) {
    if (submission.outcome == SubmissionOutcome::Accepted) acceptances.emplace(submission.row, submission.end_s);
  }
  WaitingFiles waiting_files;
  for (const Priority priority : {Priority::Urgent, Priority::Normal, Priority::Bulk}) {
    for (const ObservedSubmission& submission : observations.submissions) {
      const ScenarioTransfer& transfer = scenario.transfers[submission.row];
      if (transfer.priority != priority || !is_refusal(submission)) continue;
      const bool is_explained = has_cause(scenario, submission, histories) ||
                                yields_to_waiting_file(scenario, submission, waiting_files, acceptances) ||
                                yields_to_user_file(scenario, observations, submission) ||
                                meets_changed_limits(scenario, observations, submission);
      if (is_explained || meets_unsized_upload(scenario, observations, submission)) {
        verdicts.unchecked_count += is_explained ? 0 : 1;
        waiting_files[{transfer.node, transfer.tenant, priority}].emplace(submission.end_s, &submission);
      } else {
        verdicts.unjustified_refusals.push_back(&submission);
      }
    }
  }
  return verdicts;
}

}  // namespace

std::vector<const ObservedSubmission*> find_excessive_acceptances(const Scenario& scenario,
                                                                  const RunObservations& observations,
                                                                  std::span<const Delivery> deliveries) {
  const std::vector<Admission> admissions = list_admissions(scenario, observations, deliveries);
  LoadHistories histories;
  for (const auto& [acceptance, start_s, removal_s] : admissions) {
    if (removal_s > acceptance->end_s)
      add_file(histories, scenario.transfers[acceptance->row], acceptance->end_s, removal_s);
  }
  for (auto& [key, history] : histories) history.accumulate_changes();
  std::vector<const ObservedSubmission*> acceptances;
  for (const auto& [acceptance, start_s, removal_s] : admissions) {
    if (meets_changed_limits(scenario, observations, {acceptance->row, start_s, acceptance->end_s})) continue;
    const ScenarioTransfer& transfer = scenario.transfers[acceptance->row];
    const LoadHistory& spool_history = histories[{transfer.node, {}}];
    const LoadHistory& tenant_history = histories[{transfer.node, transfer.tenant}];
    // Equal times do not show an order.
    const double earlier_s = std::nextafter(start_s, -INFINITY);
    const double end_s = acceptance->end_s;
    const SpoolLoad total = spool_history.get_min_load(earlier_s, end_s);
    SpoolLoad tenant = tenant_history.get_min_load(earlier_s, end_s);
    const SpoolLoad others{std::max(total.bytes - tenant.bytes, 0.0),
                           std::max(total.file_count - tenant.file_count, 0.0)};
    // Of the tenant's concurrent files, the one that was admitted last had to fit beside all others.
    tenant = removal_s > end_s ? tenant_history.get_min_load(end_s, end_s)
                               : SpoolLoad{tenant.bytes + transfer.size_bytes, tenant.file_count + 1};
    if (exceeds_limits(scenario, transfer, tenant, others) ||
        (removal_s > end_s && spool_history.get_min_load(end_s, end_s).bytes > scenario.spool_bytes))
      acceptances.push_back(acceptance);
  }
  return acceptances;
}

std::vector<const ObservedSubmission*> find_unjustified_refusals(const Scenario& scenario,
                                                                 const RunObservations& observations,
                                                                 std::span<const Delivery> deliveries) {
  std::vector<const ObservedSubmission*> refusals =
      judge_refusals(scenario, observations, deliveries).unjustified_refusals;
  std::set<RowIndex> reported_rows;
  std::erase_if(refusals,
                [&](const ObservedSubmission* refusal) { return !reported_rows.insert(refusal->row).second; });
  return refusals;
}

std::size_t count_unchecked_submissions(const Scenario& scenario, const RunObservations& observations,
                                        std::span<const Delivery> deliveries) {
  const std::size_t count = std::ranges::count_if(observations.submissions, [&](const ObservedSubmission& attempt) {
    return meets_changed_limits(scenario, observations, attempt);
  });
  if (observations.user_uploads.empty()) return count;
  return count + judge_refusals(scenario, observations, deliveries).unchecked_count;
}

}  // namespace crossflow
