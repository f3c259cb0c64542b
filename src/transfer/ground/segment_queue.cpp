#include "transfer/ground/segment_queue.hpp"

namespace crossflow {
namespace {

/// A write costs a store about as much as this many more bytes.
constexpr double kWriteOverheadBytes = 256 << 10;
constexpr Duration kFailingJobInterval = 250ms;

}  // namespace

void SegmentQueue::add_task(SegmentTask task, OptionalTime retry_time) {
  TenantQueue& queue = tenants_[task.tenant];
  queue.waiting_bytes += task.backlog_bytes;
  if (task.backlog_bytes > 0) decode_times_.insert(task.decode_time);
  if (!retry_time) return add_ready_task(std::move(task));
  ++queue.retry_count;
  retries_.emplace(*retry_time, std::move(task));
}

void SegmentQueue::add_ready_task(SegmentTask task) {
  TenantQueue& queue = tenants_.at(task.tenant);
  if (queue.ready_tasks.empty()) {
    queue.virtual_time = std::max(queue.virtual_time, virtual_time_);
    schedule_.emplace(queue.virtual_time, task.tenant);
  }
  queue.ready_tasks.emplace(task.deadline, std::move(task));
}

void SegmentQueue::mark_urgent(const StreamAssembly& assembly, const std::string& tenant) {
  const auto queue = tenants_.find(tenant);
  if (queue == tenants_.end()) return;
  auto& tasks = queue->second.ready_tasks;
  const auto position =
      std::ranges::find(tasks, &assembly, [](const auto& entry) { return entry.second.assembly.lock().get(); });
  if (position == tasks.end()) return;
  auto node = tasks.extract(position);
  node.key() = node.mapped().deadline = TimePoint::min();
  tasks.insert(std::move(node));
}

void SegmentQueue::uncount_task(const SegmentTask& task) {
  tenants_.at(task.tenant).waiting_bytes -= task.backlog_bytes;
  if (task.backlog_bytes > 0) decode_times_.erase(decode_times_.find(task.decode_time));
}

std::vector<SegmentTask> SegmentQueue::extract_tasks(const TaskFilter& is_selected) {
  std::vector<SegmentTask> tasks;
  const auto extract_from = [&](std::multimap<TimePoint, SegmentTask>& source) {
    for (auto next = source.begin(); next != source.end();) {
      const auto position = next++;
      if (is_selected(position->second)) uncount_task(tasks.emplace_back(std::move(source.extract(position).mapped())));
    }
  };
  extract_from(retries_);
  for (const SegmentTask& task : tasks) --tenants_.at(task.tenant).retry_count;
  for (auto& [tenant, queue] : tenants_) extract_from(queue.ready_tasks);
  std::erase_if(schedule_, [&](const auto& entry) { return tenants_.at(entry.second).ready_tasks.empty(); });
  std::erase_if(tenants_, [](const auto& entry) { return entry.second.is_idle(); });
  return tasks;
}

OptionalTime SegmentQueue::get_start_time() const {
  const bool is_reserved = regular_job_count_ == limits_.job_count;
  if (is_reserved && reserved_job_count_ == limits_.reserved_job_count) return std::nullopt;
  const TimePoint earliest_time = is_failing_ ? last_start_time_ + kFailingJobInterval : TimePoint();
  if (find_next_tenant(is_reserved) != schedule_.end()) return earliest_time;
  return retries_.empty() ? OptionalTime() : std::max(earliest_time, retries_.begin()->first);
}

auto SegmentQueue::find_next_tenant(bool is_reserved) const -> Schedule::const_iterator {
  return std::ranges::find_if(
      schedule_, [&](const auto& entry) { return !is_reserved || tenants_.at(entry.second).job_count == 0; });
}

SegmentQueue::Job SegmentQueue::start_job(TimePoint now) {
  while (!retries_.empty() && retries_.begin()->first <= now) {
    SegmentTask task = std::move(retries_.extract(retries_.begin()).mapped());
    --tenants_.at(task.tenant).retry_count;
    add_ready_task(std::move(task));
  }
  Job job{.is_reserved = regular_job_count_ == limits_.job_count};
  const std::size_t batch_size = job.is_reserved ? limits_.reserved_batch_size : limits_.batch_size;
  // A reserved job is as much shorter in bytes as in files.
  const std::uint64_t batch_bytes = limits_.batch_bytes * batch_size / limits_.batch_size;
  while (job.tasks.size() < batch_size && job.byte_count < batch_bytes) {
    const auto next = find_next_tenant(job.is_reserved);
    if (next == schedule_.end()) break;
    const SegmentTask& task = job.tasks.emplace_back(take_task(next));
    job.tenants.insert(task.tenant);
    job.byte_count += task.backlog_bytes;
    if (task.backlog_bytes > 0) job.oldest_decode_time = get_earliest(job.oldest_decode_time, task.decode_time);
    if (!task.assembly.expired()) last_start_time_ = now;
  }
  for (const std::string& tenant : job.tenants) ++tenants_.at(tenant).job_count;
  if (job.oldest_decode_time) decode_times_.insert(*job.oldest_decode_time);
  ++(job.is_reserved ? reserved_job_count_ : regular_job_count_);
  return job;
}

SegmentTask SegmentQueue::take_task(Schedule::const_iterator position) {
  virtual_time_ = std::max(virtual_time_, schedule_.begin()->first);
  Schedule::node_type entry = schedule_.extract(position);
  TenantQueue& queue = tenants_.at(entry.mapped());
  SegmentTask task = std::move(queue.ready_tasks.extract(queue.ready_tasks.begin()).mapped());
  uncount_task(task);
  if (!task.assembly.expired())
    queue.virtual_time += (static_cast<double>(task.backlog_bytes) + kWriteOverheadBytes) / task.weight;
  entry.key() = queue.virtual_time;
  if (!queue.ready_tasks.empty()) schedule_.insert(std::move(entry));
  return task;
}

void SegmentQueue::finish_job(const Job& job) {
  std::size_t& job_count = job.is_reserved ? reserved_job_count_ : regular_job_count_;
  CROSSFLOW_CHECK(job_count > 0);
  --job_count;
  if (job.oldest_decode_time) decode_times_.erase(decode_times_.find(*job.oldest_decode_time));
  for (const std::string& tenant : job.tenants) {
    TenantQueue& queue = tenants_.at(tenant);
    --queue.job_count;
    if (queue.is_idle()) tenants_.erase(tenant);
  }
  if (tenants_.empty()) virtual_time_ = 0;
}

void SegmentQueue::set_failing(bool is_failing) { is_failing_ = is_failing; }

std::uint64_t SegmentQueue::get_waiting_bytes(const std::string& tenant) const {
  const auto position = tenants_.find(tenant);
  return position == tenants_.end() ? 0 : position->second.waiting_bytes;
}

OptionalTime SegmentQueue::get_oldest_decode_time() const {
  return decode_times_.empty() ? OptionalTime() : *decode_times_.begin();
}

}  // namespace crossflow
