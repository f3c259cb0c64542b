// Decides what a satellite sends next: relayed or its own data, express before bulk, earliest deadline first.
#pragma once

#include "forwarding/flow_clock.hpp"
#include "forwarding/flow_source.hpp"
#include "forwarding/forwarder_counters.hpp"
#include "forwarding/link_scheduler.hpp"
#include "forwarding/loop_detector.hpp"

namespace crossflow {

inline constexpr std::uint8_t kMaxHopCount = 200;
/// A relay drops a batch that it could not forward for this long. The source repairs it.
inline constexpr Duration kMaxRelayAge = 120s;

struct FlowTotals {
  ByteCount sent_bytes = 0;
  ByteCount express_bytes = 0;
};

class MeshForwarder {
 public:
  MeshForwarder(const ForwardingSettings& settings, Egress& egress, const RoutingPlan& plan, FlowSource& source);

  /// Queues the batch and calls no link, so a link's callback may call it.
  void enqueue_batch(RelayedBatch entry);
  /// Starts every handoff that the links allow now. Call it after every input that can change a link or a flow.
  void poll(TimePoint now, bool may_send_own_data);
  [[nodiscard]] OptionalTime get_wake_time() const { return retry_time_; }

  [[nodiscard]] FlowTotals get_flow_totals(std::size_t flow_index) const;
  [[nodiscard]] const ForwarderCounters& get_counters() const { return counters_; }

 private:
  struct Flow {
    FlowClock clock;
    FlowTotals totals;
    TimePoint last_send_time;
  };
  struct FlowChoice {
    std::size_t flow_index;
    TimePoint deadline;
  };

  [[nodiscard]] bool is_bargaining() const { return settings_.routing == RoutingMode::Bargaining; }
  void detect_outage_end(TimePoint now);
  void drop_batches(TimePoint now);
  bool start_handoff(bool is_express, bool may_send_own_data, TimePoint now);
  [[nodiscard]] std::optional<FlowChoice> select_flow(bool is_express) const;
  SymbolBatch take_own_batch(const FlowChoice& choice, bool is_express, std::size_t max_symbol_count, TimePoint now);

  ForwardingSettings settings_;
  Egress& egress_;
  const RoutingPlan& plan_;
  FlowSource& source_;
  LinkScheduler scheduler_;
  LoopDetector loop_detector_;
  RelayQueue express_queue_;
  RelayQueue bulk_queue_;
  std::vector<RelayedBatch> batches_over_hop_limit_;
  std::vector<Flow> flows_;
  OptionalTime retry_time_;
  OptionalTime outage_start_time_;
  TimePoint next_age_check_time_;
  ForwarderCounters counters_;
};

}  // namespace crossflow
