#include "daemon/runtime/cooperative_pool.hpp"

#include <pthread.h>

#include "daemon/runtime/log.hpp"

namespace crossflow {
namespace {

/// About the CPU time of sleeping and being woken, so spinning first costs at most twice the better choice.
constexpr Duration kSpinTime = 20us;
/// Many times the cost of a wake-up, and well below a poll interval. A link takes the rate within its bursts for its
/// capacity, so a burst that filled the interval would keep it from ever needing another thread.
constexpr Duration kWorkPerThread = 300us;
/// About one job, which threads cannot share.
constexpr std::size_t kMinBytesPerThread = 128 << 10;
/// The lock is held for well under a microsecond.
constexpr int kLockAttempts = 200;

}  // namespace

void JobCostEstimator::add_sample(std::size_t byte_count, Duration elapsed) {
  if (byte_count < kMinSampleBytes) return;
  const double sample = static_cast<double>(elapsed.count()) / static_cast<double>(byte_count);
  // This follows the median, which a preempted job does not move.
  constexpr double kStep = 1.05;
  nanoseconds_per_byte_ = nanoseconds_per_byte_ == 0
                              ? sample
                              : std::clamp(sample, nanoseconds_per_byte_ / kStep, nanoseconds_per_byte_ * kStep);
}

std::size_t JobCostEstimator::get_thread_count(std::size_t byte_count) const {
  const Duration work(static_cast<Duration::rep>(nanoseconds_per_byte_ * static_cast<double>(byte_count)));
  return std::min<std::size_t>(work / kWorkPerThread, byte_count / kMinBytesPerThread);
}

CooperativePool::CooperativePool(std::size_t max_thread_count, JobRunner run_job)
    : max_thread_count_(max_thread_count), run_job_(std::move(run_job)) {}

void CooperativePool::stop() {
  {
    const Lock lock = acquire_lock();
    is_stopping_ = true;
  }
  has_wake_request_.notify_all();
  threads_.clear();
}

CooperativePool::Lock CooperativePool::acquire_lock() {
  Lock lock(mutex_, std::defer_lock);
  acquire_lock(lock);
  return lock;
}

void CooperativePool::acquire_lock(Lock& lock) {
  for (int attempt = 0; attempt < kLockAttempts; ++attempt) {
    if (lock.try_lock()) return;
  }
  lock.lock();
}

void CooperativePool::report_progress(Lock& /*lock*/) {
  progress_count_.store(progress_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  has_progress_.notify_all();
}

void CooperativePool::wait_for_progress(Lock& lock) {
  const std::uint64_t initial_count = progress_count_;
  spin_until_progress(lock, TimePoint::clock::now() + 2 * kSpinTime);  // The awaited job has already started.
  has_progress_.wait(lock, [&] { return progress_count_ != initial_count; });
}

void CooperativePool::spin_until_progress(Lock& lock, TimePoint end) {
  const std::uint64_t initial_count = progress_count_;
  lock.unlock();
  while (progress_count_ == initial_count && TimePoint::clock::now() < end) continue;
  acquire_lock(lock);
}

void CooperativePool::request_threads(Lock& lock, std::size_t count) {
  while (awake_count_ < std::min(count, max_thread_count_ - 1)) {
    if (awake_count_ < threads_.size()) {
      ++awake_count_;
      ++wake_request_count_;
      run_unlocked(lock, [this] { has_wake_request_.notify_one(); });
      continue;
    }
    try {
      threads_.emplace_back([this, thread_index = threads_.size() + 1] { run_thread(thread_index); });
      ++awake_count_;
    } catch (const std::system_error& error) {
      log_event(LogLevel::Warning, "thread_start_failed", {{"threads", threads_.size()}, {"error", error.what()}});
      max_thread_count_ = threads_.size() + 1;
    }
  }
}

void CooperativePool::run_thread(std::size_t thread_index) {
  pthread_setname_np(pthread_self(), "packet");
  Lock lock = acquire_lock();
  OptionalTime sleep_time;
  while (!is_stopping_) {
    if (run_job_(lock, thread_index)) {
      sleep_time.reset();
    } else if (const TimePoint now = TimePoint::clock::now(); now < sleep_time.value_or(TimePoint::max())) {
      sleep_time = sleep_time.value_or(now + kSpinTime);
      spin_until_progress(lock, *sleep_time);
    } else {
      --awake_count_;
      has_wake_request_.wait(lock, [this] { return wake_request_count_ > 0 || is_stopping_; });
      if (!is_stopping_) --wake_request_count_;
      sleep_time.reset();
    }
  }
}

}  // namespace crossflow
