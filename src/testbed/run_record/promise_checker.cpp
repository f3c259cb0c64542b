#include "testbed/run_record/promise_checker.hpp"

#include "testbed/run_record/refusal_checker.hpp"
#include "testbed/scenario/generated_content.hpp"

namespace crossflow {
namespace {

bool is_fairness_checked(const RunDescription& description) {
  return description.checks_fairness && !description.protocol.is_baseline();
}

bool is_drain_checked(const RunRecord& record) { return record.scenario.must_drain && record.description.is_finished; }

std::size_t count_checked_submissions(const RunRecord& record) {
  return record.observations.submissions.size() -
         count_unchecked_submissions(record.scenario, record.observations, record.deliveries);
}

class PromiseChecker {
 public:
  explicit PromiseChecker(const RunRecord& record)
      : record_(record), scenario_(record.scenario), violations_(record.observations.violations) {}

  std::vector<Violation> check_all() && {
    check_outcomes();
    check_releases();
    check_fairness();
    check_refusals();
    check_drain();
    std::ranges::stable_sort(violations_, {}, &Violation::promise);
    return std::move(violations_);
  }

 private:
  template <typename... Arguments>
  void add_violation(Promise promise, RowIndex row, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    violations_.push_back(
        {promise, describe_row(scenario_, row) + ' ' + fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  void check_outcomes() {
    for (const ObservedOutcome& outcome : record_.observations.outcomes) {
      const std::optional<double> released_s = record_.deliveries[outcome.row].released_s;
      if (!outcome.is_acknowledged) {
        add_violation(Promise::NoLoss, outcome.row, "was accepted, but lost at {:.3f} s: {}", outcome.time_s,
                      outcome.problem);
      } else if (!released_s || *released_s > outcome.time_s) {
        add_violation(Promise::VerifiedDelivery, outcome.row,
                      "was acknowledged at {:.3f} s, but was not in the store by then", outcome.time_s);
      }
    }
  }

  void check_releases() {
    std::vector<std::size_t> release_counts(scenario_.transfers.size());
    for (const ObservedRelease& release : record_.observations.releases) {
      const std::optional<RowIndex> row = scenario_.find_row(release.key.tenant, release.key.file_id);
      if (!row) {
        violations_.push_back(
            {Promise::IntactSingleRelease, fmt::format("the store released {}/{}, which no client submitted",
                                                       release.key.tenant, release.key.file_id)});
        continue;
      }
      if (++release_counts[*row] == 2) add_violation(Promise::IntactSingleRelease, *row, "was released more than once");
      if (const std::optional<std::string> difference = find_difference(*row, release)) {
        add_violation(Promise::IntactSingleRelease, *row, "was released with {}", *difference);
        if (record_.deliveries[*row].acknowledged_s) {
          add_violation(Promise::VerifiedDelivery, *row, "was acknowledged, but is stored with {}", *difference);
        }
      }
    }
  }

  [[nodiscard]] std::optional<std::string> find_difference(RowIndex row, const ObservedRelease& release) const {
    const SubmitRequest request = scenario_.make_submit_request(row);
    if (release.name != request.name) return fmt::format(R"(name "{}", expected "{}")", release.name, request.name);
    if (release.size_bytes != request.size)
      return fmt::format("{} bytes, expected {}", release.size_bytes, *request.size);
    if (!record_.description.has_payload) return std::nullopt;
    if (!release.sha256) return "contents that cannot be read";
    const std::optional<Digest>& client_hash = record_.deliveries[row].sha256;
    const Digest expected_hash = client_hash ? *client_hash : compute_content_hash(scenario_, row);
    if (release.sha256 == expected_hash) return std::nullopt;
    return fmt::format("SHA-256 {}, expected {}", to_hex(*release.sha256), to_hex(expected_hash));
  }

  void check_fairness() {
    if (!is_fairness_checked(record_.description)) return;
    if (std::optional<std::string> message = find_share_violation(record_.scores))
      violations_.push_back({Promise::FairShare, std::move(*message)});
  }

  void check_refusals() {
    for (const ObservedSubmission* refusal :
         find_unjustified_refusals(scenario_, record_.observations, record_.deliveries)) {
      add_violation(Promise::ExplicitRefusal, refusal->row, "was refused at {:.3f} s although the spool had space: {}",
                    refusal->end_s, refusal->reason);
    }
    for (const ObservedSubmission* acceptance :
         find_excessive_acceptances(scenario_, record_.observations, record_.deliveries)) {
      add_violation(Promise::ExplicitRefusal, acceptance->row, "was accepted at {:.3f} s beyond the spool's limits",
                    acceptance->end_s);
    }
  }

  void check_drain() {
    if (!is_drain_checked(record_)) return;
    for (RowIndex row = 0; row < record_.deliveries.size(); ++row) {
      const Delivery& delivery = record_.deliveries[row];
      if (delivery.acknowledged_s || !scenario_.is_submitted(row)) continue;
      add_violation(Promise::Drain, row, "was not {} by the end of the run",
                    delivery.released_s   ? "acknowledged"
                    : delivery.accepted_s ? "released"
                                          : "accepted");
    }
  }

  const RunRecord& record_;
  const Scenario& scenario_;
  std::vector<Violation> violations_;
};

}  // namespace

std::vector<Violation> check_promises(const RunRecord& record) { return PromiseChecker(record).check_all(); }

std::optional<std::string> find_share_violation(const RunScores& scores) {
  const std::optional<ShareWindow>& window = scores.worst_window;
  if (!window || window->ratio >= kPromisedShareRatio) return std::nullopt;
  return fmt::format("tenant {} got {:.3f} of its share from {} s to {} s, expected at least {}",
                     scores.tenants[window->tenant_index], window->ratio, window->start_s,
                     window->start_s + kShareWindowSeconds, kPromisedShareRatio);
}

PromiseVerdict get_verdict(const RunRecord& record, Promise promise) {
  const DeliveryTotals totals = sum_deliveries(record.scenario, record.deliveries);
  const std::size_t count = std::ranges::count(record.violations, promise, &Violation::promise);
  switch (promise) {
    case Promise::VerifiedDelivery:
      return {"A file is acknowledged only after it is verified and stored", count, totals.acknowledged_count,
              "acknowledgements"};
    case Promise::NoLoss:
      // Only the end of a run audits the open files in the spools.
      return {"A satellite never loses an unacknowledged file", count,
              record.description.is_finished || totals.acknowledged_count >= totals.accepted_count
                  ? totals.accepted_count
                  : 0,
              "files"};
    case Promise::IntactSingleRelease:
      return {"A file is released intact, and at most once", count, record.observations.releases.size(), "releases"};
    case Promise::FairShare:
      return {"A backlogged tenant gets at least 80% of its share over 60 s", count,
              is_fairness_checked(record.description) ? record.scores.window_count : 0, "windows"};
    case Promise::ExplicitRefusal:
      return {"A file is refused only explicitly, and only for lack of space", count, count_checked_submissions(record),
              "submissions"};
    case Promise::Drain:
      break;
  }
  return {"Every file is acknowledged by the end of the run (must_drain)", count,
          is_drain_checked(record) ? totals.file_count : 0, "files"};
}

std::string describe_row(const Scenario& scenario, RowIndex row) {
  const ScenarioTransfer& transfer = scenario.transfers[row];
  return fmt::format("row {} ({} on {})", row, transfer.tenant, scenario.nodes[transfer.node].name);
}

}  // namespace crossflow
