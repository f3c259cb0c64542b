#include "mesh/forwarding/stranded_queue.hpp"

namespace crossflow {
namespace {

/// A batch is stranded once it has waited for kMinWaitTime in a queue that needs kMaxDrainTime more.
constexpr Duration kMinWaitTime = 3s;
constexpr Duration kMaxDrainTime = 5s;
/// A scan visits the whole queue.
constexpr Duration kScanInterval = 100ms;
/// Stranded data returns at this part of the rate, and at once if it needs less than this time. Together they cost the
/// grants of one minute 8%.
constexpr double kReturnFraction = 0.05;
constexpr Duration kMinDrainTime = 2s;
constexpr Duration kReturnInterval = 100ms;

}  // namespace

bool StrandedQueue::needs_exchange(const RelayQueue& bulk_queue, TimePoint now) const {
  return !batches_.empty() || (!bulk_queue.empty() && bulk_queue.front().arrival_time < now - kMinWaitTime);
}

void StrandedQueue::exchange_batches(RelayQueue& bulk_queue, Rate drain_rate, TimePoint now) {
  const ByteCount queued_bytes = bulk_queue.get_symbol_count() * symbol_bytes_;
  if (drain_rate.is_positive() && queued_bytes > drain_rate * kMaxDrainTime) {
    if (now < scan_time_) return;
    scan_time_ = now + kScanInterval;
    for (RelayedBatch& entry : bulk_queue.extract_arrived_before(now - kMinWaitTime)) batches_.push(std::move(entry));
  } else if (drain_rate.is_zero() || batches_.get_symbol_count() * symbol_bytes_ <= drain_rate * kMinDrainTime) {
    while (!batches_.empty()) bulk_queue.push(batches_.pop());
  } else if (now >= return_time_) {
    const Rate return_rate = kReturnFraction * drain_rate;
    RelayedBatch entry = batches_.pop(return_rate * kReturnInterval / symbol_bytes_ + 1);
    return_time_ = now + std::min<Duration>(entry.batch.get_byte_count(symbol_bytes_) / return_rate, kMinDrainTime);
    bulk_queue.push(std::move(entry));
  }
}

}  // namespace crossflow
