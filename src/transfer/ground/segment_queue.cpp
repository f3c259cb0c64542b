#include "transfer/ground/segment_queue.hpp"

namespace crossflow {

void SegmentQueue::add_task(SegmentTask task, TimePoint start_time) {
  const auto [position, is_new] = tenants_.try_emplace(task.tenant);
  if (is_new) position->second.round_robin_index = next_round_robin_index_++;
  position->second.tasks.emplace(start_time, std::move(task));
}

OptionalTime SegmentQueue::get_start_time() const {
  OptionalTime start_time;
  for (const auto& [tenant, queue] : tenants_) start_time = get_earliest(start_time, get_start_time(queue));
  return start_time;
}

OptionalTime SegmentQueue::get_start_time(const TenantQueue& queue) const {
  const bool can_start = regular_job_count_ < limits_.job_count ||
                         (queue.job_count == 0 && reserved_job_count_ < limits_.reserved_job_count);
  return can_start && !queue.tasks.empty() ? queue.tasks.begin()->first : OptionalTime();
}

SegmentQueue::Job SegmentQueue::start_job(TimePoint now) {
  Job job{.is_reserved = regular_job_count_ == limits_.job_count};
  // A reserved job serves the shortest queue, and a regular job the tenant with the fewest jobs.
  const auto get_rank = [&](const TenantQueue& queue) {
    return std::pair(job.is_reserved ? queue.tasks.size() : queue.job_count, queue.round_robin_index);
  };
  TenantQueue* selected = nullptr;
  for (auto& [tenant, queue] : tenants_) {
    if (get_start_time(queue).value_or(TimePoint::max()) > now) continue;
    if (selected == nullptr || get_rank(queue) < get_rank(*selected)) selected = &queue;
  }
  CROSSFLOW_CHECK(selected != nullptr);

  const std::size_t batch_size = job.is_reserved ? limits_.reserved_batch_size : limits_.batch_size;
  auto& tasks = selected->tasks;
  job.tenant = tasks.begin()->second.tenant;
  // A reserved job is as much shorter in bytes as in files.
  const std::uint64_t batch_bytes = limits_.batch_bytes * batch_size / limits_.batch_size;
  for (std::uint64_t byte_count = 0;
       job.tasks.size() < batch_size && byte_count < batch_bytes && !tasks.empty() && tasks.begin()->first <= now;) {
    job.tasks.push_back(std::move(tasks.extract(tasks.begin()).mapped()));
    byte_count += job.tasks.back().backlog_bytes;
  }
  selected->round_robin_index = next_round_robin_index_++;
  ++selected->job_count;
  ++(job.is_reserved ? reserved_job_count_ : regular_job_count_);
  return job;
}

void SegmentQueue::finish_job(const Job& job) {
  const auto position = tenants_.find(job.tenant);
  std::size_t& job_count = job.is_reserved ? reserved_job_count_ : regular_job_count_;
  CROSSFLOW_CHECK(position != tenants_.end() && position->second.job_count > 0 && job_count > 0);
  --job_count;
  if (--position->second.job_count == 0 && position->second.tasks.empty()) tenants_.erase(position);
}

}  // namespace crossflow
