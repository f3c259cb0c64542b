#include "mesh/allocation/early_rates.hpp"

namespace crossflow {
namespace {

/// A flow is link-limited if its satellite's links need over this part of the time in which its tenant finishes. From
/// twice that part it should fill them. The margin covers links that neighbors share, and links that end.
constexpr double kLinkLimitedTimeRatio = 0.4;
/// Links that carry over this part of the tenant's mean rate until it finishes limit nothing.
constexpr double kMaxLimitingCapacity = 0.75;
/// A tenant's time counts as at least this, so that no flow of a few small files is link-limited.
constexpr double kMinTenantSeconds = 5;
/// A tenant's link-limited flows get up to this part of its rate early, but behind files of this part of their size.
constexpr double kEarlyRateFraction = 0.5;
constexpr double kEarlySizeFraction = 1.0 / 256;

}  // namespace

std::vector<EarlyRate> compute_early_rates(std::span<const FlowDemand> backlogs, std::span<const TenantRound> tenants,
                                           BytesPerSecond downlink_capacity) {
  // A share grows as other tenants finish, so no tenant needs longer than the whole fleet.
  double fleet_seconds = 0;
  std::vector<BytesPerSecond> budgets;
  for (const TenantRound& tenant : tenants) {
    fleet_seconds += tenant.demand_bytes / std::max(1.0, downlink_capacity);
    budgets.push_back(kEarlyRateFraction * tenant.target_rate);
  }
  std::vector<std::pair<double, std::size_t>> limited_flows;  // The negated load of the links, and the index.
  for (std::size_t index = 0; index < backlogs.size(); ++index) {
    const FlowDemand& backlog = backlogs[index];
    const TenantRound& tenant = tenants[backlog.tenant];
    const double tenant_seconds = std::min(fleet_seconds, tenant.demand_bytes / std::max(1.0, tenant.share));
    if (backlog.exit_capacity * tenant_seconds > kMaxLimitingCapacity * tenant.demand_bytes) continue;
    const double link_seconds = backlog.bytes / backlog.exit_capacity;
    const double load = link_seconds / (kLinkLimitedTimeRatio * std::max(kMinTenantSeconds, tenant_seconds)) - 1;
    if (load > 0) limited_flows.emplace_back(-load, index);
  }
  std::ranges::sort(limited_flows);

  std::vector<EarlyRate> rates(backlogs.size());
  // A tenant's flows have equal ranks, because the shorter one would take the links that two of them share.
  std::map<std::uint32_t, std::uint32_t> size_ranks;
  for (const auto& [negated_load, index] : limited_flows) {
    const auto& [tenant, byte_count, exit_capacity] = backlogs[index];
    rates[index] = {std::min(budgets[tenant], std::min(1.0, -negated_load) * exit_capacity),
                    size_ranks.try_emplace(tenant, compute_size_rank(kEarlySizeFraction * byte_count)).first->second};
    budgets[tenant] -= rates[index].rate;
  }
  return rates;
}

}  // namespace crossflow
