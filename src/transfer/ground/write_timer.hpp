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
  /// With `may_commit`, the write may turn out to be the last of several, whose job also commits the file.
  void start_write(WriteClass write_class, TimePoint now, bool may_commit = false);
  /// `start_time` and `may_commit` are those of a call to start_write() that has not been finished.
  void finish_write(WriteClass write_class, TimePoint start_time, TimePoint now, bool may_commit = false,
                    bool has_committed = false);
  /// Covers the classes with a running or recent write. A latency is that of the last write, or the time for which
  /// none of the running writes has finished, if that is longer. A commit takes many times as long as a write, so it
  /// does not count, and neither does the oldest running write that may be one.
  [[nodiscard]] std::map<WriteClass, Duration> get_latencies(TimePoint now) const;

 private:
  struct Writes {
    std::multiset<TimePoint> start_times;  ///< Of those that run.
    std::multiset<TimePoint> possible_commit_start_times;
    TimePoint finish_time = TimePoint::min();
    Duration latency{};
  };

  std::map<WriteClass, Writes> writes_;
};

}  // namespace crossflow
