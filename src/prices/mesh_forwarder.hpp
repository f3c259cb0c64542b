// Decides what a satellite sends next: relayed or its own data, express before bulk, earliest deadline first.
#pragma once

#include "prices/flow_clock.hpp"
#include "prices/link_scheduler.hpp"
#include "prices/loop_detector.hpp"

namespace crossflow::prices {

class MeshForwarder : public Forwarder {
 public:
  MeshForwarder(const ForwardingContext& context, const RoutingPlan& plan);

 protected:
  void start_handoffs(TimePoint now, bool may_send_own_data) override;

 private:
  struct Flow {
    FlowClock clock;
    TimePoint last_send_time;
    std::int64_t ageing_credit = 0;  ///< The oldest file is served while this is positive.
  };
  struct FlowChoice {
    std::size_t flow_index;
    TimePoint deadline;
  };

  [[nodiscard]] bool has_looped(const SymbolBatch& batch) const;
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

}  // namespace crossflow::prices
