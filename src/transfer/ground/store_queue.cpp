#include "transfer/ground/store_queue.hpp"

namespace crossflow {
namespace {

using enum SegmentClass;

constexpr SegmentClass kSegmentClasses[] = {SingleSegment, SmallFile, LargeFile};
constexpr Duration kDelayLifetime = 10s;

}  // namespace

StoreQueue::StoreQueue(const StoreJobLimits& limits, std::optional<Duration> target_latency, std::uint64_t seed)
    : queues_{SegmentQueue(limits.whole_files), SegmentQueue({limits.segment_job_count}),
              SegmentQueue({limits.segment_job_count})},
      window_(limits.segment_job_count, target_latency.value_or(1s), seed),
      has_window_(target_latency.has_value()) {}

SegmentQueue& StoreQueue::get_queue(SegmentClass segment_class) {
  return queues_[static_cast<std::size_t>(segment_class)];
}

const SegmentQueue& StoreQueue::get_queue(SegmentClass segment_class) const {
  return queues_[static_cast<std::size_t>(segment_class)];
}

void StoreQueue::add_task(SegmentTask task, OptionalTime retry_time) {
  SegmentQueue& queue = get_queue(task.segment_class);
  queue.add_task(std::move(task), retry_time);
}

std::vector<SegmentTask> StoreQueue::extract_tasks(const SegmentQueue::TaskFilter& is_selected) {
  std::vector<SegmentTask> tasks;
  for (SegmentQueue& queue : queues_) std::ranges::move(queue.extract_tasks(is_selected), std::back_inserter(tasks));
  return tasks;
}

OptionalTime StoreQueue::get_start_time(bool may_overlap) const {
  OptionalTime start_time;
  for (const SegmentClass segment_class : kSegmentClasses)
    start_time = get_earliest(start_time, get_start_time(segment_class, may_overlap));
  return start_time;
}

OptionalTime StoreQueue::get_start_time(SegmentClass segment_class, bool may_overlap) const {
  const SegmentQueue& queue = get_queue(segment_class);
  if (!may_overlap && queue.has_running_job()) return std::nullopt;
  const OptionalTime queue_time = queue.get_start_time();
  const OptionalTime window_time =
      segment_class == LargeFile && has_window_ ? window_.get_start_time() : TimePoint::min();
  return queue_time && window_time ? std::max(queue_time, window_time) : std::nullopt;
}

StoreQueue::Job StoreQueue::start_job(bool may_overlap, TimePoint now) {
  const SegmentClass* const due_class = std::ranges::find_if(kSegmentClasses, [&](SegmentClass segment_class) {
    return get_start_time(segment_class, may_overlap).value_or(TimePoint::max()) <= now;
  });
  CROSSFLOW_CHECK(due_class != std::end(kSegmentClasses));
  if (*due_class == LargeFile) window_.start_write(now);
  return {get_queue(*due_class).start_job(now), *due_class, now};
}

void StoreQueue::finish_job(const Job& job, JobOutcome outcome, TimePoint now) {
  SegmentQueue& queue = get_queue(job.segment_class);
  queue.finish_job(job);
  if (job.segment_class == LargeFile) window_.finish_write(job.start_time, outcome.latency, now);
  if (!outcome.has_store_failed.has_value()) return;
  queue.set_failing(*outcome.has_store_failed);
  last_finish_time_ = now;
  last_delay_ = now - job.oldest_decode_time.value_or(now);
}

std::uint64_t StoreQueue::get_waiting_bytes(const std::string& tenant, bool is_large) const {
  if (is_large) return get_queue(LargeFile).get_waiting_bytes(tenant);
  return get_queue(SingleSegment).get_waiting_bytes(tenant) + get_queue(SmallFile).get_waiting_bytes(tenant);
}

Duration StoreQueue::get_delay(TimePoint now) const {
  TimePoint oldest_time = now;
  for (const SegmentQueue& queue : queues_)
    oldest_time = std::min(oldest_time, queue.get_oldest_decode_time().value_or(now));
  return now - oldest_time;
}

std::optional<Duration> StoreQueue::find_recent_delay(TimePoint now) const {
  if (now < last_finish_time_ + kDelayLifetime) return std::max(last_delay_, get_delay(now));
  return is_idle() ? std::nullopt : std::optional(get_delay(now));
}

}  // namespace crossflow
