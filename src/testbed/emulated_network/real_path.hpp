// Reconstructs when a datagram crossed the bottleneck of the real network between two hosts.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace crossflow {

/// The real path lies in series with the emulated link. Its constant delay and the offset between the hosts' clocks
/// are removed, but its queue and its rate must stay visible to the nodes (journal/packed-datagrams.md).
class RealPath {
 public:
  /// On the sender's clock.
  struct Transmission {
    TimePoint start;
    TimePoint end;

    /// Returns when the first `byte_count` of the datagram's `total_bytes` had crossed.
    [[nodiscard]] TimePoint get_time_after(std::size_t byte_count, std::size_t total_bytes) const {
      return start + (end - start) * static_cast<Duration::rep>(byte_count) / static_cast<Duration::rep>(total_bytes);
    }
  };

  /// `send_time` is on the sender's clock, and `arrival` on the receiver's. Call it in the order of arrival.
  Transmission add_datagram(TimePoint send_time, TimePoint arrival) {
    min_delay_ = std::min(min_delay_, arrival - send_time);
    const TimePoint start = std::max(send_time, busy_until_);
    busy_until_ = std::max(start, arrival - min_delay_);
    return {start, busy_until_};
  }

 private:
  Duration min_delay_ = Duration::max();
  TimePoint busy_until_ = TimePoint::min();
};

}  // namespace crossflow
