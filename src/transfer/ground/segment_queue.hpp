// Decoded segments that wait for the jobs of a delivery store, which tenants share equally.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/core/backoff.hpp"
#include "transfer/ground/store_monitor.hpp"

namespace crossflow {

class StreamAssembly;

struct SegmentTask {
  std::weak_ptr<const StreamAssembly> assembly;
  std::string tenant;
  std::string scratch_path;
  std::uint64_t backlog_bytes = 0;  ///< What the segment adds to ReceiverCounters::store_backlog_bytes.
  bool is_throttled = false;  ///< Its latest write has failed with Unavailable, and the store has passed its probe.
  Backoff retry_backoff{100ms, 3s};
  OptionalTime first_failure_time;
  int file_error_count = 0;         ///< Consecutive failures after which the store passed its probe.
  OptionalTime retention_end_time;  ///< Set for a refused segment that is retried outside the backlog.
  StoreProbe probe;                 ///< Follows the latest failure.
};

/// A job holds the tasks of one tenant, so no file waits for the syncs of another tenant's batch.
class SegmentQueue {
 public:
  struct Limits {
    std::size_t job_count = 0;
    std::size_t batch_size = 0;
    std::uint64_t batch_bytes = 64 << 20;  ///< A batch ends once its backlog bytes have reached this.
    /// Further, short jobs for tenants that have none, which would otherwise wait until a whole batch has finished.
    std::size_t reserved_job_count = 0;
    std::size_t reserved_batch_size = 0;
  };

  struct Job {
    std::string tenant;
    std::vector<SegmentTask> tasks;
    bool is_reserved = false;
  };

  explicit SegmentQueue(const Limits& limits) : limits_(limits) {}

  void add_task(SegmentTask task, TimePoint start_time);
  /// Returns the earliest time at which a job can start.
  [[nodiscard]] OptionalTime get_start_time() const;
  /// Removes and returns the tasks of the next job. Requires that `now` has reached get_start_time().
  Job start_job(TimePoint now);
  void finish_job(const Job& job);

  /// True if no task waits and no job runs.
  [[nodiscard]] bool is_idle() const { return tenants_.empty(); }

 private:
  struct TenantQueue {
    std::multimap<TimePoint, SegmentTask> tasks;  ///< By earliest start.
    std::size_t job_count = 0;
    std::uint64_t round_robin_index = 0;
  };

  [[nodiscard]] OptionalTime get_start_time(const TenantQueue& queue) const;

  Limits limits_;
  std::map<std::string, TenantQueue> tenants_;  ///< Those with a task or a job.
  std::size_t regular_job_count_ = 0;
  std::size_t reserved_job_count_ = 0;
  std::uint64_t next_round_robin_index_ = 0;
};

}  // namespace crossflow
