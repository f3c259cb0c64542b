// Finds the content stores whose writes take seconds while this node's other writes do not.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/core/time.hpp"

namespace crossflow {

class StallDetector {
 public:
  explicit StallDetector(Duration min_duration) : min_duration_(min_duration) {}

  void record_write(std::optional<std::size_t> content_store_index, Duration latency) {
    if (writes_.size() == kWriteCount) writes_.pop_front();
    writes_.push_back({content_store_index, latency});
  }

  /// `duration` is that of a write that is still running, in an unknown store if `content_store_index` is nullopt.
  [[nodiscard]] bool is_stalled(std::optional<std::size_t> content_store_index, Duration duration) const {
    int slow_excess = 0;
    for (const Write& write : writes_) {
      if (!content_store_index || write.content_store_index != content_store_index)
        slow_excess += 3 * write.latency > duration ? 1 : -1;
    }
    return duration >= min_duration_ && slow_excess <= 0;
  }

 private:
  static constexpr std::size_t kWriteCount = 16;

  struct Write {
    std::optional<std::size_t> content_store_index;
    Duration latency;
  };

  Duration min_duration_;
  std::deque<Write> writes_;  ///< The latest that have finished.
};

}  // namespace crossflow
