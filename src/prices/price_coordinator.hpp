// The link-state database of one connected part of a domain, and the bargaining round that turns it into a plan.
#pragma once

#include <map>
#include <vector>

#include "base/error.hpp"
#include "base/identity.hpp"
#include "prices/fleet_scales.hpp"
#include "prices/price_message.pb.h"
#include "prices/price_solver.hpp"

namespace crossflow::prices {

/// Holds only what the reports contain, prices included, so any satellite can take over with a warm start.
class PriceCoordinator {
 public:
  struct Round {
    std::optional<proto::Plan> plan;  ///< nullopt until this node's own report is in the database.
    SolverOutcome outcome;
  };

  PriceCoordinator(NodeId id, Duration round_period, TimePoint now);

  /// Takes a serialized ReportList. A malformed list changes nothing.
  Result<> handle_reports(const std::string& reports, TimePoint now);
  /// Returns the time of the next round, or nullopt if no report has arrived since the last.
  [[nodiscard]] OptionalTime get_wake_time() const;
  /// Plans for the satellites that are connected to this one by links that both ends report.
  Round run_round(const FleetScales& scales, TimePoint now);

 private:
  struct Member;
  struct MemberLink {
    PortIndex port = 0;
    std::optional<NodeId> peer;  ///< nullopt for a downlink.
    LinkCapacity capacity;
    Member* interior_peer = nullptr;  ///< Valid during a round.
  };
  struct Member {
    NodeId id = 0;
    std::uint64_t sequence = 0;
    std::uint64_t links_sequence = 0;
    TimePoint report_time;
    std::vector<MemberLink> links;
    std::vector<std::int32_t> boundary_price_codes;
    std::vector<FlowClaim> claims;
    double price = 0;
    std::optional<std::size_t> index;     ///< In the last round's problem.
    std::vector<const Member*> children;  ///< Valid during a round.
  };

  void handle_report(const proto::Report& report, TimePoint now);
  std::vector<Member*> find_connected_members();
  static PriceProblem build_problem(std::span<Member* const> members, const FleetScales& scales);
  static proto::Plan build_plan(const Member& member, const FleetScales& scales);

  NodeId id_;
  Duration round_period_;
  std::map<NodeId, Member> members_;
  TimePoint round_time_;
  bool has_new_report_ = false;
  bool has_price_jump_ = false;
};

}  // namespace crossflow::prices
