// The decoded segments that wait for one content store. Each store has its own jobs, so a slow one delays no other.
#pragma once

#include <array>

#include "transfer/ground/store_job_limits.hpp"
#include "transfer/ground/write_window.hpp"

namespace crossflow {

class StoreQueue {
 public:
  struct Job : SegmentQueue::Job {
    SegmentClass segment_class = SegmentClass::SingleSegment;
    TimePoint start_time;
  };
  struct JobOutcome {
    std::optional<Duration> latency;       ///< See WriteWindow::finish_write().
    std::optional<bool> has_store_failed;  ///< nullopt if the job has not called the store.
  };

  /// Without `target_latency`, large writes have no window.
  StoreQueue(const StoreJobLimits& limits, std::optional<Duration> target_latency, std::uint64_t seed);

  void add_task(SegmentTask task, OptionalTime retry_time = std::nullopt);
  /// See WriteWindow::record_segment().
  void record_large_segment(std::uint64_t file_hash, std::uint32_t index) { window_.record_segment(file_hash, index); }
  /// See SegmentQueue::mark_urgent(). Only large files need it.
  void mark_urgent(const StreamAssembly& assembly, const std::string& tenant) {
    get_queue(SegmentClass::LargeFile).mark_urgent(assembly, tenant);
  }
  /// See SegmentQueue::extract_tasks().
  std::vector<SegmentTask> extract_tasks(const SegmentQueue::TaskFilter& is_selected);
  /// Without `may_overlap`, a class starts a job only if it has none.
  [[nodiscard]] OptionalTime get_start_time(bool may_overlap) const;
  /// Requires that `now` has reached get_start_time().
  Job start_job(bool may_overlap, TimePoint now);
  void finish_job(const Job& job, JobOutcome outcome, TimePoint now);

  [[nodiscard]] bool is_idle() const { return std::ranges::all_of(queues_, &SegmentQueue::is_idle); }
  /// Counts either the tenant's large files or its small ones.
  [[nodiscard]] std::uint64_t get_waiting_bytes(const std::string& tenant, bool is_large) const;
  /// Returns how long the oldest unstored segment has waited.
  [[nodiscard]] Duration get_delay(TimePoint now) const;
  /// As get_delay(), but includes the segments that were stored last. nullopt if the store has not been used lately.
  [[nodiscard]] std::optional<Duration> find_recent_delay(TimePoint now) const;

 private:
  [[nodiscard]] OptionalTime get_start_time(SegmentClass segment_class, bool may_overlap) const;
  [[nodiscard]] SegmentQueue& get_queue(SegmentClass segment_class);
  [[nodiscard]] const SegmentQueue& get_queue(SegmentClass segment_class) const;

  std::array<SegmentQueue, 3> queues_;  ///< By class.
  WriteWindow window_;                  ///< Of the class LargeFile.
  bool has_window_;
  TimePoint last_finish_time_ = TimePoint::min();
  Duration last_delay_{};
};

}  // namespace crossflow
