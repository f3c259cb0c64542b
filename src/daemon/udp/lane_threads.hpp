// The threads of all lanes but the first, which start and sleep with the load (docs/link-protocol.md).
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/core/time.hpp"

namespace crossflow {

/// The owner runs lane 0, keeps the jobs, and guards them with the lock. No thread exists until request_threads() asks
/// for one, and a thread sleeps soon after it finds no job. The members that take a Lock require it to be held.
class LaneThreads {
 public:
  using Lock = std::unique_lock<std::mutex>;
  /// Runs one job, or returns false without having released `lock`. The owner has `lane_index` 0.
  using JobRunner = std::function<bool(Lock& lock, std::size_t lane_index)>;

  /// `max_thread_count` includes the owner. Threads are allowed while the lanes together need over `max_utilization` of
  /// one core.
  LaneThreads(std::size_t max_thread_count, double max_utilization, JobRunner run_job);
  ~LaneThreads() { stop(); }
  /// Waits for the running jobs, and ends the threads.
  void stop();

  Lock acquire_lock();

  /// Runs `work` without the lock. Threads that wait for progress then check their condition again.
  template <typename Work>
  void run_unlocked(Lock& lock, const Work& work) {
    lock.unlock();
    work();
    acquire_lock(lock);
    report_progress(lock);
  }
  void report_progress(Lock& lock);
  /// Returns after another thread's report_progress().
  void wait_for_progress(Lock& lock);

  [[nodiscard]] bool has_awake_thread(Lock& /*lock*/) const { return awake_count_ > 0; }

  // Only the owner calls the rest.

  /// The owner is busy during jobs and all its other work.
  void set_owner_busy(bool is_busy, TimePoint now);
  /// Wakes or starts threads for `job_count` waiting jobs, as far as the load and the limit allow. May release `lock`.
  void request_threads(Lock& lock, std::size_t job_count, TimePoint now);
  /// True if the load has recently justified a requested thread, whether or not the limit allowed it.
  [[nodiscard]] bool has_high_load() const { return owner_time_ < high_load_end_; }

 private:
  static void acquire_lock(Lock& lock);
  void spin_until_progress(Lock& lock, TimePoint end);
  void update_load(Lock& lock, TimePoint now);
  void run_thread(std::size_t lane_index);

  std::size_t max_thread_count_;
  double max_utilization_;
  TimePoint owner_time_;  // Of the last set_owner_busy().
  TimePoint high_load_end_;
  alignas(64) JobRunner run_job_;
  std::vector<std::jthread> threads_;
  std::condition_variable has_progress_;
  std::condition_variable has_wake_request_;
  alignas(64) std::atomic<std::uint64_t> progress_count_ = 0;
  alignas(64) std::mutex mutex_;  // Guards the members below.
  std::size_t awake_count_ = 0;   // Includes wake_request_count_.
  std::size_t wake_request_count_ = 0;
  Duration excess_work_{};  // A leaky bucket, as of load_time_.
  TimePoint load_time_;
  bool is_owner_busy_ = false;
  bool is_stopping_ = false;
};

}  // namespace crossflow
