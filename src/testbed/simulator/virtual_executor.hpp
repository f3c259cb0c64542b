// Runs a simulated process's blocking jobs in virtual time.
#pragma once

#include <list>
#include <memory>

#include "base/core/executor.hpp"
#include "base/core/random.hpp"
#include "testbed/scenario/scenario.hpp"
#include "testbed/simulator/write_queue.hpp"

namespace crossflow {

/// The speed of one store, which the jobs of all ground nodes share. Its times are virtual time.
class SharedStoreSpeed {
 public:
  void set_limit(const SpeedLimit& limit, TimePoint now);

 private:
  friend class VirtualExecutor;

  void advance_time(TimePoint time);

  SpeedLimit limit_;
  WriteQueue<std::shared_ptr<OptionalTime>> writes_{Rate(), TimePoint::min()};  // Each receives the time of its end.
};

/// A job runs and completes in the first step after its submission. With a maximum delay, each of the two waits for a
/// random time, so jobs overtake one another and a process can die between a job's effect and its completion.
///
/// A job completes only after its bytes have passed the node's rate and then the store's, and after its syncs.
class VirtualExecutor final : public Executor {
 public:
  /// `clock_offset` leads from virtual time to the times of this class.
  VirtualExecutor(std::uint64_t seed, TimePoint now, std::optional<StorageSpeed> speed = std::nullopt,
                  Duration clock_offset = {})
      : random_(seed),
        now_(now),
        clock_offset_(clock_offset),
        speed_(speed),
        writes_(speed ? speed->rate : Rate(), now) {}

  void submit_job(std::unique_ptr<Job> job) override;
  void set_max_delay(Duration max_delay) { max_delay_ = max_delay; }
  /// The limit applies in addition to the constructor's speed.
  void set_limit(const SpeedLimit& limit, TimePoint now);
  /// Runs or completes one due job. Returns false if none is due. Later submissions are dated `now`.
  bool advance_job(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  // These charge the job that is running, if there is one. Its bytes count for the last store that it syncs.
  void charge_bytes(ByteCount byte_count) { charges_.byte_count += byte_count; }
  /// `store` is null for the local disk.
  void charge_sync(SharedStoreSpeed* store);

 private:
  struct PendingJob {
    std::unique_ptr<Job> job;
    bool has_run = false;
  };
  struct Charges {
    ByteCount byte_count = 0;
    SharedStoreSpeed* store = nullptr;
    Duration completion_delay{};  ///< After the last byte.
  };
  struct WritingJob {
    std::unique_ptr<Job> job;
    Charges charges;
    std::shared_ptr<OptionalTime> store_end_time;
  };

  [[nodiscard]] bool has_due_job() const { return !jobs_.empty() && jobs_.begin()->first <= now_; }
  void run_job(std::unique_ptr<Job> job, TimePoint due_time);
  void advance_writes(TimePoint time);
  void start_store_write(WritingJob writing, TimePoint time);
  void advance_store_writes();
  void schedule_completion(WritingJob& writing, TimePoint end_time);
  Duration draw_delay();

  Random random_;
  TimePoint now_;
  Duration clock_offset_;
  Duration max_delay_{};
  std::multimap<TimePoint, PendingJob> jobs_;

  std::optional<StorageSpeed> speed_;
  SpeedLimit limit_;
  Charges charges_;
  WriteQueue<WritingJob> writes_;
  std::list<WritingJob> store_writes_;
};

}  // namespace crossflow
