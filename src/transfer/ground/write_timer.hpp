// Measures how long a ground node's writes take, so that its stations can compare it with the other nodes.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "base/core/time.hpp"

namespace crossflow {

/// Identifies a store and a range of sizes. Healthy nodes need about the same time for the writes of one class.
using WriteClass = std::uint32_t;

WriteClass make_write_class(std::size_t store_index, std::uint64_t segment_bytes);

/// Omits the time in a queue, which depends on how many of a slow store's files a node happens to have.
class WriteTimer {
 public:
  void start_write(WriteClass write_class, TimePoint now);
  /// `start_time` is the time of a call to start_write() that has not been finished.
  void finish_write(WriteClass write_class, TimePoint start_time, TimePoint now);
  /// Covers the classes with a running or recent write. A latency is that of the last write, or the time for which
  /// none of the running writes has finished, if that is longer.
  [[nodiscard]] std::map<WriteClass, Duration> get_latencies(TimePoint now) const;

 private:
  struct Writes {
    std::multiset<TimePoint> start_times;  ///< Of those that run.
    TimePoint finish_time = TimePoint::min();
    Duration latency{};
  };

  std::map<WriteClass, Writes> writes_;
};

}  // namespace crossflow
