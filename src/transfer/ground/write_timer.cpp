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

void WriteTimer::start_write(WriteClass write_class, TimePoint now, bool may_commit) {
  Writes& writes = writes_[write_class];
  (may_commit ? writes.possible_commit_start_times : writes.start_times).insert(now);
}

void WriteTimer::finish_write(WriteClass write_class, TimePoint start_time, TimePoint now, bool may_commit,
                              bool has_committed) {
  Writes& writes = writes_.at(write_class);
  std::multiset<TimePoint>& start_times = may_commit ? writes.possible_commit_start_times : writes.start_times;
  start_times.erase(start_times.find(start_time));
  if (may_commit && has_committed) return;
  writes.finish_time = now;
  writes.latency = now - start_time;
}

std::map<WriteClass, Duration> WriteTimer::get_latencies(TimePoint now) const {
  std::map<WriteClass, Duration> latencies;
  for (const auto& [write_class, writes] : writes_) {
    if (now < writes.finish_time + kLatencyLifetime) latencies[write_class] = writes.latency;
    OptionalTime start_time = writes.start_times.empty() ? OptionalTime() : *writes.start_times.begin();
    if (writes.possible_commit_start_times.size() > 1)
      start_time = get_earliest(start_time, *std::next(writes.possible_commit_start_times.begin()));
    if (!start_time) continue;
    Duration& latency = latencies[write_class];
    latency = std::max(latency, now - std::max(writes.finish_time, *start_time));
  }
  return latencies;
}

}  // namespace crossflow
