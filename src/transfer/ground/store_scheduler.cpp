#include "transfer/ground/store_scheduler.hpp"

#include <bit>
#include <utility>

namespace crossflow {
namespace {

constexpr std::uint64_t kMinSpaceProbeBytes = 512 << 10;
/// More than one, so that a transient error or the end of an outage causes no retransmission.
constexpr int kMaxFileErrorCount = 3;
/// Throttling, such as S3's SlowDown on one prefix, counts as a refusal only after this long. Until then its segments
/// stay in memory, and withhold credit only beyond kMaxThrottledBytes.
constexpr Duration kMaxThrottlingDuration = 45s;
constexpr std::uint64_t kMaxThrottledBytes = 256 << 20;
constexpr std::size_t kMaxRetainedSegments = 32;
constexpr Duration kRetainedRetryDelay = 10s;
/// Exceeds the interval at which a source sends a refused segment again, which replaces the retained one.
constexpr Duration kRetentionDuration = 30min;
/// The source of such a segment sends nothing again meanwhile.
constexpr Duration kSpaceWaitDuration = 24h;
constexpr double kMeanCollectionIntervalSeconds = 300;
/// After an error, a collection this much later finds out whether the store works again, even if there is no traffic.
constexpr Duration kRecoveryCheckDelay = 10s;
/// The memory of the running jobs of all stores. Beyond it, each queue has one job at a time.
constexpr std::uint64_t kMaxRunningBytes = 1 << 30;
/// A store whose oldest segment has waited less keeps up.
constexpr Duration kMinQueueDelay = 1s;
constexpr std::size_t kMaxRememberedFileCount = 10'000;
/// Small files share a saturated store's latency unless they can choose another. A lower target costs throughput where
/// latency varies (journal/slow-stores.md).
constexpr Duration kSharedStoreTarget = 600ms;
constexpr Duration kAvoidableStoreTarget = 1s;
constexpr Duration kSlowStoreCheckInterval = 250ms;

/// A tenant's shorter files go first, as at their source, but no segment is overtaken for more than a minute.
TimePoint compute_deadline(std::uint64_t file_size, TimePoint now) {
  constexpr Rate kFileRate = Rate::from_bytes_per_second(50'000'000);
  return now + std::min<Duration>(file_size / kFileRate, 1min);
}

Error make_closure_error() { return {ErrorCode::Unavailable, "a store was closed before the receipt was signed"}; }

bool is_store_failure(const SegmentResult& result) {
  return !result && result.error().step == SegmentFailure::Step::Store;
}

/// A conflict is an answer of the store: one file's publication is pending or unresolved, or the store is closed, which
/// StoreMonitor::set_closed() reports.
bool is_health_evidence(const Error& error) { return error.code != ErrorCode::Conflict; }

}  // namespace

StoreScheduler::StoreScheduler(ReleaseProtocol protocol, CatalogStore& store, Executor& executor,
                               StoreListener& listener, ReceiverCounters& counters, std::uint64_t seed, TimePoint now)
    : protocol_(protocol),
      store_(store),
      executor_(executor),
      listener_(listener),
      counters_(counters),
      random_(seed),
      window_seed_(derive_seed(seed, 1)),
      monitor_(store, executor, counters),
      slow_stores_(store.get_content_store_count()),
      collection_time_(now) {}

void StoreScheduler::add_segment(const std::shared_ptr<const StreamAssembly>& assembly, std::string scratch_path,
                                 std::uint64_t backlog_bytes, double tenant_weight, bool is_large, TimePoint now) {
  const StreamHeader& header = *assembly->get_header();
  const SegmentClass small_class =
      header.segmentation.get_segment_count() == 1 ? SegmentClass::SingleSegment : SegmentClass::SmallFile;
  StoreQueue& queue = find_or_add_queue(header.key.file);
  if (is_large)
    queue.record_large_segment(truncate_digest(header.get_staging_key().manifest_hash), header.segment_index);
  queue.add_task({.assembly = assembly,
                  .tenant = header.key.file.tenant,
                  .scratch_path = std::move(scratch_path),
                  .backlog_bytes = backlog_bytes,
                  .segment_class = is_large ? SegmentClass::LargeFile : small_class,
                  .weight = tenant_weight,
                  .decode_time = now,
                  .deadline = compute_deadline(header.segmentation.file_size, now)});
  task_backlog_bytes_ += backlog_bytes;
  slow_store_check_time_ = slow_store_check_time_.value_or(now + kSlowStoreCheckInterval);
}

void StoreScheduler::mark_urgent(const StreamAssembly& assembly) {
  const FileKey& file = assembly.get_header()->key.file;
  for (auto& [content_store_index, queue] : segments_) queue.mark_urgent(assembly, file.tenant);
}

std::optional<std::size_t> StoreScheduler::find_content_store_index(const FileKey& file) const {
  if (const std::optional<std::size_t> index = store_.find_content_store_index(file)) return index;
  const auto position = last_content_store_indices_.find(file);
  return position == last_content_store_indices_.end() ? std::nullopt : std::optional(position->second);
}

StoreQueue& StoreScheduler::find_or_add_queue(const FileKey& file) {
  const std::optional<std::size_t> index = find_content_store_index(file);
  if (index && has_store_choice()) {
    if (last_content_store_indices_.size() == kMaxRememberedFileCount) last_content_store_indices_.clear();
    last_content_store_indices_[file] = *index;
  }
  // Segments without a known store may go to any, so their latencies must not limit each other.
  const std::optional<Duration> target =
      index ? std::optional(has_store_choice() ? kAvoidableStoreTarget : kSharedStoreTarget) : std::nullopt;
  return segments_.try_emplace(index, limits_, target, window_seed_).first->second;
}

std::uint64_t StoreScheduler::get_delayed_bytes(const FileKey& file, bool is_large, TimePoint now) const {
  const auto position = segments_.find(find_content_store_index(file));
  if (position == segments_.end() || position->second.get_delay(now) < kMinQueueDelay) return 0;
  return position->second.get_waiting_bytes(file.tenant, is_large);
}

bool StoreScheduler::may_overlap_jobs() const { return running_bytes_ < kMaxRunningBytes; }

void StoreScheduler::add_query(StoreQuery query) { queries_.add_query(std::move(query)); }

void StoreScheduler::poll(TimePoint now, WallTime wall_time, bool has_large_backlog) {
  if (slow_store_check_time_.value_or(TimePoint::max()) <= now) {
    update_slow_stores(now);
    if (has_store_choice()) {
      hedge_stalled_batches(now);
      report_stalled_stores(now, wall_time);
    }
  }
  monitor_.poll_store(has_large_backlog && has_segments(), now);
  while (queries_.can_start_job()) start_query_job(queries_, now, wall_time);
  if (collection_time_.value_or(TimePoint::max()) <= now) start_collection_job(now, wall_time);
  for (auto& [content_store_index, queue] : segments_) {
    while (!is_isolated_ && queue.get_start_time(may_overlap_jobs()).value_or(TimePoint::max()) <= now)
      start_segment_job(queue, now, wall_time);
  }
  while (!is_isolated_ && commits_.can_start_job()) start_query_job(commits_, now, wall_time);
  monitor_.start_due_probe(now);
  check_conservation();
}

void StoreScheduler::update_slow_stores(TimePoint now) {
  std::map<std::size_t, SlowStoreDetector::StoreDelay> delays;
  if (!is_isolated_ && monitor_.get_health() == StoreHealth::Working) {
    for (const auto& [content_store_index, queue] : segments_) {
      const std::optional<Duration> recent_delay = queue.find_recent_delay(now);
      if (recent_delay && (content_store_index || store_.get_content_store_count() == 1)) {
        SlowStoreDetector::StoreDelay& delay = delays[content_store_index.value_or(0)];
        delay = {std::max(delay.current, queue.get_delay(now)), std::max(delay.recent, *recent_delay)};
      }
    }
  }
  slow_stores_.update_delays(delays, now, store_.list_slow_stores());
  counters_.slow_stores = slow_stores_.get_slow_store_count();
  slow_store_check_time_ = task_backlog_bytes_ > 0 || slow_stores_.has_recent_move() || counters_.slow_stores > 0
                               ? now + kSlowStoreCheckInterval
                               : OptionalTime();
}

void StoreScheduler::check_conservation() const {
  // Backlog bytes without a task would never be freed, and would withhold credit from the stations for good.
  CROSSFLOW_CHECK(counters_.store_backlog_bytes <= task_backlog_bytes_);
  CROSSFLOW_CHECK(throttled_bytes_ <= task_backlog_bytes_);
  CROSSFLOW_CHECK(task_backlog_bytes_ == 0 || has_segments());
}

OptionalTime StoreScheduler::get_wake_time() const {
  OptionalTime wake_time =
      get_earliest(monitor_.get_wake_time(), get_earliest(slow_store_check_time_, collection_time_));
  if (is_isolated_) return wake_time;
  for (const auto& [content_store_index, queue] : segments_)
    wake_time = get_earliest(wake_time, queue.get_start_time(may_overlap_jobs()));
  return wake_time;
}

OptionalTime StoreScheduler::find_store_choice_time(const FileKey& file, TimePoint now) const {
  if (!has_store_choice() || find_content_store_index(file)) return std::nullopt;
  for (const auto& [id, running] : running_jobs_) {
    if (running.job->segment_class == SegmentClass::LargeFile && running.job->get_first_file() == file)
      return now + std::clamp<Duration>(now - running.job->start_time, 2ms, 250ms);
  }
  return std::nullopt;
}

void StoreScheduler::start_segment_job(StoreQueue& queue, TimePoint now, WallTime wall_time) {
  auto job = std::make_shared<SegmentJob>(SegmentJob{queue.start_job(may_overlap_jobs(), now)});
  for (SegmentTask& task : std::exchange(job->tasks, {})) {
    auto assembly = task.assembly.lock();
    if (!assembly) {
      release_backlog_bytes(task);
    } else if (StoreQueue& current_queue = find_or_add_queue(assembly->get_header()->key.file);
               &current_queue != &queue) {
      current_queue.add_task(std::move(task), now + 1ms);
    } else if (const OptionalTime time = find_store_choice_time(assembly->get_header()->key.file, now)) {
      queue.add_task(std::move(task), time);
    } else {
      job->streams.push_back({std::move(assembly), task.scratch_path});
      job->tasks.push_back(std::move(task));
    }
  }
  if (job->tasks.empty()) return queue.finish_job(*job, {}, now);
  running_bytes_ += job->byte_count;
  job->id = next_job_id_++;
  running_jobs_[job->id] = {job, &queue};
  job->write_class = make_write_class(
      find_content_store_index(job->get_first_file()).value_or(store_.get_content_store_count()), job->byte_count);
  if (job->may_commit()) job->write_class = get_compound_class(job->write_class);
  job->may_create_staging = !staged_files_.contains(job->get_first_file());
  write_timer_.start_write(job->write_class, now);
  monitor_.submit_call(
      now,
      [this, running_job = *job, wall_time]() mutable {
        run_segment_job(running_job, wall_time);
        return std::move(running_job);
      },
      [this, &queue, closure_count = store_.get_closure_count()](SegmentJob finished_job, TimePoint finish_time) {
        for (SegmentResult& result : finished_job.results) {
          if (result && result->has_outcome && closure_count != store_.get_closure_count())
            result = tl::make_unexpected(SegmentFailure{SegmentFailure::Step::Publish, make_closure_error()});
        }
        finish_segment_job(queue, std::move(finished_job), finish_time);
      },
      [this, &queue, job](const Error& error, TimePoint timeout_time) {
        job->results.assign(job->tasks.size(), tl::make_unexpected(SegmentFailure{SegmentFailure::Step::Store, error}));
        for (SegmentTask& task : job->tasks) task.probe_bytes = 1;
        finish_segment_job(queue, std::move(*job), timeout_time);
      });
}

void StoreScheduler::run_segment_job(SegmentJob& job, WallTime wall_time) const {
  job.results = protocol_.store_segments(job.streams, wall_time);
  for (std::size_t index = 0; index < job.results.size(); ++index) {
    if (!is_store_failure(job.results[index])) continue;
    SegmentTask& task = job.tasks[index];
    if (task.retention_end_time) continue;
    const StreamAssembly& assembly = *job.streams[index].assembly;
    task.probe_bytes = 1;
    // A nearly full store accepts a small record, so the probe that decides on a deferral is larger than the segment.
    // Powers of two let the files of a batch share probes.
    if (task.file_error_count + 1 == kMaxFileErrorCount && job.results[index].error().error.code == ErrorCode::NoSpace)
      task.probe_bytes = std::bit_ceil(std::max(kMinSpaceProbeBytes, assembly.get_layout().content.length + 1));
    if (!job.probe_results.contains(task.probe_bytes))
      job.probe_results[task.probe_bytes] = store_.probe_write_access(task.probe_bytes);
  }
}

StoreQueue::JobOutcome StoreScheduler::get_outcome(const SegmentJob& job, TimePoint now) const {
  const bool has_failed_probe =
      !std::ranges::all_of(job.probe_results, [](const auto& entry) { return entry.second.has_value(); });
  StoreQueue::JobOutcome outcome{
      .has_store_failed = std::ranges::all_of(job.results, [&](const SegmentResult& result) {
        // With a choice of stores, a probe passes as long as any of them works.
        const bool is_bound_to_store = has_store_choice() && job.segment_class == SegmentClass::LargeFile;
        return is_store_failure(result) &&
               (has_failed_probe || (is_bound_to_store && result.error().error.code == ErrorCode::Unavailable));
      })};
  // A commit takes longer than a write, and the short last segment of a file takes less.
  const SegmentResult& result = job.results.front();
  const std::uint64_t byte_count = job.streams.front().assembly->get_layout().content.length;
  const std::uint64_t segment_bytes = job.streams.front().assembly->get_header()->segmentation.segment_bytes;
  if (result && !result->has_outcome && !result->needs_commit && 2 * byte_count > segment_bytes) {
    const double scale = std::min(1.0, static_cast<double>(kDefaultSegmentBytes) / static_cast<double>(byte_count));
    outcome.latency = from_seconds(scale * to_seconds(now - job.start_time));
  }
  return outcome;
}

bool StoreScheduler::end_segment_job(StoreQueue& queue, const SegmentJob& job, StoreQueue::JobOutcome outcome,
                                     TimePoint now) {
  if (running_jobs_.erase(job.id) == 0) return false;
  queue.finish_job(job, outcome, now);
  running_bytes_ -= job.byte_count;
  const bool has_only_staged = !job.results.empty() && job.results.front() && !job.results.front()->has_outcome &&
                               !job.results.front()->needs_commit;
  write_timer_.finish_write(job.write_class, job.start_time, now, has_only_staged && !job.may_create_staging);
  if (staged_files_.size() == kMaxRememberedFileCount) staged_files_.clear();
  if (has_only_staged) {
    staged_files_.insert(job.get_first_file());
  } else {
    staged_files_.erase(job.get_first_file());
  }
  return true;
}

void StoreScheduler::finish_segment_job(StoreQueue& queue, SegmentJob job, TimePoint now) {
  if (!end_segment_job(queue, job, get_outcome(job, now), now)) {
    // The job that has replaced this one only finds the record, so it would not count the release.
    for (std::size_t index = 0; index < job.results.size(); ++index) {
      const StreamHeader& header = *job.streams[index].assembly->get_header();
      if (job.results[index] && job.results[index]->released_file)
        listener_.on_query_finished({.source = header.source_id, .key = header.key, .upload_id = header.upload_id},
                                    *job.results[index], now);
    }
    return;
  }
  stalls_.record_write(find_content_store_index(job.get_first_file()), now - job.start_time);
  if (job.segment_class == SegmentClass::SingleSegment) small_file_stalls_.record_write({}, now - job.start_time);
  for (const auto& [byte_count, result] : job.probe_results)
    monitor_.record_probe(byte_count, result, job.start_time, now);
  for (std::size_t index = 0; index < job.results.size(); ++index) {
    const SegmentResult& result = job.results[index];
    const StreamAssembly& assembly = *job.streams[index].assembly;
    SegmentTask& task = job.tasks[index];
    if (result && result->has_outcome && !result->released_file) {
      record_call_success(now);  // It may only have read another node's ledger record.
    } else if (result) {
      monitor_.record_write_success(now);
      first_failure_times_.erase(task.tenant);
      if (const StreamHeader& header = *assembly.get_header(); result->needs_commit)
        commits_.add_query(
            {.source = header.source_id, .key = header.key, .needs_report = false, .upload_id = header.upload_id});
    } else if (is_store_failure(result)) {
      if (is_health_evidence(result.error().error)) monitor_.record_write_failure(result.error().error, now);
      record_error(result.error().error, now);
    } else if (result.error().step == SegmentFailure::Step::Publish) {
      record_call_failure(result.error().error, now);
    }
    if (task.retention_end_time) {
      finish_retained_segment(queue, std::move(task), assembly, result, now);
      continue;
    }
    if (is_store_failure(result) &&
        !record_write_failure(task, result.error().error, job.probe_results[task.probe_bytes].has_value(), now)) {
      const TimePoint retry_time = now + task.retry_backoff.take_delay();
      queue.add_task(std::move(task), retry_time);
      continue;
    }
    release_backlog_bytes(task);
    if (is_store_failure(result)) retain_segment(queue, std::move(task), job.streams[index], result.error().error, now);
    listener_.on_segment_finished(assembly, result, now);
  }
}

bool StoreScheduler::record_write_failure(SegmentTask& task, const Error& error, bool has_passed_probe, TimePoint now) {
  set_throttled(task, has_passed_probe && error.code == ErrorCode::Unavailable);
  if (!has_passed_probe) {
    task.file_error_count = 0;
    task.first_failure_time.reset();
    first_failure_times_.erase(task.tenant);
    return false;
  }
  task.file_error_count = std::min(task.file_error_count + 1, kMaxFileErrorCount);
  task.first_failure_time =
      get_earliest(task.first_failure_time, first_failure_times_.try_emplace(task.tenant, now).first->second);
  if (task.is_throttled && now < *task.first_failure_time + kMaxThrottlingDuration) return false;
  return task.file_error_count == kMaxFileErrorCount;
}

void StoreScheduler::set_throttled(SegmentTask& task, bool is_throttled) {
  if (std::exchange(task.is_throttled, is_throttled)) throttled_bytes_ -= task.backlog_bytes;
  if (is_throttled) throttled_bytes_ += task.backlog_bytes;
}

void StoreScheduler::release_backlog_bytes(SegmentTask& task) {
  set_throttled(task, /*is_throttled=*/false);
  task_backlog_bytes_ -= std::exchange(task.backlog_bytes, 0);
}

std::uint64_t StoreScheduler::get_exempt_backlog_bytes() const {
  return limits_.exempt_backlog_bytes + std::min(throttled_bytes_, kMaxThrottledBytes);
}

void StoreScheduler::retain_segment(StoreQueue& queue, SegmentTask task, const DecodedStream& stream,
                                    const Error& error, TimePoint now) {
  if (stream.assembly->get_spilled_bytes() > 0) return;  // The listener removes its scratch file.
  const StreamHeader& header = *stream.assembly->get_header();
  if (space_waiters_.contains(header.key.file)) return;
  if (error.code == ErrorCode::NoSpace && header.segmentation.get_segment_count() > 1 && !is_upload_key(header.key) &&
      space_waiters_.size() < kMaxRetainedSegments) {
    space_waiters_[header.key.file] = stream.assembly;
    task.retention_end_time = now + kSpaceWaitDuration;
    return queue.add_task(std::move(task), now + kRetainedRetryDelay);
  }
  const std::string& key = header.key.file.tenant;
  if (retained_segments_.size() == kMaxRetainedSegments && !retained_segments_.contains(key)) return;
  retained_segments_[key] = stream.assembly;
  task.retention_end_time = now + kRetentionDuration;
  queue.add_task(std::move(task), now + kRetainedRetryDelay);
}

void StoreScheduler::finish_retained_segment(StoreQueue& queue, SegmentTask task, const StreamAssembly& assembly,
                                             const SegmentResult& result, TimePoint now) {
  if (is_store_failure(result) && now < task.retention_end_time) {
    queue.add_task(std::move(task), now + kRetainedRetryDelay);
    return;
  }
  const auto holds_assembly = [&](const auto& entry) { return entry.second.get() == &assembly; };
  std::erase_if(retained_segments_, holds_assembly);
  std::erase_if(space_waiters_, holds_assembly);
  if (!is_store_failure(result)) listener_.on_store_recovered(now);
  if (result) listener_.on_segment_finished(assembly, result, now);
}

std::weak_ptr<const StreamAssembly> StoreScheduler::find_space_waiter(const FileKey& file) const {
  const auto position = space_waiters_.find(file);
  return position == space_waiters_.end() ? nullptr : position->second;
}

void StoreScheduler::start_query_job(QueryQueue& queue, TimePoint now, WallTime wall_time) {
  const auto batch = std::make_shared<std::vector<StoreQuery>>(queue.start_job());
  const bool may_commit = &queue == &commits_;
  const auto finish_job = [this, batch, may_commit, &queue, closure_count = store_.get_closure_count()](
                              std::vector<Result<FileProgress>> results, TimePoint finish_time) {
    if (closure_count != store_.get_closure_count())
      results.assign(results.size(), tl::make_unexpected(make_closure_error()));
    queue.finish_job();
    for (std::size_t index = 0; index < batch->size(); ++index)
      finish_query((*batch)[index], results[index], may_commit, finish_time);
  };
  monitor_.submit_call(
      now,
      [this, batch, may_commit, wall_time] {
        std::vector<Result<FileProgress>> results;
        // After Unavailable the store is not called, because every call would wait for the same timeout.
        Result<> store_state;
        for (const StoreQuery& query : *batch) {
          const Result<FileProgress>& result = results.emplace_back(store_state.and_then([&] {
            if (query.is_aborted) return store_.discard_upload(query.key).map([] { return FileProgress(); });
            return query.is_cancellation
                       ? protocol_.cancel_file(query.key, query.upload_id, query.cancellation, wall_time)
                       : protocol_.query_file(query.key, query.upload_id, may_commit, wall_time);
          }));
          if (!result && result.error().code == ErrorCode::Unavailable)
            store_state = tl::make_unexpected(result.error());
        }
        return results;
      },
      finish_job,
      [batch, finish_job](const Error& error, TimePoint timeout_time) {
        finish_job({batch->size(), Result<FileProgress>(tl::make_unexpected(error))}, timeout_time);
      });
}

void StoreScheduler::finish_query(const StoreQuery& query, const Result<FileProgress>& result, bool may_commit,
                                  TimePoint now) {
  if (result && result->needs_commit) {
    commits_.add_query(query);
    // Each query gets one report, however many steps follow. Only those steps show that the store is writable.
    return may_commit ? record_call_success(now) : listener_.on_query_finished(query, result, now);
  }
  if (result) {
    record_call_success(now);
  } else {
    if (is_health_evidence(result.error())) monitor_.request_probe(now);
    record_call_failure(result.error(), now);
  }
  listener_.on_query_finished(query, result, now);
}

void StoreScheduler::start_collection_job(TimePoint now, WallTime wall_time) {
  collection_time_.reset();
  monitor_.submit_call(
      now, [this, wall_time] { return store_.collect_staging(wall_time); },
      std::bind_front(&StoreScheduler::finish_collection_job, this),
      [this](const Error& error, TimePoint timeout_time) {
        finish_collection_job(tl::make_unexpected(error), timeout_time);
      });
}

void StoreScheduler::finish_collection_job(const Result<std::size_t>& collected_count, TimePoint now) {
  counters_.collected_attempts += collected_count.value_or(0);
  if (collected_count) {
    record_call_success(now);
  } else {
    // The cause may be one entry, so only a probe tells whether the store has failed.
    monitor_.request_probe(now);
    record_error(collected_count.error(), now);
  }
  const Duration interval = from_seconds(kMeanCollectionIntervalSeconds * (0.5 + random_.draw_fraction()));
  collection_time_ =
      now + (collected_count && monitor_.get_health() == StoreHealth::Working ? interval : kRecoveryCheckDelay);
}

void StoreScheduler::record_call_success(TimePoint now) {
  if (!has_segments()) {
    monitor_.apply_event(StoreEvent::WritesEnded, now);
    first_failure_times_.clear();
  }
  monitor_.apply_event(StoreEvent::CallSucceeded, now);
}

void StoreScheduler::record_call_failure(const Error& error, TimePoint now) {
  if (is_health_evidence(error)) monitor_.apply_event(StoreEvent::CallFailed, now);
  record_error(error, now);
}

void StoreScheduler::record_error(const Error& error, TimePoint now) {
  monitor_.record_error(error);
  if (collection_time_) collection_time_ = std::min(*collection_time_, now + kRecoveryCheckDelay);
}

}  // namespace crossflow
