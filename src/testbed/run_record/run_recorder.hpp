// Collects the observations of a run.
#pragma once

#include <mutex>

#include "testbed/run_record/run_observations.hpp"
#include "transfer/ground/receiver.hpp"

namespace crossflow {

struct RunProgress {
  std::size_t row_count = 0;  ///< Rows that the scenario submits.
  std::size_t accepted_rows = 0;
  std::size_t rejected_rows = 0;
  std::size_t open_files = 0;  ///< Accepted, and neither acknowledged nor lost.
  std::size_t released_files = 0;
  std::size_t acknowledged_files = 0;
  std::uint64_t decoded_bytes = 0;  ///< Counts a byte again if it is decoded again.

  [[nodiscard]] bool is_complete() const { return accepted_rows + rejected_rows >= row_count && open_files == 0; }
};

/// Returns the time between two reports of one node that keeps a run record small.
double get_sample_interval_s(const Scenario& scenario);

/// Thread-safe. Events may be recorded in any order, except for the reports and exits of one node.
class RunRecorder {
 public:
  explicit RunRecorder(const Scenario& scenario);

  void record_submission(ObservedSubmission submission);
  /// Ignores `range.decode_time`, and files that are not in the scenario.
  void record_decode(const DecodedRange& range, double time_s);
  void record_release(ObservedRelease release);
  /// An acknowledgement covers the duplicates of its row, and may be recorded more than once.
  void record_outcome(ObservedOutcome outcome);
  void record_removal(RowIndex row);
  void record_violation(Promise promise, std::string message);

  /// Call it for each node every get_sample_interval_s(), before an exit, and at the end of the run. `report.identity`
  /// must be set; a simulation leaves `process` and `loop` empty.
  void record_node_report(NodeIndex node, double time_s, NodeReport report);
  /// The counters of the node's next report start at 0 again.
  void record_node_exit(NodeIndex node);
  void record_crash(ObservedCrash crash);
  void record_staging(StagingSample sample);
  void record_host_sample(HostSample sample);

  [[nodiscard]] RunProgress get_progress() const;
  /// Returns a copy.
  [[nodiscard]] RunObservations get_observations() const;

 private:
  enum class FileState : std::uint8_t { Unsubmitted, Open, Finished };
  struct LatestReport {
    std::optional<std::size_t> index;  // In `observations_.reports`; nullopt until the current process reports.
    double time_s = 0;
  };

  const Scenario& scenario_;
  mutable std::mutex mutex_;
  RunObservations observations_;
  RunProgress progress_;
  std::vector<FileState> file_states_;
  std::vector<std::optional<std::size_t>> interval_indices_;  // By row; in `observations_.decode_intervals`.
  std::vector<LatestReport> latest_reports_;
  /// Maps (second, row, end offset) to an index in `observations_.decodes`, so that adjacent ranges share one entry.
  std::map<std::tuple<std::int32_t, RowIndex, std::uint64_t>, std::size_t> decode_ends_;
};

}  // namespace crossflow
