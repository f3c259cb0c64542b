// Decides what a satellite sends next: relayed or its own data, express before bulk, earliest deadline first.
#pragma once

#include "forwarding/flow_clock.hpp"
#include "forwarding/link_scheduler.hpp"
#include "forwarding/loop_detector.hpp"

namespace crossflow {

class MeshForwarder final : public Forwarder {
 public:
  MeshForwarder(const ForwardingContext& context, const RoutingPlan& plan);

 private:
  struct Flow {
    FlowClock clock;
    TimePoint last_send_time;
  };
  struct FlowChoice {
    std::size_t flow_index;
    TimePoint deadline;
  };

  void queue_batch(RelayedBatch entry) override;
  void start_handoffs(TimePoint now, bool may_send_own_data) override;
  void detect_outage_end(TimePoint now);
  bool start_handoff(bool is_express, bool may_send_own_data, TimePoint now);
  [[nodiscard]] std::optional<FlowChoice> select_flow(bool is_express) const;
  SymbolBatch take_flow_batch(const FlowChoice& choice, bool is_express, std::size_t max_symbol_count, TimePoint now);

  ForwardingSettings settings_;
  const RoutingPlan& plan_;
  FlowSource& source_;
  LinkScheduler scheduler_;
  LoopDetector loop_detector_;
  std::vector<Flow> flows_;
  OptionalTime retry_time_;
  OptionalTime outage_start_time_;
};

}  // namespace crossflow
