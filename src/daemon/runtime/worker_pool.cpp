#include "daemon/runtime/worker_pool.hpp"

#include <pthread.h>

#include "daemon/runtime/log.hpp"

namespace crossflow {

WorkerPool::WorkerPool(std::size_t max_thread_count, TaskQueue& completions)
    : max_thread_count_(max_thread_count), completions_(completions) {
  threads_.emplace_back([this] { run_jobs(); });
}

void WorkerPool::submit_job(std::unique_ptr<Job> job) {
  {
    const std::scoped_lock lock(mutex_);
    if (is_stopping_) return;
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_count_ && threads_.size() < max_thread_count_) add_thread();
  }
  has_work_.notify_one();
}

void WorkerPool::add_thread() {
  try {
    threads_.emplace_back([this] { run_jobs(); });
  } catch (const std::system_error& error) {
    log_event(LogLevel::Warning, "thread_start_failed", {{"threads", threads_.size()}, {"error", error.what()}});
  }
}

void WorkerPool::stop() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  threads_.clear();
  jobs_.clear();
}

void WorkerPool::run_jobs() {
  pthread_setname_np(pthread_self(), "worker");
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_count_;
    has_work_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    --idle_count_;
    if (is_stopping_) return;
    std::shared_ptr<Job> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job->run();
    completions_.post_task([finished_job = std::move(job)](TimePoint now) { finished_job->complete(now); });
    lock.lock();
  }
}

}  // namespace crossflow
