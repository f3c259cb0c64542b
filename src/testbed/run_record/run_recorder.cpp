#include "testbed/run_record/run_recorder.hpp"

#include <cmath>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

/// A store is slow if, at its recent rate, its backlog would take longer than this.
constexpr double kMaxStoreDelaySeconds = 1;

/// `previous` is the same process's report of `interval_s` earlier, or empty.
WaitCause find_wait_cause(const NodeStatistics& current, const NodeStatistics& previous, double interval_s) {
  if (current.sender.open_transfers > 0 && !current.hop_distance) return WaitCause::NoPath;
  if (current.receiver.is_store_down) return WaitCause::StoreDown;
  // A backlog in one report alone may have arrived just before it.
  const double backlog_bytes = std::min(current.receiver.store_backlog_bytes, previous.receiver.store_backlog_bytes);
  const double stored_bytes = subtract_saturating(current.receiver.stored_bytes, previous.receiver.stored_bytes);
  // A fast store that limits the fleet has a short delay, but a backlog near the limit at which credit is withheld.
  const bool is_slow = backlog_bytes * interval_s > stored_bytes * kMaxStoreDelaySeconds ||
                       2 * backlog_bytes > ReceiverSettings().max_store_backlog_bytes;
  return is_slow ? WaitCause::SlowStore : WaitCause::None;
}

}  // namespace

double get_sample_interval_s(const Scenario& scenario) {
  constexpr double kMaxSamplesPerNode = 120;
  constexpr double kSamplesPerSecond = 16;
  constexpr double kLargeFleetIntervalSeconds = 5;
  const double fleet_interval_s = std::min(scenario.nodes.size() / kSamplesPerSecond, kLargeFleetIntervalSeconds);
  return std::ceil(std::max(scenario.get_end_s() / kMaxSamplesPerNode, fleet_interval_s));
}

RunRecorder::RunRecorder(const Scenario& scenario)
    : scenario_(scenario),
      file_states_(scenario.transfers.size()),
      interval_indices_(scenario.transfers.size()),
      latest_reports_(scenario.nodes.size()) {
  for (RowIndex row = 0; row < scenario.transfers.size(); ++row) progress_.row_count += scenario.is_submitted(row);
}

void RunRecorder::record_submission(ObservedSubmission submission) {
  const std::lock_guard lock(mutex_);
  progress_.rejected_rows += submission.outcome == SubmissionOutcome::Rejected;
  if (submission.outcome == SubmissionOutcome::Accepted) {
    ++progress_.accepted_rows;
    if (FileState& state = file_states_[scenario_.get_original_row(submission.row)]; state == FileState::Unsubmitted) {
      state = FileState::Open;
      ++progress_.open_files;
    }
  }
  observations_.submissions.push_back(std::move(submission));
}

void RunRecorder::record_decode(const DecodedRange& range, double time_s) {
  const std::optional<RowIndex> row = scenario_.find_row(range.tenant, range.file_id);
  if (!row) return;
  const auto second = static_cast<std::int32_t>(std::floor(time_s));
  const std::lock_guard lock(mutex_);
  progress_.decoded_bytes += range.length;
  std::optional<std::size_t>& interval_index = interval_indices_[*row];
  if (!interval_index) {
    interval_index = observations_.decode_intervals.size();
    observations_.decode_intervals.push_back({*row, time_s, time_s});
  }
  DecodeInterval& interval = observations_.decode_intervals[*interval_index];
  interval = {*row, std::min(interval.first_s, time_s), std::max(interval.last_s, time_s)};
  const auto adjacent = decode_ends_.extract({second, *row, range.offset});
  const std::size_t index = adjacent ? adjacent.mapped() : observations_.decodes.size();
  if (!adjacent) observations_.decodes.push_back({*row, second, range.offset});
  observations_.decodes[index].length += range.length;
  decode_ends_[{second, *row, range.offset + range.length}] = index;
  decode_ends_.erase(decode_ends_.begin(), decode_ends_.lower_bound({second - 2, 0, 0}));
}

void RunRecorder::record_release(ObservedRelease release) {
  const std::lock_guard lock(mutex_);
  ++progress_.released_files;
  observations_.releases.push_back(std::move(release));
}

void RunRecorder::record_outcome(ObservedOutcome outcome) {
  const std::lock_guard lock(mutex_);
  outcome.row = scenario_.get_original_row(outcome.row);
  const FileState old_state = std::exchange(file_states_[outcome.row], FileState::Finished);
  progress_.open_files -= old_state == FileState::Open;
  progress_.acknowledged_files += old_state != FileState::Finished && outcome.is_acknowledged;
  observations_.outcomes.push_back(std::move(outcome));
}

void RunRecorder::record_removal(RowIndex row) {
  const std::lock_guard lock(mutex_);
  observations_.removed_rows.push_back(row);
}

void RunRecorder::record_violation(Promise promise, std::string message) {
  const std::lock_guard lock(mutex_);
  observations_.violations.push_back({promise, std::move(message)});
}

void RunRecorder::record_node_report(NodeIndex node, double time_s, NodeReport report) {
  const std::lock_guard lock(mutex_);
  observations_.resources.push_back({.node = node,
                                     .time_s = time_s,
                                     .cpu_seconds = to_seconds(report.process.cpu_time),
                                     .rss_bytes = report.process.resident_bytes,
                                     .open_descriptors = report.process.open_descriptors,
                                     .relay_buffer_bytes = report.node.relay_buffer_bytes,
                                     .spool_bytes = report.node.spool.used_bytes});
  LatestReport& latest = latest_reports_[node];
  if (!latest.index) {
    latest.index = observations_.reports.size();
    observations_.reports.emplace_back();
  }
  NodeReport& previous = observations_.reports[*latest.index];
  observations_.resources.back().wait_cause = find_wait_cause(report.node, previous.node, time_s - latest.time_s);
  if (report.identity.role != Role::Ground && time_s > latest.time_s) {
    previous.node.ports.resize(report.node.ports.size());
    for (PortIndex port = 0; port < report.node.ports.size(); ++port) {
      const PortStatistics& statistics = report.node.ports[port];
      const bool is_backhaul = statistics.status.peer && statistics.status.peer->role == Role::Ground;
      if (report.identity.role == Role::Station && !is_backhaul) continue;
      const std::uint64_t sent_bytes = statistics.counters.sent_bytes;
      observations_.traffic.push_back({{node, port},
                                       latest.time_s,
                                       time_s,
                                       subtract_saturating(sent_bytes, previous.node.ports[port].counters.sent_bytes),
                                       statistics.status.capacity.to_bytes_per_second(),
                                       statistics.planned_rate.to_bytes_per_second()});
    }
  }
  previous = std::move(report);
  latest.time_s = std::max(latest.time_s, time_s);
}

void RunRecorder::record_node_exit(NodeIndex node) {
  const std::lock_guard lock(mutex_);
  latest_reports_[node].index.reset();
}

void RunRecorder::record_crash(ObservedCrash crash) {
  const std::lock_guard lock(mutex_);
  observations_.crashes.push_back(crash);
}

void RunRecorder::record_staging(StagingSample sample) {
  const std::lock_guard lock(mutex_);
  observations_.staging.push_back(sample);
}

void RunRecorder::record_host_sample(HostSample sample) {
  const std::lock_guard lock(mutex_);
  observations_.host_samples.push_back(std::move(sample));
}

RunProgress RunRecorder::get_progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

RunObservations RunRecorder::get_observations() const {
  const std::lock_guard lock(mutex_);
  return observations_;
}

}  // namespace crossflow
