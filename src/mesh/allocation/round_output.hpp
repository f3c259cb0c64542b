// What a round decides.
#pragma once

#include <array>

#include "mesh/allocation/round_input.hpp"

namespace crossflow {

/// The domains of two versions solve separate rounds, which do not keep the shares. A release that changes the output
/// should therefore do so only when every summary announces the change, as with RoundInput::has_strict_order.
inline constexpr std::uint32_t kSolverVersion = 4;

/// The terms on which a downlink competes for its station's backhaul.
struct BackhaulClaim {
  MemberId cut_id = 0;  ///< The lowest satellite of the downlink's level. Its downlinks can replace one another.
  double weight = 0;
  BytesPerSecond min_rate = 0;
  std::optional<BytesPerSecond> demand;  ///< nullopt for a backlog.
  Duration reaction_time{};              ///< From a new offer to its effect. The satellite sets it.
};

struct PortAllocation {
  PortIndex port = 0;
  Rate rate;
  Rate spare_rate;             ///< Unallocated, from this port all the way to the ground.
  bool is_bottleneck = false;  ///< The link is part of a minimum cut, so its idle time is lost goodput.
  std::optional<BackhaulClaim> backhaul_claim;  ///< Set for a downlink.
};

/// The downlinks are divided between this many labels, and labeled data goes to the nearest downlink of its label.
inline constexpr std::size_t kDownlinkLabelCount = 16;
inline constexpr std::size_t kMaxStartRoutes = 16;
/// A round reacts sooner than a longer route delivers. The limit also ends a loop between the trees of two rounds.
inline constexpr unsigned kMaxStartRouteHops = 20;

/// A path on which a new file may leave before its first grant.
struct StartRoute {
  PortIndex port = 0;
  std::uint8_t label = 0;  ///< Less than kDownlinkLabelCount.
  Rate rate;
  Duration delay{};  ///< To the station.
};

/// Exceeds the queues that rounds plan, together with the range of the deadlines that favor the ends of files.
inline constexpr Duration kMaxDeadlineAdvance = 1500ms;

struct Grant {
  TenantKey tenant = 0;
  Rate next_file_rate;
  Rate oldest_file_rate;
  Duration deadline_advance{};  ///< The flow's data overtakes this much of the relays' queues.
  Rate early_rate;              ///< Part of `next_file_rate`. Only for local rounds.
};

struct SatelliteAllocation {
  bool has_path = false;
  Rate rate_per_weight;  ///< What a new flow would get here beyond its minimum rate, for each unit of weight.
  std::vector<PortAllocation> ports;    ///< Those with a rate or a spare rate.
  std::optional<PortIndex> spare_port;  ///< The next hop for relayed data that the round did not expect.
  std::vector<Grant> grants;
  std::vector<StartRoute> start_routes;  ///< Sorted by delay.
  /// The next hop of each label. Without one, the data follows the quotas or takes the satellite's downlink.
  std::array<std::optional<PortIndex>, kDownlinkLabelCount> label_ports;
  /// The part of a route's rate that the satellite may use once it has no allocation with a path.
  double fallback_fraction = 1;
  double downlink_weight = 0;  ///< The weight of the group's flows, divided by its downlink count.
  Rate max_express_rate;       ///< If positive, limits the express burst of any flow, whatever its weight.
  // Only for local rounds.
  std::optional<std::int64_t> ground_cost;  ///< Of the cheapest path.
  double target_queue_bytes = 0;
  BytesPerSecond cut_rate = 0;  ///< Of all flows behind the satellite's bottleneck.
};

struct TenantShare {
  TenantKey tenant = 0;
  Rate rate;  ///< The tenant's total in the bargaining solution.
  bool may_send_express = true;
};

struct RoundOutput {
  std::vector<SatelliteAllocation> satellites;  ///< Parallel to RoundInput::satellites.
  std::vector<TenantShare> shares;              ///< Sorted by tenant.
  std::map<TenantKey, TenantAccount> accounts;
  UsageMap usage;
  std::uint64_t pivot_count = 0;        ///< Of the minimum-cost flow. It measures the work without a clock.
  BytesPerSecond fading_link_rate = 0;  ///< The preferred limit for a crosslink with fades.
  double member_fraction = 1;           ///< Only for local rounds: the domain's part of the plan's satellites.
};

/// One satellite's part of a round, with the times in its own clock.
struct ScheduledAllocation {
  TimePoint start;
  Duration period{};
  Duration activation_delay{};
  SatelliteAllocation allocation;
  std::vector<TenantShare> shares;  ///< Omits the tenants that have no flow in the domain and may send express.
  Duration plan_delay{};            ///< For a local round: the time in which a plan can include a new file.
};

}  // namespace crossflow
