#include "testbed/simulator/simulated_client.hpp"

#include "node/satellite/satellite_node.hpp"
#include "testbed/scenario/generated_content.hpp"

namespace crossflow {
namespace {

constexpr Duration kRetryInterval = 500ms;
/// The copy of a failed file occupies the spool until its operator cancels it.
constexpr Duration kKeptCopyLifetime = 3s;

bool has_spooled_copy(const std::optional<TransferStatus>& status) {
  return status && status->state != TransferState::Acknowledged && status->state != TransferState::Cancelled;
}

SubmissionOutcome classify_error(ErrorCode code) {
  if (code == ErrorCode::NoSpace) return SubmissionOutcome::Refused;
  return code == ErrorCode::Io || code == ErrorCode::Unavailable ? SubmissionOutcome::Unanswered
                                                                 : SubmissionOutcome::Rejected;
}

}  // namespace

SimulatedClient::SimulatedClient(const Scenario& scenario, std::vector<Submission> submissions)
    : scenario_(scenario), submissions_(submissions.begin(), submissions.end()) {
  for (std::size_t index = 0; index < submissions_.size(); ++index) {
    const double start_s = scenario.transfers[submissions_[index].row].start_s;
    due_requests_.emplace(to_virtual_time(start_s <= 0 ? -kWarmUpSeconds : start_s), Request{index, Action::Submit});
  }
}

void SimulatedClient::connect_node(SatelliteNode& node, VirtualExecutor& executor) {
  node_ = &node;
  executor_ = &executor;
  node.get_sender().set_state_listener(
      [this](const TransferStatus& status, TimePoint /*now*/) { close_transfer(status.key, status); });
  must_query_statuses_ = true;
}

void SimulatedClient::disconnect_node() {
  for (const auto& [index, request] : running_requests_) {
    if (request.action == Action::Submit)
      record_attempt(request, SubmissionOutcome::Unanswered, "the process terminated");
    due_requests_.emplace(now_, request);
  }
  running_requests_.clear();
  node_ = nullptr;
}

void SimulatedClient::add_submission(RowIndex row, TimePoint time) {
  due_requests_.emplace(time, Request{submissions_.size(), Action::Submit});
  submissions_.push_back({row});
}

void SimulatedClient::send_requests(TimePoint process_time, WallTime wall_time) {
  if (node_ == nullptr || !node_->get_source().check_loaded()) return;
  if (std::exchange(must_query_statuses_, false)) {
    for (auto entry = open_submissions_.begin(); entry != open_submissions_.end();) query_status((entry++)->first);
  }
  while (!due_requests_.empty() && due_requests_.begin()->first <= now_) {
    const auto [index, action, previous_start] = due_requests_.extract(due_requests_.begin()).mapped();
    running_requests_.emplace(index, Request{index, action, now_});
    if (action == Action::Submit) {
      submit_file(index, wall_time);
    } else {
      cancel_file(index, process_time);
    }
  }
}

OptionalTime SimulatedClient::get_wake_time() const {
  return due_requests_.empty() ? OptionalTime() : due_requests_.begin()->first;
}

void SimulatedClient::submit_file(std::size_t index, WallTime wall_time) {
  const Submission& submission = submissions_[index];
  executor_->submit_work(
      [this, &submission, wall_time] {
        const ScenarioTransfer& transfer = scenario_.transfers[submission.row];
        if (transfer.start_s > 0) executor_->charge_bytes(transfer.size_bytes);
        GeneratedContentReader reader(scenario_, submission.row);
        return node_->get_intake().accept_file(scenario_.make_submit_request(submission.row), reader,
                                               [wall_time] { return wall_time; });
      },
      [this, &submission, index](Result<AcceptedFile> file, TimePoint process_time) {
        const SubmissionOutcome outcome = file ? SubmissionOutcome::Accepted : classify_error(file.error().code);
        record_attempt(running_requests_.at(index), outcome, file ? "" : file.error().message);
        finish_request(index, outcome == SubmissionOutcome::Refused || outcome == SubmissionOutcome::Unanswered);
        if (!file) return;
        const TransferKey key = scenario_.get_file_key(submission.row);
        node_->get_sender().handle_accepted(std::move(*file), process_time);
        open_submissions_[key].push_back(index);
        query_status(key);
        if (submission.cancel_delay)
          due_requests_.emplace(now_ + *submission.cancel_delay, Request{index, Action::Cancel});
      });
}

void SimulatedClient::cancel_file(std::size_t index, TimePoint process_time) {
  const TransferKey key = scenario_.get_file_key(submissions_[index].row);
  if (!has_spooled_copy(node_->get_sender().get_status(key))) return finish_request(index, /*must_retry=*/false);
  cancelled_rows_.insert(scenario_.get_original_row(submissions_[index].row));
  node_->get_sender().cancel_transfer(
      key, [this, index](const Result<TransferStatus>& status) { finish_request(index, !status); }, process_time);
}

void SimulatedClient::finish_request(std::size_t index, bool must_retry) {
  const Request request = running_requests_.extract(index).mapped();
  if (must_retry) due_requests_.emplace(now_ + kRetryInterval, request);
}

void SimulatedClient::record_attempt(const Request& request, SubmissionOutcome outcome, std::string reason) {
  attempts_.push_back({.row = submissions_[request.index].row,
                       .start_s = to_run_seconds(request.start),
                       .end_s = to_run_seconds(now_),
                       .outcome = outcome,
                       .reason = std::move(reason)});
}

void SimulatedClient::query_status(const TransferKey& key) {
  const std::optional<TransferStatus> status = node_->get_sender().get_status(key);
  if (!status || is_final(status->state)) close_transfer(key, status);
}

void SimulatedClient::close_transfer(const TransferKey& key, const std::optional<TransferStatus>& status) {
  const auto entry = open_submissions_.extract(key);
  if (!entry) return;
  for (const std::size_t index : entry.mapped()) {
    outcomes_.push_back({submissions_[index].row, status});
    if (has_spooled_copy(status) && !submissions_[index].cancel_delay) {
      due_requests_.emplace(now_ + kKeptCopyLifetime, Request{index, Action::Cancel});
    }
  }
}

}  // namespace crossflow
