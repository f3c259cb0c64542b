// The client of one simulated satellite. It outlives the satellite's processes.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "testbed/run_record/run_observations.hpp"
#include "testbed/simulator/virtual_executor.hpp"
#include "testbed/simulator/virtual_time.hpp"

namespace crossflow {

class SatelliteNode;
struct AcceptedFile;

struct Submission {
  RowIndex row = 0;
  std::optional<Duration> cancel_delay;  ///< If set, the client cancels this long after the acceptance.
};

/// The satellite's last answer about an accepted row.
struct ClientOutcome {
  RowIndex row = 0;
  std::optional<TransferStatus> status;  ///< With a final state; nullopt if the satellite no longer knows the file.
};

class SimulatedClient {
 public:
  SimulatedClient(const Scenario& scenario, std::vector<Submission> submissions);

  /// Call when a process has started. The arguments must stay valid until disconnect_node().
  void connect_node(SatelliteNode& node, VirtualExecutor& executor);
  /// Call when the process has died. The client repeats the requests that were in progress.
  void disconnect_node();
  /// Submits `row` once more, at `time`.
  void add_submission(RowIndex row, TimePoint time);
  /// Call at the start of each step.
  void set_time(TimePoint now) { now_ = now; }
  /// Starts the requests that are due. Requires a process, whose clocks are `process_time` and `wall_time`.
  void send_requests(TimePoint process_time, WallTime wall_time);
  [[nodiscard]] OptionalTime get_wake_time() const;
  /// Returns the original rows of the submissions that have no answer yet.
  [[nodiscard]] std::set<RowIndex> list_uploading_rows() const;
  /// Returns those submissions as unanswered attempts, for the record of a run that ends now.
  [[nodiscard]] std::vector<ObservedSubmission> list_running_attempts() const;
  [[nodiscard]] bool has_requested_cancel(RowIndex row) const { return cancelled_rows_.contains(row); }

  /// The caller clears these lists.
  std::vector<ObservedSubmission>& get_attempts() { return attempts_; }
  std::vector<ClientOutcome>& get_outcomes() { return outcomes_; }

 private:
  static constexpr Duration kRetryInterval = 500ms;

  enum class Action : std::uint8_t { Submit, Cancel };
  struct Request {
    std::size_t index;
    Action action;
    TimePoint start;
  };
  struct RunningUpload;

  void submit_file(std::size_t index, WallTime wall_time);
  void continue_upload(const std::shared_ptr<RunningUpload>& running);
  /// One job of an upload. The last one returns the file.
  Result<std::optional<AcceptedFile>> copy_segments(RunningUpload& running);
  void finish_submission(std::size_t index, const Result<>& result);
  void cancel_file(std::size_t index, TimePoint process_time);
  void finish_request(std::size_t index, bool must_retry, Duration retry_interval = kRetryInterval);
  void query_status(const TransferKey& key);
  void close_transfer(const TransferKey& key, const std::optional<TransferStatus>& status);
  [[nodiscard]] ObservedSubmission make_attempt(const Request& request, SubmissionOutcome outcome,
                                                std::string reason) const;

  const Scenario& scenario_;
  std::deque<Submission> submissions_;  // Jobs refer to its elements.
  SatelliteNode* node_ = nullptr;
  bool must_query_statuses_ = false;  ///< The node has restarted, and may not have loaded its spool yet.
  VirtualExecutor* executor_ = nullptr;
  TimePoint now_;
  std::multimap<TimePoint, Request> due_requests_;
  std::map<std::size_t, Request> running_requests_;
  std::map<TransferKey, std::vector<std::size_t>> open_submissions_;
  std::set<RowIndex> cancelled_rows_;
  std::vector<ObservedSubmission> attempts_;
  std::vector<ClientOutcome> outcomes_;
};

}  // namespace crossflow
