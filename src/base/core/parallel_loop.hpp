// A parallel loop for short, frequent rounds on a machine that may be busy.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace crossflow {

/// Unlike an OpenMP team, idle threads never spin, and a round does not wait for a thread that the operating system has
/// not scheduled yet: the caller runs the tasks that no other thread has claimed.
class ParallelLoop {
 public:
  /// `worker_index` is below the thread count, and no two concurrent calls have the same one.
  using Task = std::function<void(std::size_t task_index, std::size_t worker_index)>;

  /// `thread_count` includes the calling thread.
  explicit ParallelLoop(std::size_t thread_count);
  ~ParallelLoop();

  /// Starts `task` for each index below `task_count`, in ascending order, and returns when all calls have returned.
  void run_tasks(std::size_t task_count, const Task& task);

 private:
  void run_worker(std::size_t worker_index);
  void claim_tasks(const Task& task, std::size_t worker_index);

  std::mutex mutex_;
  std::condition_variable round_started_;
  std::condition_variable workers_finished_;
  const Task* task_ = nullptr;
  std::size_t task_count_ = 0;
  std::atomic<std::size_t> next_task_index_ = 0;
  std::size_t busy_worker_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace crossflow
