// Relayed data that a faster link has left behind, and that would take the remaining ones from every grant for long.
#pragma once

#include "base/core/units.hpp"
#include "mesh/forwarding/relay_queue.hpp"

namespace crossflow {

/// Rounds drain a relay's bulk queue before any grant. This queue is hidden from them. Its data leaves on spare
/// capacity, and returns to the bulk queue at a small part of the relay's rate.
class StrandedQueue {
 public:
  explicit StrandedQueue(std::size_t symbol_bytes) : symbol_bytes_(symbol_bytes) {}

  /// False if exchange_batches() would do nothing.
  [[nodiscard]] bool needs_exchange(const RelayQueue& bulk_queue, TimePoint now) const;
  /// Moves batches from or to `bulk_queue`. `drain_rate` is what the relay can send, or 0 if no round has said.
  void exchange_batches(RelayQueue& bulk_queue, Rate drain_rate, TimePoint now);
  [[nodiscard]] RelayQueue& get_batches() { return batches_; }

 private:
  std::size_t symbol_bytes_;
  RelayQueue batches_;
  TimePoint scan_time_;
  TimePoint return_time_ = TimePoint::min();
};

}  // namespace crossflow
