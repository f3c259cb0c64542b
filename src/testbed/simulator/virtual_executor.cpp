#include "testbed/simulator/virtual_executor.hpp"

#include <cmath>

namespace crossflow {
namespace {

/// Drains the writes that are queued when a limit ends.
constexpr Rate kUnlimitedRate = 1'000'000'000_mbps;

}  // namespace

void SharedStoreSpeed::set_limit(const SpeedLimit& limit, TimePoint now) {
  advance_time(now);
  limit_ = limit;
  writes_.set_rate(limit.write_rate.value_or(kUnlimitedRate));
}

void SharedStoreSpeed::advance_time(TimePoint time) {
  writes_.advance_time(time, [](const std::shared_ptr<OptionalTime>& end_time, TimePoint end) { *end_time = end; });
}

void VirtualExecutor::submit_job(std::unique_ptr<Job> job) {
  jobs_.emplace(now_ + 1ns + draw_delay(), PendingJob{std::move(job)});
}

void VirtualExecutor::set_limit(const SpeedLimit& limit, TimePoint now) {
  advance_writes(now);
  limit_ = limit;
  writes_.set_rate(std::min(limit.write_rate.value_or(kUnlimitedRate), speed_ ? speed_->rate : kUnlimitedRate));
}

bool VirtualExecutor::advance_job(TimePoint now) {
  now_ = now;
  if (!has_due_job()) advance_writes(now);
  if (!has_due_job()) advance_store_writes();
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
  OptionalTime time = get_earliest(jobs_.empty() ? OptionalTime() : jobs_.begin()->first, writes_.get_next_end());
  // Writes that other nodes add later only delay those of this node.
  for (const WritingJob& writing : store_writes_) {
    const OptionalTime end = get_earliest(*writing.store_end_time, writing.charges.store->writes_.get_next_end());
    time = get_earliest(time, OptionalTime(end.value() + clock_offset_));
  }
  return time;
}

void VirtualExecutor::charge_sync(SharedStoreSpeed* store) {
  charges_.completion_delay += limit_.sync_latency;
  if (speed_) charges_.completion_delay += speed_->sync_latency;
  if (store == nullptr) return;
  charges_.completion_delay += store->limit_.sync_latency;
  charges_.store = store;
}

void VirtualExecutor::run_job(std::unique_ptr<Job> job, TimePoint due_time) {
  charges_ = {};
  job->run();
  charges_.completion_delay += draw_delay();
  WritingJob writing{std::move(job), charges_};
  if (!speed_ && !limit_.write_rate) return start_store_write(std::move(writing), now_);
  // The write starts when the job was due, so a job that is shorter than a step takes no further step.
  advance_writes(due_time);
  writes_.add_write(charges_.byte_count, std::move(writing));
}

void VirtualExecutor::advance_writes(TimePoint time) {
  writes_.advance_time(time, [this](WritingJob writing, TimePoint end) { start_store_write(std::move(writing), end); });
}

void VirtualExecutor::start_store_write(WritingJob writing, TimePoint time) {
  SharedStoreSpeed* const store = writing.charges.store;
  if (store == nullptr || !store->limit_.write_rate || writing.charges.byte_count == 0)
    return schedule_completion(writing, time);
  writing.store_end_time = std::make_shared<OptionalTime>();
  store->advance_time(time - clock_offset_);
  store->writes_.add_write(writing.charges.byte_count, writing.store_end_time);
  store_writes_.push_back(std::move(writing));
}

void VirtualExecutor::advance_store_writes() {
  for (WritingJob& writing : store_writes_) {
    writing.charges.store->advance_time(now_ - clock_offset_);
    if (const OptionalTime end = *writing.store_end_time) schedule_completion(writing, *end + clock_offset_);
  }
  store_writes_.remove_if([](const WritingJob& writing) { return !writing.job; });
}

void VirtualExecutor::schedule_completion(WritingJob& writing, TimePoint end_time) {
  jobs_.emplace(end_time + writing.charges.completion_delay, PendingJob{std::move(writing.job), /*has_run=*/true});
}

Duration VirtualExecutor::draw_delay() {
  // Like disk latency, most delays are far below the maximum.
  return from_seconds(to_seconds(max_delay_) * std::pow(random_.draw_fraction(), 4));
}

}  // namespace crossflow
