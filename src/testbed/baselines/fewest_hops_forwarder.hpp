// The baselines `shortest-path` and `ecmp` (journal/routing.md).
#pragma once

#include "mesh/forwarding/forwarder.hpp"

namespace crossflow {

/// Sends relayed batches and its own flows in one FIFO order, to a neighbor that is closer to a station.
class FewestHopsForwarder final : public Forwarder {
 public:
  /// With `is_multipath`, each handoff takes the least loaded of those neighbors, and otherwise always the first.
  FewestHopsForwarder(const ForwardingContext& context, bool is_multipath)
      : Forwarder(context), is_multipath_(is_multipath) {}

 private:
  struct Slot {
    PortIndex port;
    std::size_t max_symbol_count;
    Duration load;
  };

  void queue_batch(RelayedBatch entry) override;
  void start_handoffs(TimePoint now, bool may_send_own_data) override;
  [[nodiscard]] std::optional<std::size_t> select_flow();
  std::optional<Slot> select_link(TimePoint now);

  bool is_multipath_;
  std::vector<TimePoint> last_send_times_;  ///< By flow. A flow rejoins the FIFO order each time it sends.
};

}  // namespace crossflow
