// One satellite's part in bargaining. It samples demand, relays reports and plans, and coordinates when elected.
#pragma once

#include "prices/domain_reporter.hpp"
#include "prices/flow_table.hpp"
#include "prices/price_coordinator.hpp"

namespace crossflow::prices {

class BargainingAgent {
 public:
  BargainingAgent(const ControlSettings& settings, PriceInputs& inputs, const NeighborView& neighbors,
                  ControlCounters& counters, std::uint64_t seed, TimePoint now);

  void set_policy(std::shared_ptr<const FleetPolicy> policy);
  void reset_session(PortIndex port);
  void reset_sent_state(PortIndex port);
  /// Makes the next poll solve the one-node problem again.
  void invalidate_rates() { are_rates_outdated_ = true; }
  void handle_message(PortIndex port, const proto::Message& message);
  void handle_plan(proto::Plan plan) { pending_plan_ = std::move(plan); }
  void poll(bool has_ground_route, ControlOutbox& outbox, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  [[nodiscard]] BytesPerSecond get_planned_rate(PortIndex port) const { return planner_.get_rate(port); }
  [[nodiscard]] bool has_planned_inflow(PortIndex port) const { return planner_.has_planned_inflow(port); }
  [[nodiscard]] BytesPerSecond get_share(std::size_t flow_index) const { return flows_.get_share(flow_index, level_); }
  [[nodiscard]] Duration get_deadline_advance(std::size_t flow_index) const {
    return flows_.get_deadline_advance(flow_index);
  }

 private:
  void update_reachability(bool has_ground_route, TimePoint now);
  void follow_coordinator();
  void update_rates(TimePoint now);
  void sample_state(TimePoint now);
  void queue_reports(const std::string& reports);
  void forward_reports(ControlOutbox& outbox, TimePoint now);
  void run_due_round(TimePoint now);
  bool distribute_plan(ControlOutbox& outbox, TimePoint now);

  const ControlSettings& settings_;
  PriceInputs& inputs_;
  const NeighborView& neighbors_;
  ControlCounters& counters_;
  ElectionTree domain_tree_;
  ElectionTree fleet_tree_;
  DomainAggregator fleet_;
  FlowTable flows_;
  LocalPlanner planner_;
  DomainReporter reporter_;
  PriceCoordinator coordinator_;

  std::string pending_reports_;  ///< A serialized ReportList.
  std::optional<proto::Plan> pending_plan_;
  std::optional<std::uint64_t> coordinator_key_;
  std::vector<FlowClaim> claims_;
  ShareLevel level_;
  double sampled_price_ = 0;
  double settled_price_ = 0;  ///< The price with which the satellite returns from isolation; 0 before its first route.
  OptionalTime isolation_deadline_;  ///< Set while there is no route to the ground.
  bool is_isolated_ = true;
  bool are_rates_outdated_ = true;
  bool has_received_surge_ = false;
  bool is_idle_ = false;  ///< Nothing can change without an input, so no round is scheduled.
  TimePoint sample_time_;
  TimePoint next_sample_time_;
  TimePoint exchange_time_;
  TimePoint exchange_start_time_;
  TimePoint surge_end_ = TimePoint::min();
  TimePoint rejoin_end_ = TimePoint::min();
};

}  // namespace crossflow::prices
