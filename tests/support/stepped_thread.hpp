// A simulated process that runs only while the test's thread waits in run_operations().
#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

namespace crossflow {

/// The destructor of a derived class must call kill_process().
class SteppedThread {
 public:
  /// Returns false if the task has ended.
  bool run_operations(std::uint64_t count, bool should_fail = false) {
    std::unique_lock lock(mutex_);
    allowed_count_ = count;
    should_fail_ = should_fail;
    is_running_ = true;
    condition_.notify_all();
    condition_.wait(lock, [&] { return !is_running_ || has_ended_; });
    return !has_ended_;
  }
  void finish_task() { run_operations(UINT64_MAX); }
  void kill_process() { run_operations(UINT64_MAX, /*should_fail=*/true); }

 protected:
  /// `task` calls wait_for_turn() before each of its operations.
  void start_thread(std::function<void()> task) {
    thread_ = std::jthread([this, task = std::move(task)] {
      wait_for_turn();
      task();
      const std::lock_guard lock(mutex_);
      has_ended_ = true;
      condition_.notify_all();
    });
  }

  /// Returns whether the operation may proceed; otherwise it must fail.
  bool wait_for_turn() {
    std::unique_lock lock(mutex_);
    for (; allowed_count_ == 0; condition_.wait(lock)) {
      is_running_ = false;
      condition_.notify_all();
    }
    --allowed_count_;
    return !should_fail_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::uint64_t allowed_count_ = 0;
  bool should_fail_ = false;
  bool is_running_ = false;
  bool has_ended_ = false;
  std::jthread thread_;
};

}  // namespace crossflow
