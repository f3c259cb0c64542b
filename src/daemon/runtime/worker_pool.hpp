// Runs blocking jobs on threads that start on demand.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "base/core/executor.hpp"
#include "daemon/runtime/task_queue.hpp"

namespace crossflow {

class WorkerPool final : public Executor {
 public:
  /// Jobs complete on the thread that owns `completions`. One thread starts at once, so that jobs still run if
  /// the process can later create no other.
  WorkerPool(std::size_t max_thread_count, TaskQueue& completions);
  ~WorkerPool() override { stop(); }

  void submit_job(std::unique_ptr<Job> job) override;
  /// Waits for the running jobs, and discards the others.
  void stop();

 private:
  void add_thread();
  void run_jobs();

  std::size_t max_thread_count_;
  TaskQueue& completions_;
  std::vector<std::jthread> threads_;
  std::condition_variable has_work_;
  std::mutex mutex_;  // Guards the members below.
  std::deque<std::unique_ptr<Job>> jobs_;
  std::size_t idle_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace crossflow
