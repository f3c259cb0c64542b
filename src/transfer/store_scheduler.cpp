#include "transfer/store_scheduler.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMaxSmallFileBytes = 256 << 10;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 3s;
/// More than one, so that a transient error or the end of an outage causes no retransmission.
constexpr int kMaxFileErrorCount = 3;
constexpr std::size_t kMaxQueuedInquiries = 8192;
constexpr std::size_t kMaxInquiryJobs = 2;
constexpr std::size_t kMaxInquiriesPerJob = 32;
constexpr double kMeanCollectionIntervalSeconds = 300;
/// After an error, a collection this much later finds out whether the store works again, even if there is no traffic.
constexpr Duration kRecoveryCheckDelay = 10s;

bool is_store_failure(const SegmentResult& result) {
  return !result && result.error().step == SegmentFailure::Step::Store;
}

}  // namespace

StoreScheduler::StoreScheduler(ReleaseProtocol protocol, DeliveryStore& store, Executor& executor,
                               StoreListener& listener, ReceiverCounters& counters, std::uint64_t seed, TimePoint now)
    : protocol_(protocol),
      store_(store),
      executor_(executor),
      listener_(listener),
      counters_(counters),
      random_(seed),
      collection_time_(now) {}

void StoreScheduler::add_segment(const std::shared_ptr<const StreamAssembly>& assembly, std::string scratch_path,
                                 TimePoint now) {
  const Segmentation& segmentation = assembly->get_header()->segmentation;
  const bool is_small = segmentation.file_size <= std::min(kMaxSmallFileBytes, segmentation.segment_bytes);
  (is_small ? small_files_ : large_segments_).tasks.emplace(now, SegmentTask{assembly, std::move(scratch_path)});
}

void StoreScheduler::add_inquiry(FileInquiry inquiry) {
  Inquiries::key_type key{inquiry.source, inquiry.key};
  if (inquiries_.size() == kMaxQueuedInquiries && !inquiries_.contains(key)) return;
  const auto [position, is_new] = inquiries_.insert_or_assign(std::move(key), std::move(inquiry));
  if (is_new) inquiry_order_.push_back(position);
}

void StoreScheduler::poll(TimePoint now, WallTime wall_time) {
  for (SegmentQueue* queue : {&small_files_, &large_segments_}) {
    while (queue->get_start_time().value_or(TimePoint::max()) <= now) start_segment_job(*queue, now, wall_time);
  }
  while (!inquiries_.empty() && inquiry_job_count_ < kMaxInquiryJobs) start_inquiry_job(wall_time);
  if (collection_time_ && *collection_time_ <= now) start_collection_job(wall_time);
}

Deadline StoreScheduler::get_deadline() const {
  return get_earliest(collection_time_, get_earliest(small_files_.get_start_time(), large_segments_.get_start_time()));
}

void StoreScheduler::start_segment_job(SegmentQueue& queue, TimePoint now, WallTime wall_time) {
  auto job = std::make_shared<SegmentJob>();
  while (job->tasks.size() < queue.max_batch_size && !queue.tasks.empty() && queue.tasks.begin()->first <= now) {
    SegmentTask task = std::move(queue.tasks.extract(queue.tasks.begin()).mapped());
    if (auto assembly = task.assembly.lock()) {
      job->streams.push_back({std::move(assembly), task.scratch_path});
      job->tasks.push_back(std::move(task));
    }
  }
  if (job->tasks.empty()) return;
  ++queue.job_count;
  executor_.submit_work(
      [this, job, wall_time] {
        job->results = protocol_.store_segments(job->streams, wall_time);
        return std::ranges::any_of(job->results, is_store_failure) && store_.probe_write_access();
      },
      [this, job, &queue](bool has_passed_probe, TimePoint finish_time) {
        finish_segment_job(queue, std::move(*job), has_passed_probe, finish_time);
      });
}

void StoreScheduler::finish_segment_job(SegmentQueue& queue, SegmentJob job, bool has_passed_probe, TimePoint now) {
  --queue.job_count;
  for (std::size_t index = 0; index < job.results.size(); ++index) {
    const SegmentResult& result = job.results[index];
    if (result) {
      record_store_result(nullptr, now);
    } else if (result.error().step == SegmentFailure::Step::Publish) {
      record_store_result(&result.error().error, now);
    } else if (is_store_failure(result)) {
      record_store_result(&result.error().error, now);
      SegmentTask& task = job.tasks[index];
      task.file_error_count = has_passed_probe ? task.file_error_count + 1 : 0;
      if (task.file_error_count < kMaxFileErrorCount) {
        task.retry_delay = std::clamp(2 * task.retry_delay, kMinRetryDelay, kMaxRetryDelay);
        const TimePoint retry_time = now + task.retry_delay;
        queue.tasks.emplace(retry_time, std::move(task));
        continue;
      }
    }
    listener_.on_segment_finished(*job.streams[index].assembly, result, now);
  }
}

void StoreScheduler::start_inquiry_job(WallTime wall_time) {
  auto batch = std::make_shared<std::vector<FileInquiry>>();
  for (; !inquiries_.empty() && batch->size() < kMaxInquiriesPerJob; inquiry_order_.pop_front()) {
    batch->push_back(std::move(inquiries_.extract(inquiry_order_.front()).mapped()));
  }
  ++inquiry_job_count_;
  executor_.submit_work(
      [this, batch, wall_time] {
        std::vector<Result<FileProgress>> results;
        for (const FileInquiry& inquiry : *batch) {
          results.push_back(inquiry.is_cancellation ? protocol_.cancel_file(inquiry.key)
                                                    : protocol_.query_file(inquiry.key, wall_time));
          // Each further call would wait for the same timeout.
          if (!results.back() && results.back().error().code == ErrorCode::Unavailable) break;
        }
        return results;
      },
      [this, batch](const std::vector<Result<FileProgress>>& results, TimePoint now) {
        --inquiry_job_count_;
        for (std::size_t index = 0; index < batch->size(); ++index) {
          const Result<FileProgress>& result = results[std::min(index, results.size() - 1)];
          record_store_result(result ? nullptr : &result.error(), now);
          listener_.on_inquiry_finished((*batch)[index], result, now);
        }
      });
}

void StoreScheduler::start_collection_job(WallTime wall_time) {
  collection_time_.reset();
  executor_.submit_work([this, wall_time] { return store_.collect_staging(wall_time); },
                        [this](const Result<std::size_t>& collected_count, TimePoint now) {
                          collection_time_ =
                              now + from_seconds(kMeanCollectionIntervalSeconds * (0.5 + random_.draw_fraction()));
                          counters_.collected_attempts += collected_count.value_or(0);
                          record_store_result(collected_count ? nullptr : &collected_count.error(), now);
                        });
}

void StoreScheduler::record_store_result(const Error* error, TimePoint now) {
  counters_.is_store_down = error != nullptr;
  if (error == nullptr) return;
  ++counters_.store_errors;
  counters_.last_store_error = error->message;
  if (collection_time_) collection_time_ = std::min(*collection_time_, now + kRecoveryCheckDelay);
}

}  // namespace crossflow
