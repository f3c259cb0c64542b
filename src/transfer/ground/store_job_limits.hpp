// How many jobs a ground node runs for one store. journal/store-speed.md, small-files.md and slow-stores.md derive the
// values.
#pragma once

#include "transfer/ground/segment_queue.hpp"

namespace crossflow {

struct StoreJobLimits {
  SegmentQueue::Limits whole_files;
  std::size_t segment_job_count = 0;  ///< For each of the other two classes.
  std::size_t query_job_count = 0;
  std::size_t query_batch_size = 0;
  std::size_t commit_job_count = 0;
  /// Segments that are in flight at the full rate. They withhold no credit.
  std::uint64_t exempt_backlog_bytes = 0;
};

/// The syncs within one job are sequential, so the number of jobs limits the release rate. With syncs of 25 ms, a job
/// takes half a second, so these allow 1,500 files or 6 Gbit a second.
inline constexpr StoreJobLimits kDirectoryJobLimits{.whole_files = {.job_count = 12,
                                                                    .batch_size = 64,
                                                                    .batch_bytes = 32 << 20,
                                                                    .reserved_job_count = 2,
                                                                    .reserved_batch_size = 8},
                                                    .segment_job_count = 16,
                                                    .query_job_count = 2,
                                                    .query_batch_size = 32,
                                                    .commit_job_count = 1};

/// For 10 Gbit/s or 2,700 small files a second, at 30 ms a request and 90 MB/s a connection.
inline constexpr StoreJobLimits kRemoteJobLimits{.whole_files = {.job_count = 16,
                                                                 .batch_size = 128,
                                                                 .batch_bytes = 32 << 20,
                                                                 .reserved_job_count = 2,
                                                                 .reserved_batch_size = 8},
                                                 .segment_job_count = 64,
                                                 .query_job_count = 16,
                                                 .query_batch_size = 4,
                                                 .commit_job_count = 4,
                                                 .exempt_backlog_bytes = 256 << 20};

}  // namespace crossflow
