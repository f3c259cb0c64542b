// Measures the delay of a queue from the totals that have entered and left it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/core/time.hpp"

namespace crossflow {

class DelayMeter {
 public:
  /// Returns a lower bound on the age of the oldest item, if items leave in order. The error is one interval between
  /// calls. `arrived_count` decreases if items are withdrawn.
  Duration measure_delay(std::uint64_t arrived_count, std::uint64_t departed_count, TimePoint now) {
    TimePoint time = now;
    for (; !samples_.empty() && samples_.back().arrived_count >= arrived_count; samples_.pop_back())
      time = samples_.back().time;
    // Without room, the newest items are dated later. Only the oldest ones matter.
    if (samples_.size() < kMaxSampleCount) samples_.push_back({time, arrived_count});
    while (!samples_.empty() && samples_.front().arrived_count <= departed_count) samples_.pop_front();
    return samples_.empty() ? Duration() : now - samples_.front().time;
  }

 private:
  static constexpr std::size_t kMaxSampleCount = 1024;

  struct Sample {
    TimePoint time;
    std::uint64_t arrived_count = 0;
  };

  std::deque<Sample> samples_;  ///< In increasing order of both members.
};

}  // namespace crossflow
