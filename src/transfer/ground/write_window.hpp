// Delay-based congestion control for one node's large writes to one store (journal/slow-stores.md).
#pragma once

#include <cstddef>
#include <map>

#include "base/core/random.hpp"
#include "base/core/time.hpp"

namespace crossflow {

/// Concurrent writes beyond those that saturate a store only delay its small files. All ground nodes see that delay, so
/// each scales its window by the ratio of a common target to its latency, and they need no messages. A window below one
/// inserts pauses between writes, because one write from each of many nodes is already too much.
class WriteWindow {
 public:
  /// All nodes must have the same `common_target`.
  WriteWindow(std::size_t max_size, Duration common_target, std::uint64_t seed)
      : max_size_(static_cast<double>(max_size)), common_target_(common_target), random_(seed) {}

  /// Call it for each arriving segment. The gaps between a file's indices show how many nodes share its writes.
  void record_segment(std::uint64_t file_hash, std::uint32_t segment_index);

  /// Returns the earliest time at which a write may start, or nullopt while the window is full.
  [[nodiscard]] OptionalTime get_start_time() const;
  void start_write(TimePoint now);
  /// `latency` is that of a write of the usual size, or nullopt if this write says nothing about the store's load.
  void finish_write(TimePoint start_time, std::optional<Duration> latency, TimePoint now);

 private:
  static constexpr double kInitialSize = 4;  ///< Of all nodes that share a file.

  void finish_round(Duration latency);

  double max_size_;
  Duration common_target_;
  Random random_;
  double size_ = kInitialSize;
  std::size_t running_count_ = 0;
  TimePoint pause_end_time_ = TimePoint::min();
  /// Higher than common_target_ only as long as the latency does not grow with the window.
  Duration target_latency_ = common_target_;

  std::map<std::uint64_t, std::uint32_t> last_segment_indices_;  ///< By file hash.
  double writer_count_ = 1;                                      ///< The mean gap between those indices.

  /// The size changes once in a round, which ends with the first write that has started within it.
  TimePoint round_start_time_ = TimePoint::min();
  Duration round_min_latency_ = Duration::max();
  std::size_t round_max_running_count_ = 0;
  int excess_round_count_ = 0;    ///< The consecutive rounds whose latency has exceeded the target.
  int min_size_round_count_ = 0;  ///< Those of them that have had the minimum size.
};

}  // namespace crossflow
