// A satellite's side of the exchange with its coordinator: reports on change, and plans that acknowledge them.
#pragma once

#include "prices/local_planner.hpp"

namespace crossflow::prices {

/// A plan does not expire by age, so an idle domain is silent. It expires when a report stays unacknowledged.
class DomainReporter {
 public:
  DomainReporter(const ControlSettings& settings, const NeighborView& neighbors, LocalPlanner& planner, TimePoint now);

  void reset_session(PortIndex port);
  /// Makes the next report complete and unconditional, for a coordinator that may know nothing of this node.
  void request_full_report() { needs_full_report_ = true; }
  /// Returns whether the next report should not wait for the next round.
  [[nodiscard]] bool has_urgent_report() const;
  /// Returns whether a received boundary price differs from the reported one by more than `tolerance`.
  [[nodiscard]] bool has_border_price_changed(double tolerance) const;
  /// Returns a report if anything has changed since the last one.
  std::optional<proto::Report> poll_report(std::span<const FlowClaim> claims, TimePoint now);
  /// Passes the plan's boundary prices to the planner. Returns false for an outdated plan.
  bool apply_plan(const proto::Plan& plan, TimePoint now);
  /// Discards the planner's plan if the coordinator has not answered in time.
  void expire_plan(TimePoint now);
  [[nodiscard]] bool has_plan() const { return has_plan_; }

 private:
  struct LinkState {
    NodeId peer = 0;
    LinkCapacity capacity;

    bool operator==(const LinkState&) const = default;
  };
  /// What the last report stated.
  struct Port {
    std::optional<LinkState> link;
    std::uint64_t first_sequence = 0;  ///< The first report that contained `link`.
    double boundary_price = 0;
    bool is_interior = false;
  };

  [[nodiscard]] std::optional<LinkState> get_link_state(PortIndex port) const;
  [[nodiscard]] Duration get_plan_timeout() const;
  void record_links();
  [[nodiscard]] proto::Report encode_report() const;

  const ControlSettings& settings_;
  const NeighborView& neighbors_;
  LocalPlanner& planner_;
  std::vector<Port> ports_;
  std::vector<FlowClaim> claims_;
  std::uint64_t sequence_ = 0;
  std::uint64_t links_sequence_ = 0;  ///< The first report with the current links.
  std::uint64_t acknowledged_sequence_ = 0;
  bool needs_full_report_ = true;
  bool has_plan_ = false;
  TimePoint refresh_time_;
  OptionalTime acknowledgement_deadline_;
};

}  // namespace crossflow::prices
