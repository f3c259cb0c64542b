// Passes work from any thread to the one thread that owns the queue.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <mutex>
#include <span>
#include <vector>

#include "base/core/posix.hpp"
#include "base/core/time.hpp"

namespace crossflow {

/// Each producer bounds its own tasks: one for each running job and each API request.
class TaskQueue {
 public:
  using Task = std::function<void(TimePoint now)>;

  TaskQueue();

  /// Tasks run in the order of their posting. A closed queue discards them.
  void post_task(Task task);

  /// Runs `start(finish, now)` on the owner's thread, and blocks until that thread calls `finish(result)`.
  /// Returns Unavailable if the queue is closed first.
  template <typename Value, typename Start>
  Result<Value> await_callback(Start start) {
    auto promise = std::make_shared<std::promise<Result<Value>>>();
    std::future<Result<Value>> future = promise->get_future();
    post_task([start = std::move(start), promise](TimePoint now) {
      start([promise](Result<Value> result) { promise->set_value(std::move(result)); }, now);
    });
    while (future.wait_for(100ms) != std::future_status::ready) {
      if (is_closed_) return make_error(ErrorCode::Unavailable, "the node is shutting down");
    }
    return future.get();
  }

  /// As await_callback(), for a `function(now)` that returns its result.
  template <typename Value, typename Function>
  Result<Value> await_result(Function function) {
    return await_callback<Value>([&function](auto finish, TimePoint now) { finish(function(now)); });
  }

  [[nodiscard]] bool is_closed() const { return is_closed_; }

  // Only the owner calls the rest.

  /// Returns true if any task ran.
  bool run_tasks(TimePoint now);
  /// Sleeps until `wake_time`, a posted task, or input on one of `descriptors`.
  void wait_for_input(std::span<const int> descriptors, OptionalTime wake_time);
  void close();

 private:
  FileDescriptor event_descriptor_;
  std::atomic<bool> is_closed_ = false;
  std::vector<Task> running_tasks_;
  std::mutex mutex_;  // Guards the members below.
  std::vector<Task> tasks_;
  bool is_waiting_ = false;
};

}  // namespace crossflow
