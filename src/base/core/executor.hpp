// How protocol code requests blocking work (disk, object store, bulk hashing) without performing it.
#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/core/time.hpp"

namespace crossflow {

class Job {
 public:
  virtual ~Job() = default;
  /// Runs on a worker thread. It may block, and may touch only its own data and thread-safe objects.
  virtual void run() = 0;
  /// Runs on the node's thread after run(). The driver polls the node afterwards.
  virtual void complete(TimePoint now) = 0;
};

/// Jobs run concurrently and complete in any order, never inside submit_job(). Before a driver destroys a node, it
/// waits for the running jobs and discards all others without completing them.
class Executor {
 public:
  virtual ~Executor() = default;
  virtual void submit_job(std::unique_ptr<Job> job) = 0;

  /// Runs `work()` on a worker, then `completion(result, now)` on the node's thread.
  template <typename Work, typename Completion>
  void submit_work(Work work, Completion completion) {
    submit_job(std::make_unique<FunctionJob<Work, Completion>>(std::move(work), std::move(completion)));
  }

 private:
  template <typename Work, typename Completion>
  class FunctionJob final : public Job {
   public:
    FunctionJob(Work work, Completion completion) : work_(std::move(work)), completion_(std::move(completion)) {}
    void run() override { result_.emplace(work_()); }
    void complete(TimePoint now) override { completion_(std::move(*result_), now); }

   private:
    Work work_;
    Completion completion_;
    std::optional<std::invoke_result_t<Work&>> result_;
  };
};

}  // namespace crossflow
