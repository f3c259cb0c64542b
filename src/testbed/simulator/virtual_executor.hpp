// Runs a simulated process's blocking jobs in virtual time.
#pragma once

#include <map>
#include <memory>

#include "base/core/executor.hpp"
#include "base/core/random.hpp"
#include "testbed/scenario/storage_speed.hpp"

namespace crossflow {

/// A job runs and completes in the first step after its submission. With a maximum delay, each of the two waits for a
/// random time, so jobs overtake one another and a process can die between a job's effect and its completion.
///
/// With a storage speed, a job completes only after its bytes and syncs. Concurrent jobs share the rate equally, so a
/// small file does not wait for a large one.
class VirtualExecutor final : public Executor {
 public:
  VirtualExecutor(std::uint64_t seed, TimePoint now, std::optional<StorageSpeed> speed = std::nullopt)
      : random_(seed), now_(now), speed_(speed), write_time_(now) {}

  void submit_job(std::unique_ptr<Job> job) override;
  void set_max_delay(Duration max_delay) { max_delay_ = max_delay; }
  /// Runs or completes one due job. Returns false if none is due. Later submissions are dated `now`.
  bool advance_job(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  /// These two charge the job that is running, if there is one.
  void charge_bytes(ByteCount byte_count) { charged_bytes_ += byte_count; }
  void charge_sync() { ++charged_sync_count_; }

 private:
  struct PendingJob {
    std::unique_ptr<Job> job;
    bool has_run = false;
  };
  struct WritingJob {
    std::unique_ptr<Job> job;
    Duration completion_delay;  ///< After its last byte.
  };

  [[nodiscard]] bool has_due_job() const { return !jobs_.empty() && jobs_.begin()->first <= now_; }
  void run_job(std::unique_ptr<Job> job, TimePoint due_time);
  void advance_writes(TimePoint time);
  [[nodiscard]] OptionalTime get_next_write_end() const;
  Duration draw_delay();

  Random random_;
  TimePoint now_;
  Duration max_delay_{};
  std::multimap<TimePoint, PendingJob> jobs_;

  std::optional<StorageSpeed> speed_;
  ByteCount charged_bytes_ = 0;
  int charged_sync_count_ = 0;
  TimePoint write_time_;
  double bytes_per_job_ = 0;                  ///< What a job that never ends would have written by `write_time_`.
  std::multimap<double, WritingJob> writes_;  ///< By the value of `bytes_per_job_` at which each ends.
};

}  // namespace crossflow
