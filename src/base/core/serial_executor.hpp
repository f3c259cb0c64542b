#pragma once

#include <deque>

#include "base/core/executor.hpp"

namespace crossflow {

/// Runs and completes jobs one at a time, in order, on another executor. The caller bounds the number of queued jobs.
class SerialExecutor final : public Executor {
 public:
  explicit SerialExecutor(Executor& executor) : executor_(executor) {}

  void submit_job(std::unique_ptr<Job> job) override {
    jobs_.push_back(std::move(job));
    if (jobs_.size() == 1) start_first_job();
  }

 private:
  void start_first_job() {
    executor_.submit_work(
        [job = jobs_.front().get()] {
          job->run();
          return job;
        },
        [this](Job* job, TimePoint now) {
          job->complete(now);
          jobs_.pop_front();
          if (!jobs_.empty()) start_first_job();
        });
  }

  Executor& executor_;
  std::deque<std::unique_ptr<Job>> jobs_;
};

}  // namespace crossflow
