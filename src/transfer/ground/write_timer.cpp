#include "transfer/ground/write_timer.hpp"

#include <bit>

namespace crossflow {
namespace {

/// An older write says nothing about a store that has become slow since.
constexpr Duration kLatencyLifetime = 2s;
constexpr unsigned kSizeClassCount = 32;
/// The first class ends at this size, and each further one at four times the previous size.
constexpr std::uint64_t kMinClassBytes = 256 << 10;

}  // namespace

WriteClass make_write_class(std::size_t store_index, std::uint64_t segment_bytes) {
  return static_cast<WriteClass>(store_index * kSizeClassCount +
                                 (std::bit_width(segment_bytes / kMinClassBytes) + 1) / 2);
}

void WriteTimer::start_write(WriteClass write_class, TimePoint now) { writes_[write_class].start_times.insert(now); }

void WriteTimer::finish_write(WriteClass write_class, TimePoint start_time, TimePoint now, bool is_plain) {
  Writes& writes = writes_.at(write_class);
  writes.start_times.erase(writes.start_times.find(start_time));
  writes.finish_time = now;
  writes.latency = now - start_time;
  if (!is_plain) return;
  Writes& plain_writes = writes_[get_plain_class(write_class)];
  plain_writes.finish_time = now;
  plain_writes.latency = writes.latency;
}

std::map<WriteClass, Duration> WriteTimer::get_latencies(TimePoint now) const {
  std::map<WriteClass, Duration> latencies;
  for (const auto& [write_class, writes] : writes_) {
    // The next plain latency is unknown until a running compound write finishes, which takes about the last latency.
    const auto compound = writes_.find(get_compound_class(write_class));
    const bool has_pending_sample = compound != writes_.end() && !compound->second.start_times.empty();
    if (now < writes.finish_time + kLatencyLifetime + (has_pending_sample ? writes.latency : 0s))
      latencies[write_class] = writes.latency;
    if (writes.start_times.empty()) continue;
    Duration& latency = latencies[write_class];
    latency = std::max(latency, now - std::max(writes.finish_time, *writes.start_times.begin()));
  }
  return latencies;
}

}  // namespace crossflow
