#include "daemon/udp/lane_threads.hpp"

#include <pthread.h>

#include <utility>

#include "daemon/runtime/log.hpp"

namespace crossflow {
namespace {

/// About the CPU time of sleeping and being woken, so spinning first costs at most twice the better choice.
constexpr Duration kSpinTime = 20us;
/// Work beyond `max_utilization` of one core allows threads once it reaches this, which takes a busy owner 4 ms.
constexpr Duration kOverloadWork = 400us;
/// A saturated link pauses for about a round trip, so this much is remembered.
constexpr Duration kMaxExcessWork = 40ms;
/// A thread is woken only for this many jobs. With 4, a load of about one core cost a fifth more.
constexpr std::size_t kJobsPerThread = 12;
/// Outlasts a wait for credit.
constexpr Duration kHighLoadDuration = 100ms;
/// The lock is held for well under a microsecond.
constexpr int kLockAttempts = 200;

}  // namespace

LaneThreads::LaneThreads(std::size_t max_thread_count, double max_utilization, JobRunner run_job)
    : max_thread_count_(max_thread_count), max_utilization_(max_utilization), run_job_(std::move(run_job)) {}

void LaneThreads::stop() {
  {
    const Lock lock = acquire_lock();
    is_stopping_ = true;
  }
  has_wake_request_.notify_all();
  threads_.clear();
}

LaneThreads::Lock LaneThreads::acquire_lock() {
  Lock lock(mutex_, std::defer_lock);
  acquire_lock(lock);
  return lock;
}

void LaneThreads::acquire_lock(Lock& lock) {
  for (int attempt = 0; attempt < kLockAttempts; ++attempt) {
    if (lock.try_lock()) return;
  }
  lock.lock();
}

void LaneThreads::report_progress(Lock& /*lock*/) {
  progress_count_.store(progress_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  has_progress_.notify_all();
}

void LaneThreads::wait_for_progress(Lock& lock) {
  const std::uint64_t initial_count = progress_count_;
  spin_until_progress(lock, TimePoint::clock::now() + 2 * kSpinTime);  // The awaited job has already started.
  has_progress_.wait(lock, [&] { return progress_count_ != initial_count; });
}

void LaneThreads::spin_until_progress(Lock& lock, TimePoint end) {
  const std::uint64_t initial_count = progress_count_;
  lock.unlock();
  // The awaited thread may need this core.
  while (progress_count_ == initial_count && TimePoint::clock::now() < end) std::this_thread::yield();
  acquire_lock(lock);
}

void LaneThreads::set_owner_busy(bool is_busy, TimePoint now) {
  Lock lock = acquire_lock();
  update_load(lock, now);
  is_owner_busy_ = is_busy;
  owner_time_ = now;
}

void LaneThreads::update_load(Lock& /*lock*/, TimePoint now) {
  if (now <= load_time_) return;
  const Duration elapsed = now - std::exchange(load_time_, now);
  const double busy_count = static_cast<double>(awake_count_ + (is_owner_busy_ ? 1 : 0));
  excess_work_ = std::clamp(excess_work_ + from_seconds(to_seconds(elapsed) * (busy_count - max_utilization_)), 0ns,
                            kMaxExcessWork);
}

void LaneThreads::request_threads(Lock& lock, std::size_t job_count, TimePoint now) {
  update_load(lock, now);
  if (max_utilization_ > 0 && excess_work_ < kOverloadWork) return;
  if (job_count > 0) high_load_end_ = now + kHighLoadDuration;
  const std::size_t count = max_utilization_ > 0 ? job_count / kJobsPerThread : job_count;
  while (awake_count_ < std::min(count, max_thread_count_ - 1)) {
    if (awake_count_ < threads_.size()) {
      ++awake_count_;
      ++wake_request_count_;
      run_unlocked(lock, [this] { has_wake_request_.notify_one(); });
      continue;
    }
    try {
      threads_.emplace_back([this, lane_index = threads_.size() + 1] { run_thread(lane_index); });
      ++awake_count_;
    } catch (const std::system_error& error) {
      log_event(LogLevel::Warning, "thread_start_failed", {{"threads", threads_.size()}, {"error", error.what()}});
      max_thread_count_ = threads_.size() + 1;
    }
  }
}

void LaneThreads::run_thread(std::size_t lane_index) {
  pthread_setname_np(pthread_self(), "lane");
  Lock lock = acquire_lock();
  OptionalTime sleep_time;
  while (!is_stopping_) {
    if (run_job_(lock, lane_index)) {
      sleep_time.reset();
    } else if (const TimePoint now = TimePoint::clock::now(); now < sleep_time.value_or(TimePoint::max())) {
      sleep_time = sleep_time.value_or(now + kSpinTime);
      spin_until_progress(lock, *sleep_time);
    } else {
      update_load(lock, now);
      --awake_count_;
      has_wake_request_.wait(lock, [this] { return wake_request_count_ > 0 || is_stopping_; });
      if (!is_stopping_) --wake_request_count_;
      sleep_time.reset();
    }
  }
}

}  // namespace crossflow
