// Runs a ground node's store operations on the executor, in batches, and retries them through outages.
#pragma once

#include <map>

#include "base/core/random.hpp"
#include "transfer/ground/query_queue.hpp"
#include "transfer/ground/release_protocol.hpp"
#include "transfer/ground/slow_store_detector.hpp"
#include "transfer/ground/stall_detector.hpp"
#include "transfer/ground/store_monitor.hpp"
#include "transfer/ground/store_queue.hpp"
#include "transfer/ground/write_timer.hpp"

namespace crossflow {

class StoreListener {
 public:
  virtual ~StoreListener() = default;
  /// The listener may free the segment after this call. A failure at Step::Store is specific to the file: it
  /// has recurred while the store accepted other writes.
  virtual void on_segment_finished(const StreamAssembly& assembly, const SegmentResult& result, TimePoint now) = 0;
  /// The store accepts what it had refused, so the sources should send the segments of its files again.
  virtual void on_store_recovered(TimePoint now) = 0;
  /// A query is not retried, because its source repeats it.
  virtual void on_query_finished(const StoreQuery& query, const Result<FileProgress>& result, TimePoint now) = 0;
};

class StoreScheduler {
 public:
  StoreScheduler(ReleaseProtocol protocol, CatalogStore& store, Executor& executor, StoreListener& listener,
                 ReceiverCounters& counters, std::uint64_t seed, TimePoint now);

  /// The scheduler drops a queued segment once no other owner holds `assembly`. A running job is such an owner.
  void add_segment(const std::shared_ptr<const StreamAssembly>& assembly, std::string scratch_path,
                   std::uint64_t backlog_bytes, double tenant_weight, bool is_large, TimePoint now);
  /// Lets a queued segment overtake the other large ones of its tenant.
  void mark_urgent(const StreamAssembly& assembly);
  void add_query(StoreQuery query);
  /// Returns the part of the backlog that should not delay other files, because it waits for the end of throttling or
  /// for the latency of a remote store.
  [[nodiscard]] std::uint64_t get_exempt_backlog_bytes() const;

  [[nodiscard]] std::uint64_t get_running_bytes() const { return running_bytes_; }
  /// Returns the bytes of the file's tenant and size class that wait for its store, or 0 if that store keeps up.
  [[nodiscard]] std::uint64_t get_delayed_bytes(const FileKey& file, bool is_large, TimePoint now) const;
  [[nodiscard]] const SlowStoreDetector& get_slow_stores() const { return slow_stores_; }

  /// While this is set, no job starts that could sign a release.
  void set_isolated(bool is_isolated) { is_isolated_ = is_isolated; }
  /// Returns the segment whose retries wait for the space of `file`, if any. It expires when they end.
  [[nodiscard]] std::weak_ptr<const StreamAssembly> find_space_waiter(const FileKey& file) const;

  [[nodiscard]] StoreMonitor& get_monitor() { return monitor_; }
  [[nodiscard]] const StoreMonitor& get_monitor() const { return monitor_; }
  [[nodiscard]] const WriteTimer& get_write_timer() const { return write_timer_; }

  void poll(TimePoint now, WallTime wall_time, bool has_large_backlog);
  [[nodiscard]] OptionalTime get_wake_time() const;

 private:
  struct SegmentJob : StoreQueue::Job {
    std::vector<DecodedStream> streams;               ///< One for each task.
    std::vector<SegmentResult> results;               ///< One for each task.
    std::map<std::uint64_t, Result<>> probe_results;  ///< By size.
    WriteClass write_class = 0;
    std::uint64_t id = 0;
    bool may_create_staging = false;

    [[nodiscard]] bool may_commit() const {
      return streams.front().assembly->get_header()->segmentation.get_segment_count() > 1;
    }
    [[nodiscard]] const FileKey& get_first_file() const { return streams.front().assembly->get_header()->key.file; }
  };
  struct RunningJob {
    std::shared_ptr<SegmentJob> job;
    StoreQueue* queue = nullptr;
  };

  [[nodiscard]] bool has_segments() const {
    return !std::ranges::all_of(segments_, [](const auto& entry) { return entry.second.is_idle(); });
  }
  void check_conservation() const;
  void update_slow_stores(TimePoint now);
  // These three are in stalled_stores.cpp.
  /// Starts a stalled batch of small files once more, so that it goes to another store.
  void hedge_stalled_batches(TimePoint now);
  void report_stalled_stores(TimePoint now, WallTime wall_time);
  /// Starts the waiting and running segments of `files` again in their new stores.
  void requeue_moved_files(const std::set<FileKey>& files, TimePoint now);
  /// Returns false if the job has been replaced, so that its result must be ignored.
  bool end_segment_job(StoreQueue& queue, const SegmentJob& job, StoreQueue::JobOutcome outcome, TimePoint now);
  /// True if the calls choose among several content stores, which the monitor sees as one.
  [[nodiscard]] bool has_store_choice() const { return store_.get_content_store_count() > 1; }
  [[nodiscard]] std::optional<std::size_t> find_content_store_index(const FileKey& file) const;
  /// Returns the queue for the segments of `file`, which can change once its content store is known.
  StoreQueue& find_or_add_queue(const FileKey& file);
  [[nodiscard]] bool may_overlap_jobs() const;
  /// Returns when to try again if a running job is finding the content store of `file`, whose window must apply.
  [[nodiscard]] OptionalTime find_store_choice_time(const FileKey& file, TimePoint now) const;
  void start_segment_job(StoreQueue& queue, TimePoint now, WallTime wall_time);
  /// Runs on a worker thread.
  void run_segment_job(SegmentJob& job, WallTime wall_time) const;
  [[nodiscard]] StoreQueue::JobOutcome get_outcome(const SegmentJob& job, TimePoint now) const;
  void finish_segment_job(StoreQueue& queue, SegmentJob job, TimePoint now);
  /// Returns whether a working store refuses the file of `task`, whose write has just failed with `error`.
  bool record_write_failure(SegmentTask& task, const Error& error, bool has_passed_probe, TimePoint now);
  void set_throttled(SegmentTask& task, bool is_throttled);
  void release_backlog_bytes(SegmentTask& task);
  void retain_segment(StoreQueue& queue, SegmentTask task, const DecodedStream& stream, const Error& error,
                      TimePoint now);
  void finish_retained_segment(StoreQueue& queue, SegmentTask task, const StreamAssembly& assembly,
                               const SegmentResult& result, TimePoint now);
  void start_query_job(QueryQueue& queue, TimePoint now, WallTime wall_time);
  void finish_query(const StoreQuery& query, const Result<FileProgress>& result, bool may_commit, TimePoint now);
  void start_collection_job(TimePoint now, WallTime wall_time);
  void finish_collection_job(const Result<std::size_t>& collected_count, TimePoint now);
  void record_call_success(TimePoint now);
  void record_call_failure(const Error& error, TimePoint now);
  void record_error(const Error& error, TimePoint now);

  const ReleaseProtocol protocol_;
  CatalogStore& store_;
  Executor& executor_;
  StoreListener& listener_;
  ReceiverCounters& counters_;
  Random random_;
  std::uint64_t window_seed_;
  StoreMonitor monitor_;
  WriteTimer write_timer_;
  SlowStoreDetector slow_stores_;
  StallDetector stalls_{3s};  ///< Three times the latency at which a write window keeps a saturated store.
  StallDetector small_file_stalls_{1s};
  /// By content store index. TimePoint::max() while a call to report_stalled_store() runs.
  std::map<std::size_t, TimePoint> next_report_times_;
  std::map<std::uint64_t, RunningJob> running_jobs_;  ///< By ID.
  std::uint64_t next_job_id_ = 0;
  OptionalTime slow_store_check_time_;  ///< nullopt while no segment waits.
  const StoreJobLimits& limits_ = store_.is_remote() ? kRemoteJobLimits : kDirectoryJobLimits;
  /// By CatalogStore::find_content_store_index(), so that a content store that hangs delays no segment of another.
  std::map<std::optional<std::size_t>, StoreQueue> segments_;
  QueryQueue queries_{limits_.query_job_count, limits_.query_batch_size};
  /// Queries that have found a complete file. Its commit can read it back, which must not delay the other queries.
  /// After each step of a read-back, its query returns to the end of this queue.
  QueryQueue commits_{limits_.commit_job_count, /*max_batch_size=*/1};
  OptionalTime collection_time_;  ///< nullopt while a collection runs.
  /// The store forgets a file's content store at an error, when its segments must least of all join other files.
  std::map<FileKey, std::size_t> last_content_store_indices_;
  /// The unfinished files of which this node has stored a segment, so that their staging exists.
  std::set<FileKey> staged_files_;
  /// Each tenant's latest segment that a working store has refused. They are retried outside the backlog, so the end of
  /// the refusal is detected without a retransmission.
  std::map<std::string, std::shared_ptr<const StreamAssembly>> retained_segments_;
  /// As above, but one for each large file that does not fit its store, since another file tells nothing about it.
  std::map<FileKey, std::shared_ptr<const StreamAssembly>> space_waiters_;
  /// The start of the write failures of each tenant, until one of its segments is stored.
  std::map<std::string, TimePoint> first_failure_times_;
  std::uint64_t task_backlog_bytes_ = 0;  ///< Of the tasks that wait or run.
  std::uint64_t throttled_bytes_ = 0;     ///< Of those that are throttled.
  std::uint64_t running_bytes_ = 0;       ///< Of those that run.
  bool is_isolated_ = false;
};

}  // namespace crossflow
