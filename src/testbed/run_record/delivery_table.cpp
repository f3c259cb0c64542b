#include "testbed/run_record/delivery_table.hpp"

namespace crossflow {
namespace {

void keep_earliest(std::optional<double>& earliest_s, double time_s) {
  earliest_s = std::min(earliest_s.value_or(time_s), time_s);
}

}  // namespace

std::vector<Delivery> tabulate_deliveries(const Scenario& scenario, const RunObservations& observations) {
  std::vector<Delivery> deliveries(scenario.transfers.size());
  for (const ObservedSubmission& submission : observations.submissions) {
    Delivery& delivery = deliveries[submission.row];
    if (submission.sha256) delivery.sha256 = submission.sha256;
    if (submission.outcome == SubmissionOutcome::Accepted) {
      keep_earliest(delivery.accepted_s, submission.end_s);
    } else if (submission.outcome != SubmissionOutcome::Unanswered) {
      ++delivery.refusal_count;
      delivery.refusal_reason = submission.reason;
      delivery.is_rejected |= submission.outcome == SubmissionOutcome::Rejected;
    }
  }
  for (const ObservedRelease& release : observations.releases) {
    if (const std::optional<RowIndex> row = scenario.find_row(release.key.tenant, release.key.file_id)) {
      keep_earliest(deliveries[*row].released_s, release.time_s);
      deliveries[*row].path = release.path;
    }
  }
  for (const ObservedOutcome& outcome : observations.outcomes) {
    if (outcome.is_acknowledged) keep_earliest(deliveries[outcome.row].acknowledged_s, outcome.time_s);
  }
  for (const auto& [row, first_s, last_s] : observations.decode_intervals) {
    Delivery& delivery = deliveries[row];
    keep_earliest(delivery.first_decode_s, first_s);
    delivery.last_decode_s = std::max(delivery.last_decode_s.value_or(last_s), last_s);
    if (delivery.acknowledged_s) keep_earliest(delivery.last_decode_s, *delivery.acknowledged_s);
  }
  for (RowIndex row = 0; row < deliveries.size(); ++row) {
    if (!scenario.transfers[row].duplicate_of) continue;
    Delivery& duplicate = deliveries[row];
    const Delivery& original = deliveries[scenario.get_original_row(row)];
    duplicate.released_s = original.released_s;
    duplicate.path = original.path;
    if (duplicate.accepted_s && original.acknowledged_s) {
      duplicate.acknowledged_s = std::max(duplicate.accepted_s, original.acknowledged_s);
    }
  }
  return deliveries;
}

DeliveryTotals sum_deliveries(const Scenario& scenario, std::span<const Delivery> deliveries) {
  DeliveryTotals totals;
  for (RowIndex row = 0; row < deliveries.size(); ++row) {
    const Delivery& delivery = deliveries[row];
    const ScenarioTransfer& transfer = scenario.transfers[row];
    totals.refusal_count += delivery.refusal_count;
    if (transfer.duplicate_of || !scenario.is_submitted(row)) continue;
    ++totals.file_count;
    totals.accepted_count += delivery.accepted_s.has_value();
    totals.released_count += delivery.released_s.has_value();
    totals.acknowledged_count += delivery.acknowledged_s.has_value();
    totals.file_bytes += transfer.size_bytes;
    totals.released_bytes += delivery.released_s ? transfer.size_bytes : 0;
    totals.refused_bytes += delivery.refusal_count > 0 ? transfer.size_bytes : 0;
    totals.missed_deadline_count +=
        transfer.deadline_s && delivery.accepted_s &&
        delivery.released_s.value_or(scenario.get_end_s()) > *delivery.accepted_s + *transfer.deadline_s;
  }
  return totals;
}

}  // namespace crossflow
