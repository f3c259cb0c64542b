// Runs a domain's rounds between two plans, and tells the next plan how they have differed from the last one.
#pragma once

#include "mesh/control/distribution_tree.hpp"
#include "mesh/control/member_table.hpp"
#include "mesh/control/round_timing.hpp"

namespace crossflow {

class LocalRounds {
 public:
  LocalRounds(const ControlContext& context, MemberTable& members) : context_(context), members_(members) {}

  /// Keeps the part of a plan that the domain needs. The rounds end unless another plan follows in a few periods.
  void set_plan(const RoundInput& input, const RoundOutput& output, const Recipients& members, TimePoint now);
  void clear_plan() { satellites_.clear(); }
  [[nodiscard]] bool has_plan() const { return !satellites_.empty(); }
  [[nodiscard]] OptionalTime get_wake_time() const { return has_plan() ? OptionalTime(next_time_) : std::nullopt; }
  /// Solves the round that is due.
  DistributionTrees solve_round(RoundDelays delays, TimePoint now);
  /// Adds the events since the last call, and subtracts what the rounds will grant within `remaining_time`.
  void adjust_state(DomainState& state, Duration remaining_time);

 private:
  struct PlannedSatellite {
    SatelliteState state;  ///< Without flows.
    SatelliteAllocation allocation;
  };

  void record_events(MemberId id, const SatelliteState& state);
  FlowState& find_or_add_events(MemberId id, const FlowState& flow);
  void add_events(DomainState& state);
  void subtract_future_grants(DomainState& state, double seconds) const;

  const ControlContext& context_;
  MemberTable& members_;
  /// The members, their neighbors, and the satellites through which the distributions pass.
  std::map<MemberId, PlannedSatellite> satellites_;
  RoundOutput plan_;  ///< Without satellites.
  Duration period_{};
  Duration plan_delay_{};
  /// Far above those of the plans, which members would otherwise take for repetitions.
  std::uint64_t round_number_ = std::uint64_t{1} << 40;
  TimePoint next_time_;
  TimePoint expiry_time_;
  std::map<TenantKey, double> unused_bytes_;
  std::map<std::pair<MemberId, TenantKey>, FlowState> flow_events_;  ///< Express and start bytes, with the terms.
};

}  // namespace crossflow
