// Threads that share the short jobs of an owner thread, which also runs those jobs itself (docs/link-protocol.md).
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.hpp"

namespace crossflow {

/// Returns the object that was freed last, which is the most likely to be in the cache.
template <typename Object>
std::unique_ptr<Object> take_or_create(std::vector<std::unique_ptr<Object>>& free_objects) {
  if (free_objects.empty()) return std::make_unique<Object>();
  std::unique_ptr<Object> object = std::move(free_objects.back());
  free_objects.pop_back();
  return object;
}

/// Decides how many threads some bytes are worth, from the measured speed of earlier jobs.
class JobCostEstimator {
 public:
  /// A smaller job says little about the cost of a byte.
  static constexpr std::size_t kMinSampleBytes = 16 << 10;

  void add_sample(std::size_t byte_count, Duration elapsed);
  /// Excludes the owner. It is 0 before the first sample.
  [[nodiscard]] std::size_t get_thread_count(std::size_t byte_count) const;

 private:
  double nanoseconds_per_byte_ = 0;
};

/// The owner keeps the jobs, and guards them with the pool's lock. No thread exists until request_threads() asks for
/// one, and a thread sleeps soon after it finds no job. The members that take a Lock require it to be held.
class CooperativePool {
 public:
  using Lock = std::unique_lock<std::mutex>;
  /// Runs one job, or returns false without having released `lock`. The owner has `thread_index` 0.
  using JobRunner = std::function<bool(Lock& lock, std::size_t thread_index)>;

  /// `max_thread_count` includes the owner.
  CooperativePool(std::size_t max_thread_count, JobRunner run_job);
  ~CooperativePool() { stop(); }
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

  /// Wakes or starts threads until `count` are awake, as far as the limit allows. May release `lock` meanwhile. Only
  /// the owner calls it.
  void request_threads(Lock& lock, std::size_t count);

 private:
  static void acquire_lock(Lock& lock);
  void spin_until_progress(Lock& lock, TimePoint end);
  void run_thread(std::size_t thread_index);

  std::size_t max_thread_count_;
  JobRunner run_job_;
  std::vector<std::jthread> threads_;
  std::condition_variable has_progress_;
  std::condition_variable has_wake_request_;
  alignas(64) std::atomic<std::uint64_t> progress_count_ = 0;
  alignas(64) std::mutex mutex_;  // Guards the members below.
  std::size_t awake_count_ = 0;   // Includes wake_request_count_.
  std::size_t wake_request_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace crossflow
