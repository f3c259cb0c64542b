#include "testbed/run_record/refusal_checker.hpp"

#include <cmath>
#include <set>

namespace crossflow {
namespace {

/// A source frees a file's space after it has reported the acknowledgement.
constexpr double kDeletionSeconds = 1;
/// The observer of the store may see a release this late.
constexpr double kReleaseObservationSeconds = 1;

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

/// Returns what each spool may have held.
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
    std::optional<double> end_s = find_removal_time(row);
    if (end_s) *end_s += kDeletionSeconds;
    add_file(histories, scenario.transfers[row], start_s, end_s);
  }
  for (const auto& [node, key, size_bytes, finished_s] : observations.user_files) {
    const std::optional<double> end_s = finished_s ? std::optional(*finished_s + kDeletionSeconds) : std::nullopt;
    for (const std::string_view tenant : {std::string_view(key.tenant), std::string_view()})
      histories[{node, tenant}].add_file(size_bytes, -INFINITY, end_s);
  }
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
    const bool is_certain = released_s && deliveries[(*first)->row].acknowledged_s &&
                            std::all_of(std::next(first), attempts.end(), [&](const ObservedSubmission* attempt) {
                              return attempt->start_s > *released_s;
                            });
    admission.removal_s = is_certain ? *released_s - kReleaseObservationSeconds : (*first)->end_s;
  }
  return admissions;
}

std::vector<const ObservedSubmission*> list_unexplained_refusals(const Scenario& scenario,
                                                                 const RunObservations& observations,
                                                                 std::span<const Delivery> deliveries) {
  std::vector<const ObservedSubmission*> refusals;
  if (std::ranges::none_of(observations.submissions, is_refusal)) return refusals;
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
      if (has_cause(scenario, submission, histories) ||
          yields_to_waiting_file(scenario, submission, waiting_files, acceptances)) {
        waiting_files[{transfer.node, transfer.tenant, priority}].emplace(submission.end_s, &submission);
      } else {
        refusals.push_back(&submission);
      }
    }
  }
  return refusals;
}

/// Returns the satellites that have accepted, sent or refused a file that is not the scenario's.
std::set<NodeIndex> find_user_nodes(const Scenario& scenario, const RunObservations& observations) {
  std::set<NodeIndex> nodes;
  for (const ObservedUserFile& file : observations.user_files) nodes.insert(file.node);
  for (const UserProgress& progress : observations.user_progress) nodes.insert(progress.node);
  std::map<std::string_view, std::uint64_t> reported_refusal_counts;
  for (const NodeReport& report : observations.reports)
    reported_refusal_counts[report.identity.name] += report.intake.refused_files;
  // A satellite may also have counted an attempt whose answer was lost.
  std::vector<std::uint64_t> failed_attempt_counts(scenario.nodes.size());
  for (const ObservedSubmission& attempt : observations.submissions)
    failed_attempt_counts[scenario.transfers[attempt.row].node] += attempt.outcome != SubmissionOutcome::Accepted;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (reported_refusal_counts[scenario.nodes[node].name] > failed_attempt_counts[node]) nodes.insert(node);
  }
  return nodes;
}

bool is_unchecked(const Scenario& scenario, const ObservedSubmission& unexplained_refusal,
                  const std::set<NodeIndex>& user_nodes, bool has_other_clients) {
  return unexplained_refusal.outcome == SubmissionOutcome::Refused &&
         (has_other_clients || user_nodes.contains(scenario.transfers[unexplained_refusal.row].node));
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
                                                                 std::span<const Delivery> deliveries,
                                                                 bool has_other_clients) {
  const std::set<NodeIndex> user_nodes = find_user_nodes(scenario, observations);
  std::vector<const ObservedSubmission*> refusals;
  std::set<RowIndex> reported_rows;
  for (const ObservedSubmission* refusal : list_unexplained_refusals(scenario, observations, deliveries)) {
    if (is_unchecked(scenario, *refusal, user_nodes, has_other_clients)) continue;
    if (reported_rows.insert(refusal->row).second) refusals.push_back(refusal);
  }
  return refusals;
}

std::size_t count_unchecked_refusals(const Scenario& scenario, const RunObservations& observations,
                                     std::span<const Delivery> deliveries, bool has_other_clients) {
  if (has_other_clients)
    return std::ranges::count(observations.submissions, SubmissionOutcome::Refused, &ObservedSubmission::outcome);
  const std::set<NodeIndex> user_nodes = find_user_nodes(scenario, observations);
  if (user_nodes.empty()) return 0;
  return std::ranges::count_if(list_unexplained_refusals(scenario, observations, deliveries),
                               [&](const ObservedSubmission* refusal) {
                                 return is_unchecked(scenario, *refusal, user_nodes, has_other_clients);
                               });
}

}  // namespace crossflow
