#include "testbed/simulator/virtual_executor.hpp"

#include <cmath>

namespace crossflow {

void VirtualExecutor::submit_job(std::unique_ptr<Job> job) {
  jobs_.emplace(now_ + 1ns + draw_delay(), PendingJob{std::move(job)});
}

bool VirtualExecutor::advance_job(TimePoint now) {
  now_ = now;
  if (jobs_.empty() || jobs_.begin()->first > now) return false;
  auto entry = jobs_.extract(jobs_.begin());
  if (std::exchange(entry.mapped().has_run, true)) {
    entry.mapped().job->complete(now);
  } else {
    entry.mapped().job->run();
    entry.key() = now + draw_delay();
    jobs_.insert(std::move(entry));
  }
  return true;
}

OptionalTime VirtualExecutor::get_wake_time() const { return jobs_.empty() ? OptionalTime() : jobs_.begin()->first; }

Duration VirtualExecutor::draw_delay() {
  // Like disk latency, most delays are far below the maximum.
  return from_seconds(to_seconds(max_delay_) * std::pow(random_.draw_fraction(), 4));
}

}  // namespace crossflow
