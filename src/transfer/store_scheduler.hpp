// Runs a ground node's store operations on the executor, in batches, and retries them through outages.
#pragma once

#include <deque>
#include <map>

#include "base/random.hpp"
#include "transfer/release_protocol.hpp"

namespace crossflow {

struct FileInquiry {
  std::optional<NodeId> source;  ///< nullopt if the ground node asks for itself.
  std::uint32_t query_id = 0;
  DeliveryKey key;
  bool is_cancellation = false;
};

class StoreListener {
 public:
  virtual ~StoreListener() = default;
  /// The scheduler does not retry the segment after this call. A failure at Step::Store is specific to the file: it
  /// has recurred while the store accepted other writes.
  virtual void on_segment_finished(const StreamAssembly& assembly, const SegmentResult& result, TimePoint now) = 0;
  /// An inquiry is not retried, because its source repeats it.
  virtual void on_inquiry_finished(const FileInquiry& inquiry, const Result<FileProgress>& result, TimePoint now) = 0;
};

class StoreScheduler {
 public:
  StoreScheduler(ReleaseProtocol protocol, DeliveryStore& store, Executor& executor, StoreListener& listener,
                 ReceiverCounters& counters, std::uint64_t seed, TimePoint now);

  /// The scheduler drops a queued segment once no other owner holds `assembly`.
  void add_segment(const std::shared_ptr<const StreamAssembly>& assembly, std::string scratch_path, TimePoint now);
  /// Replaces a queued inquiry of the same source and file: a source repeats its query and ignores answers to old
  /// ones, so repetitions would otherwise displace all useful work. Drops the inquiry if too many are queued.
  void add_inquiry(FileInquiry inquiry);

  void poll(TimePoint now, WallTime wall_time);
  [[nodiscard]] Deadline get_deadline() const;

 private:
  using Inquiries = std::map<std::pair<std::optional<NodeId>, DeliveryKey>, FileInquiry>;
  struct SegmentTask {
    std::weak_ptr<const StreamAssembly> assembly;
    std::string scratch_path;
    Duration retry_delay{};
    int file_error_count = 0;  ///< Consecutive failures after which the store passed its probe.
  };
  struct SegmentJob {
    std::vector<SegmentTask> tasks;
    std::vector<DecodedStream> streams;  ///< One for each task.
    std::vector<SegmentResult> results;  ///< One for each task.
  };
  /// Small files and large segments have separate queues, so that neither waits for the other.
  struct SegmentQueue {
    std::size_t max_job_count = 0;
    std::size_t max_batch_size = 0;
    std::multimap<TimePoint, SegmentTask> tasks;  ///< By earliest start.
    std::size_t job_count = 0;

    [[nodiscard]] Deadline get_start_time() const {
      return tasks.empty() || job_count == max_job_count ? Deadline() : tasks.begin()->first;
    }
  };

  void start_segment_job(SegmentQueue& queue, TimePoint now, WallTime wall_time);
  void finish_segment_job(SegmentQueue& queue, SegmentJob job, bool has_passed_probe, TimePoint now);
  void start_inquiry_job(WallTime wall_time);
  void start_collection_job(WallTime wall_time);
  /// `error` is null after a success.
  void record_store_result(const Error* error, TimePoint now);

  const ReleaseProtocol protocol_;
  DeliveryStore& store_;
  Executor& executor_;
  StoreListener& listener_;
  ReceiverCounters& counters_;
  Random random_;
  /// The syncs within one job are sequential, so max_job_count limits the release rate (journal/node-speed.md).
  SegmentQueue small_files_{.max_job_count = 6, .max_batch_size = 64};
  SegmentQueue large_segments_{.max_job_count = 6, .max_batch_size = 1};
  Inquiries inquiries_;
  std::deque<Inquiries::iterator> inquiry_order_;
  std::size_t inquiry_job_count_ = 0;
  Deadline collection_time_;  ///< nullopt while a collection runs.
};

}  // namespace crossflow
