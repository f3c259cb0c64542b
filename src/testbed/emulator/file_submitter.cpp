#include "testbed/emulator/file_submitter.hpp"

#include "base/crypto/sha256.hpp"
#include "testbed/run_record/delivery_table.hpp"
#include "testbed/scenario/generated_content.hpp"

namespace crossflow {
namespace {

/// Concurrent submissions to one satellite share its syncs.
constexpr std::size_t kMaxAttemptsPerSatellite = 64;
/// Above this total, a satellite gets only one attempt at a time. This bounds threads and descriptors in an overload,
/// and a paused satellite still cannot delay the files of another.
constexpr std::size_t kMaxTotalAttempts = 512;
constexpr std::size_t kOnboardAttemptsPerCore = 4;
/// A satellite gets this many retries per kRetryDelay, and two more for each acceptance. A full spool thus costs little
/// however many files wait, and one that has drained fills at once.
constexpr std::size_t kRetriesPerDelay = 16;
constexpr std::size_t kRetriesPerAcceptance = 2;

class HashingReader final : public ContentReader {
 public:
  HashingReader(const Scenario& scenario, RowIndex row)
      : contents_(scenario, row), remaining_bytes_(scenario.transfers[row].size_bytes) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override {
    ASSIGN_OR_RETURN(const std::size_t byte_count, contents_.read_bytes(buffer));
    hash_.update(buffer.first(byte_count));
    remaining_bytes_ -= byte_count;
    return byte_count;
  }

  /// Returns nullopt unless all bytes have been read.
  std::optional<Digest> finish_hash() { return remaining_bytes_ == 0 ? std::optional(hash_.finish()) : std::nullopt; }

 private:
  GeneratedContentReader contents_;
  std::uint64_t remaining_bytes_;
  Sha256 hash_;
};

SubmissionOutcome classify_response(const Result<SubmitResponse>& response) {
  if (response) return SubmissionOutcome::Accepted;
  const ErrorCode code = response.error().code;
  if (code == ErrorCode::NoSpace) return SubmissionOutcome::Refused;
  return code == ErrorCode::Unavailable || code == ErrorCode::Io ? SubmissionOutcome::Unanswered
                                                                 : SubmissionOutcome::Rejected;
}

}  // namespace

FileSubmitter::FileSubmitter(const RunContext& context, NodeClients& clients, ReceiptListener& listener,
                             const RunObservations& history)
    : context_(context), clients_(clients), listener_(listener), satellites_(context.scenario.nodes.size()) {
  const std::vector<Delivery> deliveries = tabulate_deliveries(context.scenario, history);
  for (RowIndex row = 0; row < deliveries.size(); ++row) {
    const ScenarioTransfer& transfer = context.scenario.transfers[row];
    if (!context.scenario.is_submitted(row) || !context.deployment.is_local(transfer.node)) continue;
    if (!deliveries[row].accepted_s) {
      transfer.start_s <= 0 ? onboard_rows_.push_back(row) : later_rows_.push_back(row);
    } else if (!deliveries[row].acknowledged_s) {
      resumed_rows_.push_back(row);
    }
  }
}

void FileSubmitter::submit_onboard_files() {
  const std::size_t attempt_count = kOnboardAttemptsPerCore * std::max(1U, std::thread::hardware_concurrency());
  for (std::size_t index = 0; index < std::min(attempt_count, kMaxAttemptsPerSatellite); ++index)
    submit_next_onboard_file();
}

void FileSubmitter::submit_next_onboard_file() {
  if (onboard_rows_.empty()) return;
  start_attempt(onboard_rows_.front(), [this](Attempt attempt) {
    onboard_attempts_.push_back(std::move(attempt));
    submit_next_onboard_file();
  });
  onboard_rows_.pop_front();
}

void FileSubmitter::start_schedule() {
  listener_.resume_files(resumed_rows_);
  for (const Attempt& attempt : std::exchange(onboard_attempts_, {})) handle_attempt(attempt);
  for (const RowIndex row : std::exchange(later_rows_, {})) schedule_row(row, context_.scenario.transfers[row].start_s);
}

void FileSubmitter::schedule_row(RowIndex row, double time_s) {
  context_.loop.schedule_task(time_s, [this, row] {
    const NodeIndex node = context_.scenario.transfers[row].node;
    satellites_[node].due_rows.push_back(row);
    start_due_attempts(node);
  });
}

void FileSubmitter::schedule_retries(NodeIndex node) {
  if (satellites_[node].waiting_rows.empty() || std::exchange(satellites_[node].has_retry_timer, true)) return;
  context_.loop.schedule_task(std::max(0.0, context_.loop.get_time_s() + to_seconds(kRetryDelay)), [this, node] {
    satellites_[node].has_retry_timer = false;
    retry_rows(node, kRetriesPerDelay);
    schedule_retries(node);
  });
}

void FileSubmitter::retry_rows(NodeIndex node, std::size_t max_count) {
  std::deque<RowIndex>& waiting_rows = satellites_[node].waiting_rows;
  for (std::size_t count = 0; count < max_count && !waiting_rows.empty(); ++count) {
    satellites_[node].due_rows.push_back(waiting_rows.front());
    waiting_rows.pop_front();
  }
  start_due_attempts(node);
}

void FileSubmitter::start_due_attempts(NodeIndex node) {
  Satellite& satellite = satellites_[node];
  while (!is_stopped_ && !satellite.due_rows.empty() &&
         satellite.active_count < (active_count_ < kMaxTotalAttempts ? kMaxAttemptsPerSatellite : 1)) {
    ++satellite.active_count;
    start_attempt(satellite.due_rows.front(), [this, node](const Attempt& attempt) {
      --satellites_[node].active_count;
      handle_attempt(attempt);
      start_due_attempts(node);
    });
    satellite.due_rows.pop_front();
  }
}

void FileSubmitter::start_attempt(RowIndex row, std::function<void(Attempt)> completion) {
  const auto submit_file = [&scenario = context_.scenario, row](ApiClient& client) {
    HashingReader reader(scenario, row);
    const SubmitRequest request = scenario.make_submit_request(row, WallTime::clock::now());
    return Attempt{row, TimePoint::clock::now(), client.submit_file(request, reader), TimePoint::clock::now(),
                   reader.finish_hash()};
  };
  ++active_count_;
  clients_.call_node(context_.scenario.transfers[row].node, submit_file,
                     [this, finish = std::move(completion)](Attempt attempt) {
                       --active_count_;
                       finish(std::move(attempt));
                     });
}

void FileSubmitter::handle_attempt(const Attempt& attempt) {
  const SubmissionOutcome outcome = classify_response(attempt.response);
  const double end_s = context_.loop.to_run_seconds(attempt.end);
  context_.recorder.record_submission({attempt.row, context_.loop.to_run_seconds(attempt.start), end_s, outcome,
                                       attempt.sha256, attempt.response ? "" : attempt.response.error().message});
  const NodeIndex node = context_.scenario.transfers[attempt.row].node;
  if (outcome == SubmissionOutcome::Accepted) {
    listener_.follow_file(attempt.row, attempt.response->status);
    if (end_s > 0) retry_rows(node, kRetriesPerAcceptance);
  } else if (outcome != SubmissionOutcome::Rejected) {
    satellites_[node].waiting_rows.push_back(attempt.row);
    schedule_retries(node);
  }
}

}  // namespace crossflow
