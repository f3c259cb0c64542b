// Decoded segments of one size class that wait for the jobs of one store, which tenants share by their weights.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/core/backoff.hpp"
#include "transfer/ground/store_monitor.hpp"

namespace crossflow {

class StreamAssembly;

/// Each class has its own queue and jobs, so a small file never waits for a large one.
enum class SegmentClass : std::uint8_t {
  SingleSegment,  ///< A whole small file. Such files share their syncs and requests.
  SmallFile,      ///< A segment of another small file.
  LargeFile
};

struct SegmentTask {
  std::weak_ptr<const StreamAssembly> assembly;
  std::string tenant;
  std::string scratch_path;
  std::uint64_t backlog_bytes = 0;  ///< What the segment adds to ReceiverCounters::store_backlog_bytes.
  SegmentClass segment_class = SegmentClass::SingleSegment;
  double weight = 1;  ///< Of its tenant.
  TimePoint decode_time;
  TimePoint deadline;           ///< Orders the tasks of one tenant.
  bool is_throttled = false;    ///< Its latest write has failed with Unavailable, and the store has passed its probe.
  std::size_t hedge_count = 0;  ///< The times that it has been started again beside a stalled write.
  Backoff retry_backoff{100ms, 3s};
  OptionalTime first_failure_time;
  int file_error_count = 0;         ///< Consecutive failures after which the store passed its probe.
  OptionalTime retention_end_time;  ///< Set for a refused segment that is retried outside the backlog.
  std::uint64_t probe_bytes = 1;    ///< Follows the latest failure.
};

/// Start-time fair queueing by bytes. A job mixes tenants, so its cost does not depend on their number.
class SegmentQueue {
 public:
  struct Limits {
    std::size_t job_count = 0;
    std::size_t batch_size = 1;
    std::uint64_t batch_bytes = 1;  ///< A batch ends once its backlog bytes have reached this.
    /// Further, short jobs for tenants that are in none, which would otherwise wait until a whole batch has finished.
    std::size_t reserved_job_count = 0;
    std::size_t reserved_batch_size = 0;
  };

  struct Job {
    std::vector<SegmentTask> tasks;
    // For finish_job().
    std::set<std::string> tenants;
    std::uint64_t byte_count = 0;
    OptionalTime oldest_decode_time;
    bool is_reserved = false;
  };

  using TaskFilter = std::function<bool(const SegmentTask&)>;

  explicit SegmentQueue(const Limits& limits) : limits_(limits) {}

  /// The task starts no earlier than `retry_time`.
  void add_task(SegmentTask task, OptionalTime retry_time = std::nullopt);
  /// Moves the ready task of `assembly`, if there is one, before the tenant's tasks that are not urgent.
  void mark_urgent(const StreamAssembly& assembly, const std::string& tenant);
  /// Calls `is_selected` for each waiting task, and removes and returns the selected ones.
  std::vector<SegmentTask> extract_tasks(const TaskFilter& is_selected);
  /// Returns the earliest time at which a job can start.
  [[nodiscard]] OptionalTime get_start_time() const;
  /// Removes and returns the tasks of the next job, which may be none. Requires that `now` has reached
  /// get_start_time().
  Job start_job(TimePoint now);
  void finish_job(const Job& job);
  /// While the store fails, jobs start at a fixed interval, so an outage costs nothing for each waiting task.
  void set_failing(bool is_failing);

  [[nodiscard]] bool has_running_job() const { return regular_job_count_ + reserved_job_count_ > 0; }
  /// True if no task waits and no job runs.
  [[nodiscard]] bool is_idle() const { return tenants_.empty() && !has_running_job(); }
  [[nodiscard]] std::uint64_t get_waiting_bytes(const std::string& tenant) const;
  /// Covers the waiting and running tasks that have backlog bytes.
  [[nodiscard]] OptionalTime get_oldest_decode_time() const;

 private:
  struct TenantQueue {
    std::multimap<TimePoint, SegmentTask> ready_tasks;  ///< By deadline.
    std::size_t retry_count = 0;                        ///< Its part of retries_.
    std::uint64_t waiting_bytes = 0;
    std::size_t job_count = 0;
    double virtual_time = 0;  ///< At which its next task starts.

    [[nodiscard]] bool is_idle() const { return job_count == 0 && ready_tasks.empty() && retry_count == 0; }
  };
  /// Maps a virtual time to the name of a tenant with a ready task.
  using Schedule = std::multimap<double, std::string>;

  void add_ready_task(SegmentTask task);
  /// Returns the tenant whose task is next in a regular or reserved job.
  [[nodiscard]] Schedule::const_iterator find_next_tenant(bool is_reserved) const;
  void uncount_task(const SegmentTask& task);
  SegmentTask take_task(Schedule::const_iterator position);

  Limits limits_;
  std::map<std::string, TenantQueue> tenants_;  ///< Those with a task or a job.
  Schedule schedule_;
  double virtual_time_ = 0;
  std::multimap<TimePoint, SegmentTask> retries_;  ///< By retry time.
  std::multiset<TimePoint> decode_times_;          ///< One for each waiting task and each job.
  std::size_t regular_job_count_ = 0;
  std::size_t reserved_job_count_ = 0;
  bool is_failing_ = false;
  TimePoint last_start_time_ = TimePoint::min();
};

}  // namespace crossflow
