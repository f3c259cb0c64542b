// Carries each tenant's shortfall or excess from one round to the next, so that errors of any cause average out.
#pragma once

#include <span>

#include "mesh/allocation/round_output.hpp"

namespace crossflow {

/// One tenant in one round.
struct TenantRound {
  TenantKey key = 0;
  TenantAccount account;
  double weight = 0;
  double unreachable_bytes = 0;  ///< The demand of its flows without a path, which the other members exclude.
  double demand_bytes = 0;
  double express_bytes = 0;
  double unused_bytes = 0;
  double start_bytes = 0;
  BytesPerSecond max_share = 0;    ///< The most that a backlog would get behind one of its bottlenecks, or 0.
  double advance_bytes = 0;        ///< The part of the credit that the tenant earns before this round's data arrives.
  BytesPerSecond share = 0;        ///< Its bargained rate, for the demand and the express bytes together.
  BytesPerSecond owed_rate = 0;    ///< Its bargained rate for all bytes that no station has yet; at least `share`.
  BytesPerSecond floor_rate = 0;   ///< What the round grants before any target.
  BytesPerSecond target_rate = 0;  ///< What the round should grant.
  BytesPerSecond granted_rate = 0;
};

/// Books the shares and what was sent outside the grants, and sets each target rate. `capacity` is that of all
/// downlinks.
void open_accounts(std::span<TenantRound> tenants, BytesPerSecond capacity, const RoundInput& input);
/// Books the granted rate. Returns nullopt if there is nothing to carry over.
std::optional<TenantAccount> close_account(const TenantRound& tenant, Duration period);
/// Returns the part of its share that a tenant keeps because of its shortfall, whatever the others are owed.
[[nodiscard]] BytesPerSecond compute_shortfall_floor(const TenantRound& tenant);
/// A tenant that already fills its own links can be repaid only by a shorter time in the queues.
[[nodiscard]] Duration compute_deadline_advance(const TenantAccount& account);
[[nodiscard]] bool may_send_express(const TenantAccount& account);
[[nodiscard]] bool may_start_locally(const TenantAccount& account);

}  // namespace crossflow
