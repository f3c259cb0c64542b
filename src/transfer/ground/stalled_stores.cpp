// The part of StoreScheduler that moves files away from a content store whose writes stall.
#include "transfer/ground/store_scheduler.hpp"

namespace crossflow {
namespace {

/// With the opening of a session, and the wait for a transaction of another thread.
constexpr int kTransactionsPerBatch = 8;
constexpr Duration kReportInterval = 900ms;

const FileKey* find_file(const SegmentTask& task) {
  const auto assembly = task.assembly.lock();
  return assembly ? &assembly->get_header()->key.file : nullptr;
}

}  // namespace

void StoreScheduler::hedge_stalled_batches(TimePoint now) {
  // A hedge can go to a store that is not yet known to be blocked too, so a task gets one attempt for each store.
  const auto may_hedge = [&](const SegmentTask& task) { return task.hedge_count < store_.get_content_store_count(); };
  const Duration catalog_duration = kTransactionsPerBatch * store_.get_catalog_latency();
  std::vector<RunningJob> stalled_jobs;
  for (const auto& [id, running] : running_jobs_) {
    const SegmentJob& job = *running.job;
    // report_stalled_stores() handles a file of several segments, unless its first call has not shown its store.
    const bool is_single = job.segment_class == SegmentClass::SingleSegment;
    // If the catalog is the cause, a hedge adds load, and its claim revokes that of a call that would finish sooner.
    if (now - job.start_time < catalog_duration || (!is_single && find_content_store_index(job.get_first_file())))
      continue;
    const StallDetector& detector = is_single && job.tasks.front().hedge_count == 0 ? small_file_stalls_ : stalls_;
    if (detector.is_stalled(std::nullopt, now - job.start_time) && std::ranges::any_of(job.tasks, may_hedge))
      stalled_jobs.push_back(running);
  }
  // The first call continues. The catalog decides between the two as it does between two nodes.
  for (const auto& [job, queue] : stalled_jobs) {
    end_segment_job(*queue, *job, {}, now);
    for (SegmentTask task : job->tasks) {
      ++task.hedge_count;
      queue->add_task(std::move(task));
    }
  }
}

void StoreScheduler::report_stalled_stores(TimePoint now, WallTime wall_time) {
  std::map<std::size_t, std::set<FileKey>> stalled_files;  // By content store index.
  for (const auto& [id, running] : running_jobs_) {
    const FileKey& file = running.job->get_first_file();
    const std::optional<std::size_t> index = find_content_store_index(file);
    // The write window keeps the writes to a slow store short, so its segments wait in the queue instead.
    const Duration delay = now - running.job->oldest_decode_time.value_or(running.job->start_time);
    if (index && now >= next_report_times_[*index] && stalls_.is_stalled(*index, delay))
      stalled_files[*index].insert(file);
  }
  for (auto& [index, files] : stalled_files) {
    find_or_add_queue(*files.begin()).extract_tasks([&stalled = files](const SegmentTask& task) {
      if (const FileKey* file = find_file(task)) stalled.insert(*file);
      return false;
    });
    next_report_times_[index] = TimePoint::max();
    executor_.submit_work([this, store_index = index, keys = files,
                           wall_time] { return store_.report_stalled_store(store_index, keys, wall_time); },
                          [this, store_index = index](const Result<StallVerdict>& verdict, TimePoint finish_time) {
                            next_report_times_[store_index] = finish_time + kReportInterval;
                            if (!verdict || verdict->moved_files.empty()) return;
                            if (verdict->is_slow) slow_stores_.record_move(store_index, finish_time);
                            requeue_moved_files(verdict->moved_files, finish_time);
                          });
  }
}

void StoreScheduler::requeue_moved_files(const std::set<FileKey>& files, TimePoint now) {
  for (const FileKey& file : files) last_content_store_indices_.erase(file);
  std::vector<SegmentTask> tasks;
  // A copy, because end_segment_job() removes the entry. The call continues, and can only repeat an idempotent write.
  for (const auto& [id, running] : std::map(running_jobs_)) {
    if (running.job->segment_class == SegmentClass::SingleSegment || !files.contains(running.job->get_first_file()))
      continue;
    end_segment_job(*running.queue, *running.job, {}, now);
    tasks.push_back(running.job->tasks.front());
  }
  const auto is_moved = [&](const SegmentTask& task) { return find_file(task) && files.contains(*find_file(task)); };
  for (auto& [index, queue] : segments_) std::ranges::move(queue.extract_tasks(is_moved), std::back_inserter(tasks));
  for (SegmentTask& task : tasks) {
    if (const FileKey* file = find_file(task)) {
      find_or_add_queue(*file).add_task(std::move(task));
    } else {
      release_backlog_bytes(task);
    }
  }
}

}  // namespace crossflow
