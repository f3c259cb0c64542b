#include "testbed/simulator/virtual_executor.hpp"

#include <cmath>

namespace crossflow {

void VirtualExecutor::submit_job(std::unique_ptr<Job> job) {
  jobs_.emplace(now_ + 1ns + draw_delay(), PendingJob{std::move(job)});
}

bool VirtualExecutor::advance_job(TimePoint now) {
  now_ = now;
  if (!has_due_job()) advance_writes(now);
  if (!has_due_job()) return false;
  const auto entry = jobs_.extract(jobs_.begin());
  if (entry.mapped().has_run) {
    entry.mapped().job->complete(now);
  } else {
    run_job(std::move(entry.mapped().job), entry.key());
  }
  return true;
}

OptionalTime VirtualExecutor::get_wake_time() const {
  return get_earliest(jobs_.empty() ? OptionalTime() : jobs_.begin()->first, get_next_write_end());
}

void VirtualExecutor::run_job(std::unique_ptr<Job> job, TimePoint due_time) {
  charged_bytes_ = 0;
  charged_sync_count_ = 0;
  job->run();
  const Duration delay = draw_delay();
  if (!speed_) {
    jobs_.emplace(now_ + delay, PendingJob{std::move(job), /*has_run=*/true});
    return;
  }
  // The write starts when the job was due, so a job that is shorter than a step takes no further step.
  advance_writes(due_time);
  writes_.emplace(bytes_per_job_ + charged_bytes_,
                  WritingJob{std::move(job), delay + charged_sync_count_ * speed_->sync_latency});
}

void VirtualExecutor::advance_writes(TimePoint time) {
  if (!speed_ || time < write_time_) return;
  for (OptionalTime end = get_next_write_end(); end && *end <= time; end = get_next_write_end()) {
    const auto entry = writes_.extract(writes_.begin());
    write_time_ = *end;
    bytes_per_job_ = entry.key();
    jobs_.emplace(*end + entry.mapped().completion_delay, PendingJob{std::move(entry.mapped().job), /*has_run=*/true});
  }
  if (!writes_.empty())
    bytes_per_job_ += speed_->rate.to_bytes_per_second() * to_seconds(time - write_time_) / writes_.size();
  write_time_ = time;
}

OptionalTime VirtualExecutor::get_next_write_end() const {
  if (!speed_ || writes_.empty()) return std::nullopt;
  const double remaining_bytes = std::max(0.0, writes_.begin()->first - bytes_per_job_);
  return write_time_ + from_seconds(remaining_bytes * writes_.size() / speed_->rate.to_bytes_per_second());
}

Duration VirtualExecutor::draw_delay() {
  // Like disk latency, most delays are far below the maximum.
  return from_seconds(to_seconds(max_delay_) * std::pow(random_.draw_fraction(), 4));
}

}  // namespace crossflow
