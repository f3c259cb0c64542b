// The state of the fleet from which a round is solved. Coordinators with equal inputs compute equal allocations.
#pragma once

#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "base/core/identity.hpp"
#include "mesh/bargaining/nash_shares.hpp"

namespace crossflow {

/// Names one process of a satellite, so that a restarted or cloned node is a new member. It orders as NodeId does.
using MemberId = std::uint64_t;
using TenantKey = std::uint32_t;

/// A rank orders the files of a tenant, lowest first: kRanksPerPriority for each priority below the highest, plus two
/// for each doubling of the unsent bytes.
inline constexpr std::uint32_t kRanksPerPriority = 128;
inline constexpr std::uint32_t kPriorityCount = 3;
/// Returns the part of a rank that depends on the size, which is below kRanksPerPriority.
std::uint32_t compute_size_rank(double byte_count);
/// Enough for the files that one flow can finish between a report and its effect.
inline constexpr std::size_t kMaxDemandClasses = 4;
/// A tenant may send this much time at its share as express data, without waiting for a grant.
inline constexpr Duration kExpressBurstTime = 1s;

/// Returns Unix seconds, and never 0.
inline std::uint32_t encode_wall_time(WallTime time) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(time.time_since_epoch() / 1s, 1, UINT32_MAX));
}

struct LinkState {
  PortIndex port = 0;
  std::optional<MemberId> peer;  ///< nullopt for a downlink.
  BytesPerSecond capacity = 0;   ///< Outward. 0 if the link's contact ends before the round.
  Duration delay{};
  bool has_fades = false;  ///< The link has outages that end before a round can react to them.

  bool operator==(const LinkState&) const = default;
};

/// Bytes of one rank that no earlier round has granted.
struct DemandClass {
  std::uint32_t rank = 0;
  double bytes = 0;

  bool operator==(const DemandClass&) const = default;
};

/// Why a flow should not wait for its tenant's shorter files on other satellites. It covers the highest priority.
struct FlowUrgency {
  BytesPerSecond deadline_rate = 0;  ///< The lowest constant rate that meets every deadline that has not passed.
  double deadline_seconds = 0;       ///< Until the first of those.
  bool has_overdue_file = false;
  /// Rises from 0 to 1 as the tenant's files fill the last part of the space that the spool has for them.
  double spool_pressure = 0;

  bool operator==(const FlowUrgency&) const = default;
};

/// One tenant's data on one satellite.
struct FlowState {
  TenantKey tenant = 0;
  double weight = 1;
  BytesPerSecond min_rate = 0;
  std::vector<DemandClass> classes;  ///< In the order in which they are sent.
  /// When the oldest file of the highest priority was accepted, in Unix seconds. 0 unless it has waited for long.
  std::uint32_t oldest_file_time = 0;
  double express_bytes = 0;  ///< Sent since the previous round.
  /// Grants since the previous round that the links did not take. Negative if the flow has sent more than its grants.
  double unused_bytes = 0;
  double pending_bytes = 0;  ///< Granted or sent, and not yet at a station.
  FlowUrgency urgency;
  double start_bytes = 0;       ///< Granted by local rounds since the previous plan, at a start rate.
  BytesPerSecond max_rate = 0;  ///< If positive, the source cannot read faster. Its coordinator limits `classes` to it.

  [[nodiscard]] double get_demand_bytes() const;
  /// Returns the bytes of the classes whose rank divided by kRanksPerPriority is `priority_index`.
  [[nodiscard]] double get_priority_bytes(std::uint32_t priority_index) const;
  /// Moves granted bytes to `pending_bytes` from the first classes, and those for the oldest file from the last ones.
  void subtract_grant(double next_file_bytes, double oldest_file_bytes);
  [[nodiscard]] bool is_empty() const {
    return classes.empty() && express_bytes == 0 && unused_bytes == 0 && pending_bytes == 0 && start_bytes == 0;
  }
  bool operator==(const FlowState&) const = default;
};

struct SatelliteState {
  MemberId id = 0;
  std::vector<LinkState> links;        ///< Sorted by port.
  std::vector<FlowState> flows;        ///< Sorted by tenant.
  double queued_bytes = 0;             ///< Relayed data that has been waiting throughout the last round.
  double max_queue_bytes = 0;          ///< The longest queue that a round may plan.
  BytesPerSecond max_source_rate = 0;  ///< If positive, the limit of all its flows together.

  bool operator==(const SatelliteState&) const = default;
};

/// What one round passes to the next about a tenant. The members are floats because summaries carry them exactly.
struct TenantAccount {
  float credit_bytes = 0;          ///< The tenant's past owed rates minus what it has sent.
  float recent_share = 0;          ///< The moving average of its owed rate.
  float express_debt_seconds = 0;  ///< What it has recently sent without a grant, as time at its share.
  bool is_backlogged = false;
  float start_debt_seconds = 0;  ///< How far the starts in all domains have exceeded its share, as time at that share.
  float shortfall_bytes = 0;  ///< Its recent owed rates minus what it has sent. Unlike a credit, it never becomes void.

  bool operator==(const TenantAccount&) const = default;
};

struct RoundInput {
  Duration period{};                       ///< How long the allocation applies.
  Duration activation_delay{};             ///< From the publication of this state until the allocation applies.
  std::vector<SatelliteState> satellites;  ///< Sorted by ID.
  std::map<TenantKey, TenantAccount> accounts;
  UsageMap remote_usage;  ///< On satellites to which no crosslinks lead.
  /// False while a coordinator of version 0.3.0 takes part. The round then has that version's costs, so the parts fit.
  bool has_strict_order = true;
  std::optional<Duration> local_period;  ///< Set if the round is a plan, which each domain refines at this interval.

  bool operator==(const RoundInput&) const = default;
};

}  // namespace crossflow
