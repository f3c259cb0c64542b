// Gives the store calls of API requests a deadline.
#pragma once

#include "base/core/executor.hpp"
#include "daemon/runtime/task_queue.hpp"

namespace crossflow {

/// For any thread but the node's. The referenced objects must outlive it.
class StoreCaller {
 public:
  StoreCaller(TaskQueue& tasks, Executor& executor) : tasks_(tasks), executor_(executor) {}

  /// Runs `call` on a worker. After Unavailable it can still be running, so it must own its arguments.
  template <typename Call>
  std::invoke_result_t<Call> run_call(Call call) {
    if (token_.use_count() > kMaxOverdueCallCount)
      return make_error(ErrorCode::Unavailable, "the catalog has not answered {} earlier calls", kMaxOverdueCallCount);
    struct SharedCall {
      std::packaged_task<std::invoke_result_t<Call>()> task;
      std::shared_ptr<int> token;
    };
    const auto job = std::make_shared<SharedCall>(SharedCall{decltype(SharedCall::task)(std::move(call))});
    auto future = job->task.get_future();
    tasks_.post_task([this, job](TimePoint /*now*/) {
      executor_.submit_work(
          [job] {
            job->task();
            return true;
          },
          [](bool, TimePoint) {});
    });
    if (future.wait_for(kTimeout) == std::future_status::ready) return future.get();
    job->token = token_;
    return make_error(ErrorCode::Unavailable, "the catalog has not answered for {} s", kTimeout / 1s);
  }

 private:
  static constexpr Duration kTimeout = 5s;
  /// Limits the workers that a store can occupy by hanging.
  static constexpr int kMaxOverdueCallCount = 4;

  TaskQueue& tasks_;
  Executor& executor_;
  const std::shared_ptr<int> token_ = std::make_shared<int>();  // Each overdue call has a copy until it ends.
};

}  // namespace crossflow
