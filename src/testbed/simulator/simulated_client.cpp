#include "testbed/simulator/simulated_client.hpp"

#include "node/satellite/satellite_node.hpp"
#include "testbed/scenario/generated_content.hpp"
#include "transfer/source/file_upload.hpp"

namespace crossflow {
namespace {

/// The copy of a failed file occupies the spool until its operator cancels it.
constexpr Duration kKeptCopyLifetime = 3s;

bool has_spooled_copy(const std::optional<TransferStatus>& status) { return status && !has_left_spool(status->state); }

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
      attempts_.push_back(make_attempt(request, SubmissionOutcome::Unanswered, "the process terminated"));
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

std::set<RowIndex> SimulatedClient::list_uploading_rows() const {
  std::set<RowIndex> rows;
  for (const auto& [index, request] : running_requests_) {
    if (request.action == Action::Submit) rows.insert(scenario_.get_original_row(submissions_[index].row));
  }
  return rows;
}

std::vector<ObservedSubmission> SimulatedClient::list_running_attempts() const {
  std::vector<ObservedSubmission> attempts;
  for (const auto& [index, request] : running_requests_) {
    if (request.action == Action::Submit)
      attempts.push_back(make_attempt(request, SubmissionOutcome::Unanswered, "the run ended"));
  }
  return attempts;
}

OptionalTime SimulatedClient::get_wake_time() const {
  return due_requests_.empty() ? OptionalTime() : due_requests_.begin()->first;
}

struct SimulatedClient::RunningUpload {
  std::size_t submission_index;
  GeneratedContentReader reader;
  WallTime start_time;
  std::optional<FileUpload> upload;
  std::uint64_t segment_count = 0;
  std::uint64_t charged_bytes = 0;
  std::vector<UploadSegment> new_segments;
};

void SimulatedClient::submit_file(std::size_t index, WallTime wall_time) {
  continue_upload(
      std::make_shared<RunningUpload>(RunningUpload{index, {scenario_, submissions_[index].row}, wall_time}));
}

void SimulatedClient::continue_upload(const std::shared_ptr<RunningUpload>& running) {
  executor_->submit_work([this, running] { return copy_segments(*running); },
                         [this, running](Result<std::optional<AcceptedFile>> file, TimePoint process_time) {
                           Sender& sender = node_->get_sender();
                           for (const UploadSegment& segment : std::exchange(running->new_segments, {}))
                             sender.add_upload_segment(segment, process_time);
                           if (file && !*file) return continue_upload(running);
                           if (file) sender.handle_accepted(std::move(**file), process_time);
                           if (running->upload) sender.end_upload(running->upload->get_id(), process_time);
                           finish_submission(running->submission_index, file.map([](const auto&) {}));
                         });
}

Result<std::optional<AcceptedFile>> SimulatedClient::copy_segments(RunningUpload& running) {
  const RowIndex row = submissions_[running.submission_index].row;
  if (!running.upload) {
    ASSIGN_OR_RETURN(FileUpload started,
                     node_->get_intake().start_upload(scenario_.make_submit_request(row, running.start_time),
                                                      running.reader, running.start_time, /*may_use_threads=*/false));
    running.upload.emplace(std::move(started));
  }
  FileUpload& upload = *running.upload;
  // The backlog of the start takes no time. For other files, the jobs grow, so that a large one needs few steps.
  bool has_more_segments = scenario_.transfers[row].start_s > 0;
  for (const std::uint64_t end = running.segment_count * 3 / 2 + 2; has_more_segments; ++running.segment_count) {
    if (running.segment_count == end) return std::nullopt;
    ASSIGN_OR_RETURN(has_more_segments, upload.copy_segment(running.new_segments));
    const std::uint64_t copied_bytes = upload.get_copied_bytes();
    executor_->charge_bytes(copied_bytes - std::exchange(running.charged_bytes, copied_bytes));
  }
  return upload.accept_file([&] { return running.start_time; });
}

void SimulatedClient::finish_submission(std::size_t index, const Result<>& result) {
  const SubmissionOutcome outcome = result ? SubmissionOutcome::Accepted : classify_error(result.error().code);
  attempts_.push_back(make_attempt(running_requests_.at(index), outcome, result ? "" : result.error().message));
  finish_request(index, outcome == SubmissionOutcome::Refused || outcome == SubmissionOutcome::Unanswered,
                 outcome == SubmissionOutcome::Refused ? scenario_.refusal_retry_interval : kRetryInterval);
  if (!result) return;
  const Submission& submission = submissions_[index];
  const TransferKey key = scenario_.get_file_key(submission.row);
  open_submissions_[key].push_back(index);
  query_status(key);
  if (submission.cancel_delay) due_requests_.emplace(now_ + *submission.cancel_delay, Request{index, Action::Cancel});
}

void SimulatedClient::cancel_file(std::size_t index, TimePoint process_time) {
  const TransferKey key = scenario_.get_file_key(submissions_[index].row);
  if (!has_spooled_copy(node_->get_sender().get_status(key))) return finish_request(index, /*must_retry=*/false);
  cancelled_rows_.insert(scenario_.get_original_row(submissions_[index].row));
  node_->get_sender().cancel_transfer(
      key, [this, index](const Result<TransferStatus>& status) { finish_request(index, !status); }, process_time);
}

void SimulatedClient::finish_request(std::size_t index, bool must_retry, Duration retry_interval) {
  const Request request = running_requests_.extract(index).mapped();
  if (must_retry) due_requests_.emplace(now_ + retry_interval, request);
}

ObservedSubmission SimulatedClient::make_attempt(const Request& request, SubmissionOutcome outcome,
                                                 std::string reason) const {
  return {.row = submissions_[request.index].row,
          .start_s = to_run_seconds(request.start),
          .end_s = to_run_seconds(now_),
          .outcome = outcome,
          .reason = std::move(reason)};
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
