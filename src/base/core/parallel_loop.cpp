#include "base/core/parallel_loop.hpp"

#include <system_error>

namespace crossflow {

ParallelLoop::ParallelLoop(std::size_t thread_count) {
  for (std::size_t index = 1; index < thread_count; ++index) {
    try {
      threads_.emplace_back([this, index] { run_worker(index); });
    } catch (const std::system_error&) {
      return;  // The other threads run all tasks.
    }
  }
}

ParallelLoop::~ParallelLoop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  round_started_.notify_all();
}

void ParallelLoop::run_tasks(std::size_t task_count, const Task& task) {
  std::unique_lock lock(mutex_);
  task_ = &task;
  task_count_ = task_count;
  next_task_index_ = 0;
  lock.unlock();
  if (task_count > 1) round_started_.notify_all();
  claim_tasks(task, 0);
  lock.lock();
  workers_finished_.wait(lock, [this] { return busy_worker_count_ == 0; });
}

void ParallelLoop::run_worker(std::size_t worker_index) {
  std::unique_lock lock(mutex_);
  while (true) {
    round_started_.wait(lock, [this] { return is_stopping_ || next_task_index_ < task_count_; });
    if (is_stopping_) return;
    ++busy_worker_count_;
    lock.unlock();
    claim_tasks(*task_, worker_index);
    lock.lock();
    if (--busy_worker_count_ == 0) workers_finished_.notify_one();
  }
}

void ParallelLoop::claim_tasks(const Task& task, std::size_t worker_index) {
  for (std::size_t index = next_task_index_++; index < task_count_; index = next_task_index_++)
    task(index, worker_index);
}

}  // namespace crossflow
