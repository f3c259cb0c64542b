#include "mesh/allocation/tenant_accounts.hpp"

#include <cmath>

namespace crossflow {
namespace {

/// The window over which shares are promised. A credit decays over this time, and averages cover half of it.
constexpr double kWindowSeconds = 60;
/// The promise holds in every window, including one in which a tenant repays a debt. This much costs it 3%.
constexpr double kMaxDebtSeconds = 2;
constexpr double kMaxCreditSeconds = 10;
/// A new backlog is reported at once. The report travels for half a round, and waits for the other half.
constexpr double kReportRounds = 1;
/// A credit is repaid over this many rounds. A large debt takes longer, because the target stays positive.
constexpr double kRepaymentRounds = 4;
/// A tenant adds at most this time at its share to the common credit, so that little of a large credit becomes void.
constexpr double kMaxCommonCreditSeconds = 1;
/// Express data bypasses the allocation, so a tenant may send only this part of its share that way, in bursts of this
/// time at its share.
constexpr double kExpressShareRatio = 0.2;
/// A target keeps this part of the rate while it repays an express burst, which may precede the window of the promise.
constexpr double kMinExpressRepaymentRatio = 0.85;
/// Bounds the time for which a burst in many domains, or a wrong report, prevents a tenant's starts.
constexpr double kMaxStartDebtSeconds = 10 * kWindowSeconds;
/// Only grants below this part of the owed rate add to a shortfall. Otherwise noise would give every tenant a floor.
constexpr double kShortfallRatio = 0.97;
/// A tenant with a shortfall of this time at its share repays nothing (journal/shortfall-floor.md).
constexpr double kMaxShortfallSeconds = 2;

/// Returns the rate to which the limits of the account refer. A credit outlasts the pause between two backlogs.
BytesPerSecond get_account_rate(const TenantRound& tenant) {
  return std::max<double>(tenant.owed_rate, tenant.account.is_backlogged ? 0 : tenant.account.recent_share);
}

void update_backlog(TenantRound& tenant, double period) {
  TenantAccount& account = tenant.account;
  account.is_backlogged = tenant.share * period < 0.999 * (tenant.demand_bytes + tenant.express_bytes);
  account.recent_share +=
      static_cast<float>((tenant.owed_rate - account.recent_share) * period / (period + kWindowSeconds / 2));
}

void update_express_debt(TenantRound& tenant, BytesPerSecond rate_per_weight, double period) {
  // The share of a tenant without a backlog is only its demand.
  const BytesPerSecond share = tenant.account.is_backlogged ? tenant.share : tenant.weight * rate_per_weight;
  const double debt = tenant.account.express_debt_seconds + tenant.express_bytes / std::max(share, 1.0);
  tenant.account.express_debt_seconds =
      static_cast<float>(std::clamp(debt - kExpressShareRatio * period, 0.0, kExpressShareRatio * kWindowSeconds));
}

/// Each domain starts a tenant on its own, and data that they have started never becomes a backlog in a plan.
void update_start_debt(TenantRound& tenant, double period) {
  const double seconds_per_byte = tenant.max_share > 0 ? 1 / tenant.max_share : 0;
  const double start_seconds = tenant.start_bytes * seconds_per_byte;
  // The plan that finds a backlog ends the start, so the two cover different periods.
  const double used_seconds = tenant.account.is_backlogged
                                  ? std::max(start_seconds, period)
                                  : start_seconds + period * std::min(1.0, tenant.share * seconds_per_byte);
  const double debt = tenant.account.start_debt_seconds / (1 + period / kWindowSeconds) + (used_seconds - period);
  tenant.account.start_debt_seconds = static_cast<float>(std::clamp(debt, 0.0, kMaxStartDebtSeconds));
}

/// A grant for a link that had already failed was never part of the share, so the others must not repay it.
double get_unused_bytes(const TenantRound& tenant, double period) {
  return std::min(tenant.unused_bytes, tenant.share * period);
}

float compute_shortfall_bytes(const TenantRound& tenant, double period) {
  // The queues that replace its grants hold its own express burst.
  if (!may_send_express(tenant.account)) return 0;
  const double sent_bytes = tenant.granted_rate * period + tenant.express_bytes - get_unused_bytes(tenant, period);
  const double shortfall = tenant.account.shortfall_bytes / (1 + period / (kWindowSeconds / 2)) +
                           kShortfallRatio * tenant.owed_rate * period - sent_bytes;
  return static_cast<float>(
      std::clamp(shortfall, 0.0, kMaxCreditSeconds * std::max<double>(tenant.share, tenant.account.recent_share)));
}

/// A debt lowers the rate that the tenant could get, which exceeds `share` at the end of a backlog. It never stops it.
BytesPerSecond compute_target_rate(const TenantRound& tenant, double period) {
  const BytesPerSecond correction = (tenant.account.credit_bytes / kRepaymentRounds - tenant.express_bytes) / period;
  if (correction >= 0) return tenant.share + correction;
  const BytesPerSecond rate = tenant.account.is_backlogged ? tenant.share : get_account_rate(tenant);
  const BytesPerSecond min_rate =
      tenant.account.express_debt_seconds > 0 ? kMinExpressRepaymentRatio * rate - tenant.express_bytes / period : 0;
  return std::min(tenant.share, std::max(min_rate, rate * rate / (rate - correction)));
}

}  // namespace

void open_accounts(std::span<TenantRound> tenants, BytesPerSecond capacity, const RoundInput& input) {
  const double period = to_seconds(input.period);
  double queued_bytes = 0;
  for (const SatelliteState& satellite : input.satellites) queued_bytes += satellite.queued_bytes;
  const double grant_delay = input.local_period ? (kReportRounds + 1) * to_seconds(*input.local_period)
                                                : kReportRounds * period + to_seconds(input.activation_delay);
  const double start_delay = grant_delay + std::min(queued_bytes / std::max(capacity, 1.0), kMaxCreditSeconds);
  double total_weight = 0;
  double backlogged_credit = 0;
  BytesPerSecond backlogged_share = 0;
  for (TenantRound& tenant : tenants) {
    update_backlog(tenant, period);
    update_start_debt(tenant, period);
    // Without the advance, the delay of a backlog would be credited only after its last grant.
    tenant.advance_bytes = start_delay * tenant.owed_rate;
    double credit = tenant.account.credit_bytes / (1 + period / kWindowSeconds) + get_unused_bytes(tenant, period) +
                    tenant.advance_bytes;
    const BytesPerSecond share = get_account_rate(tenant);
    if (tenant.share > 0 || tenant.unreachable_bytes == 0)
      credit = std::clamp(credit, -kMaxDebtSeconds * share, kMaxCreditSeconds * share);
    tenant.account.credit_bytes = static_cast<float>(credit);
    total_weight += tenant.weight;
    if (!tenant.account.is_backlogged) continue;
    backlogged_credit += std::min(credit, kMaxCommonCreditSeconds * tenant.share);
    backlogged_share += tenant.share;
  }
  // Only another tenant can repay a credit, so the part that all have in common is void.
  const double common_credit_seconds = backlogged_credit / std::max(backlogged_share, 1.0);
  BytesPerSecond backlogged_target = 0;
  for (TenantRound& tenant : tenants) {
    if (tenant.account.is_backlogged)
      tenant.account.credit_bytes -= static_cast<float>(common_credit_seconds * tenant.share);
    tenant.target_rate = compute_target_rate(tenant, period);
    update_express_debt(tenant, total_weight > 0 ? capacity / total_weight : 0, period);
    if (tenant.account.is_backlogged) backlogged_target += tenant.target_rate;
  }
  for (TenantRound& tenant : tenants) {
    if (tenant.account.is_backlogged && backlogged_target > 0)
      tenant.target_rate *= backlogged_share / backlogged_target;
  }
}

std::optional<TenantAccount> close_account(const TenantRound& tenant, Duration period) {
  TenantAccount account = tenant.account;
  account.credit_bytes = static_cast<float>(account.credit_bytes - tenant.advance_bytes - tenant.express_bytes +
                                            (tenant.owed_rate - tenant.granted_rate) * to_seconds(period));
  account.shortfall_bytes = compute_shortfall_bytes(tenant, to_seconds(period));
  constexpr float kNegligibleBytes = 1000;
  const bool is_settled = !account.is_backlogged && account.express_debt_seconds + account.start_debt_seconds == 0 &&
                          std::abs(account.credit_bytes) + account.recent_share < kNegligibleBytes;
  return is_settled ? std::nullopt : std::optional(account);
}

BytesPerSecond compute_shortfall_floor(const TenantRound& tenant) {
  return std::min(tenant.share, tenant.account.shortfall_bytes / kMaxShortfallSeconds);
}

Duration compute_deadline_advance(const TenantAccount& account) {
  // Smaller credits fluctuate from round to round, and would only reorder the data of each flow.
  const double credit_seconds = account.credit_bytes / std::max(1.0F, account.recent_share) - kMaxCommonCreditSeconds;
  return from_seconds(to_seconds(kMaxDeadlineAdvance) * std::clamp(2 * credit_seconds / kMaxCreditSeconds, 0.0, 1.0));
}

bool may_send_express(const TenantAccount& account) {
  return account.express_debt_seconds <= to_seconds(kExpressBurstTime);
}

bool may_start_locally(const TenantAccount& account) {
  return !account.is_backlogged && account.start_debt_seconds <= kMaxDebtSeconds;
}

}  // namespace crossflow
