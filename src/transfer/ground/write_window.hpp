// Delay-based congestion control for one node's large writes to one store (journal/slow-stores.md).
#pragma once

#include <cstddef>

#include "base/core/time.hpp"

namespace crossflow {

/// Concurrent writes beyond those that saturate a store only delay its small requests. All ground nodes see that delay,
/// so each scales its window by the ratio of a target to its latency, and they need no messages. A window below one
/// inserts pauses between writes, because one write from each of many nodes is already too much.
class WriteWindow {
 public:
  explicit WriteWindow(std::size_t max_size) : max_size_(static_cast<double>(max_size)) {}

  /// Returns the earliest time at which a write may start, or nullopt while the window is full.
  [[nodiscard]] OptionalTime get_start_time() const;
  void start_write(TimePoint now);
  /// `latency` is that of a write of the usual size, or nullopt if this write says nothing about the store's load.
  void finish_write(TimePoint start_time, std::optional<Duration> latency, TimePoint now);

 private:
  static constexpr double kInitialSize = 4;

  void update_target(Duration latency, TimePoint now);

  double max_size_;
  double size_ = kInitialSize;
  std::size_t running_count_ = 0;
  TimePoint pause_end_time_ = TimePoint::min();
  Duration target_latency_ = Duration::max();

  /// The size changes once in a round, which ends with the first write that has started within it.
  TimePoint round_start_time_ = TimePoint::min();
  Duration round_min_latency_ = Duration::max();
  std::size_t round_max_running_count_ = 0;

  OptionalTime excess_start_time_;  ///< Since then, every latency has exceeded the target.
  Duration excess_min_latency_{};
};

}  // namespace crossflow
