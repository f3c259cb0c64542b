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

/// A compound write is a job that may also create a file's staging or commit the file, so its duration is only an upper
/// bound of the write's. Its class is that of the plain writes with this bit set.
inline constexpr WriteClass kCompoundWriteBit = 1U << 31;
constexpr WriteClass get_compound_class(WriteClass write_class) { return write_class | kCompoundWriteBit; }
constexpr WriteClass get_plain_class(WriteClass write_class) { return write_class & ~kCompoundWriteBit; }

/// Omits the time in a queue, which depends on how many of a slow store's files a node happens to have.
class WriteTimer {
 public:
  void start_write(WriteClass write_class, TimePoint now);
  /// `write_class` and `start_time` are those of a call to start_write() that has not been finished. With `is_plain`,
  /// a write that started in a compound class is recorded in the plain one.
  void finish_write(WriteClass write_class, TimePoint start_time, TimePoint now, bool is_plain = false);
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
