#include "mesh/allocation/early_rates.hpp"

namespace crossflow {
namespace {

/// A flow with deadlines gets this multiple of the rate that meets them, so that it has sent 94% by half of the time.
constexpr double kDeadlineRateFactor = 4;
/// No file has a size rank below 16, and the oldest one has 0. A tenant's earliest deadlines have the ranks in between.
constexpr std::uint32_t kLastDeadlineRank = 14;
constexpr std::uint32_t kOverdueRank = 15;
/// A flow is link-limited if its satellite's links need over this part of the time in which its tenant finishes. From
/// twice that part it should fill them. The margin covers links that neighbors share, and links that end.
constexpr double kLinkLimitedTimeRatio = 0.4;
/// Links that carry over this part of the tenant's mean rate until it finishes limit nothing.
constexpr double kMaxLimitingCapacity = 0.75;
/// A tenant's time counts as at least this, so that no flow of a few small files is link-limited.
constexpr double kMinTenantSeconds = 5;
/// Link-limited flows stay behind files of this part of their size.
constexpr double kEarlySizeFraction = 1.0 / 256;
/// Only deadlines that can still be met take more than this part of a tenant's rate from its shortest files.
constexpr double kEarlyRateFraction = 0.5;

/// In the order in which they get a tenant's rate.
enum class Cause : std::uint8_t { Deadline, FullSpool, OverdueFile, LimitingLinks };

struct Request {
  Cause cause{};
  double order = 0;  ///< Within the cause, lowest first.
  std::size_t flow_index = 0;
  BytesPerSecond rate = 0;

  auto operator<=>(const Request&) const = default;
};

/// Returns a positive value for a link-limited flow, and at least 1 if it should fill its links.
double compute_link_load(const FlowDemand& flow, const TenantRound& tenant, double fleet_seconds) {
  // A share grows as other tenants finish, so no tenant needs longer than the whole fleet.
  const double tenant_seconds = std::min(fleet_seconds, tenant.demand_bytes / std::max(1.0, tenant.share));
  if (flow.exit_capacity * tenant_seconds > kMaxLimitingCapacity * tenant.demand_bytes) return 0;
  return flow.bytes / flow.exit_capacity / (kLinkLimitedTimeRatio * std::max(kMinTenantSeconds, tenant_seconds)) - 1;
}

std::vector<Request> list_requests(std::span<const FlowDemand> flows, std::span<const TenantRound> tenants,
                                   BytesPerSecond downlink_capacity) {
  double fleet_seconds = 0;
  for (const TenantRound& tenant : tenants) fleet_seconds += tenant.demand_bytes / std::max(1.0, downlink_capacity);
  std::vector<Request> requests;
  for (std::size_t index = 0; index < flows.size(); ++index) {
    const FlowDemand& flow = flows[index];
    const auto add_request = [&](Cause cause, double order, BytesPerSecond rate) {
      if (rate > 0 && flow.bytes > 0) requests.push_back({cause, order, index, std::min(rate, flow.exit_capacity)});
    };
    const FlowUrgency& urgency = flow.urgency;
    const double link_load = compute_link_load(flow, tenants[flow.tenant], fleet_seconds);
    add_request(Cause::Deadline, urgency.deadline_seconds, kDeadlineRateFactor * urgency.deadline_rate);
    add_request(Cause::FullSpool, -urgency.spool_pressure, urgency.spool_pressure * flow.exit_capacity);
    add_request(Cause::OverdueFile, flow.bytes, urgency.has_overdue_file ? flow.exit_capacity : 0);
    add_request(Cause::LimitingLinks, -link_load, link_load * flow.exit_capacity);
  }
  std::ranges::sort(requests);
  return requests;
}

}  // namespace

std::vector<std::vector<EarlyRate>> compute_early_rates(std::span<const FlowDemand> flows,
                                                        std::span<const TenantRound> tenants,
                                                        BytesPerSecond downlink_capacity) {
  struct TenantState {
    BytesPerSecond budget = 0;
    std::uint32_t deadline_rank = 0;
    /// All link-limited flows have the same rank, because the shorter one would take the links that two of them share.
    std::optional<std::uint32_t> link_limited_rank;
  };
  std::vector<TenantState> states;
  for (const TenantRound& tenant : tenants) states.push_back({kEarlyRateFraction * tenant.target_rate});

  std::vector<std::vector<EarlyRate>> rates(flows.size());
  for (const Request& request : list_requests(flows, tenants, downlink_capacity)) {
    const FlowDemand& flow = flows[request.flow_index];
    TenantState& state = states[flow.tenant];
    EarlyRate early{std::min(request.rate, state.budget), kOverdueRank};
    if (request.cause == Cause::Deadline) {
      state.deadline_rank = std::min(state.deadline_rank + 1, kLastDeadlineRank);
      early = {request.rate, state.deadline_rank};
    } else {
      state.budget -= early.rate;
    }
    if (request.cause == Cause::LimitingLinks) {
      if (!state.link_limited_rank) state.link_limited_rank = compute_size_rank(kEarlySizeFraction * flow.bytes);
      early = {early.rate, *state.link_limited_rank, /*is_for_last_files=*/true};
    }
    if (early.rate > 0) rates[request.flow_index].push_back(early);
  }
  return rates;
}

}  // namespace crossflow
