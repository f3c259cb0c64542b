#include "prices/flow_table.hpp"

#include <array>
#include <boost/crc.hpp>

#include "prices/message_codec.hpp"

namespace crossflow::prices {
namespace {

/// A flow demands the rate that would send its backlog in this time.
constexpr double kDemandHorizonSeconds = 0.7;
/// Demand stays at its peak until the backlog would last only this long, so a file's rate does not decay with its tail.
constexpr double kTailHorizonSeconds = 0.35;
/// The time constant of the measured send rate.
constexpr double kSendRateSeconds = 0.2;
constexpr double kNegligibleExpressBytes = 100;
/// A return priority of 1 advances deadlines by this time.
constexpr double kReturnAdvanceSeconds = 1;
/// The ratios of demand to share that separate the merged claims.
constexpr std::array<double, kMaxReportedClaims - 1> kClaimRatioBounds = {0.3, 1, 3, 10};

TenantKey hash_tenant_name(std::string_view name) {
  boost::crc_32_type checksum;
  checksum.process_bytes(name.data(), name.size());
  return checksum.checksum();
}

}  // namespace

void FlowTable::set_policy(std::shared_ptr<const FleetPolicy> policy) {
  policy_ = std::move(policy);
  for (Flow& flow : flows_) flow.tenant_key.reset();
}

void FlowTable::update_flows(std::span<const FlowDemand> demands, const DomainAggregator& fleet,
                             bool may_raise_fractions, TimePoint now) {
  const double elapsed_seconds = to_seconds(now - std::exchange(update_time_, now).value_or(now));
  const double retention = std::exp(-elapsed_seconds / kDemandHorizonSeconds);
  flows_.resize(demands.size());

  for (std::size_t index = 0; index < demands.size(); ++index) {
    const FlowDemand& input = demands[index];
    Flow& flow = flows_[index];
    if (!flow.tenant_key) load_terms(flow, input.tenant);
    const TenantFactors previous = std::exchange(flow.factors, fleet.get_factors(*flow.tenant_key));
    if (!may_raise_fractions) flow.factors.fraction = std::min(flow.factors.fraction, previous.fraction);
    if (return_time_) flow.return_priority = compute_return_priority(flow.factors.activity, now - *return_time_);
    const std::uint64_t sent_bytes =
        input.total_sent_bytes - std::exchange(flow.total_sent_bytes, input.total_sent_bytes);
    flow.send_rate =
        (flow.send_rate * kSendRateSeconds + static_cast<double>(sent_bytes)) / (kSendRateSeconds + elapsed_seconds);

    // Express files come and go between two samples, so demand also covers what was sent recently.
    flow.recent_express_bytes *= retention;
    flow.recent_express_bytes += static_cast<double>(input.total_express_bytes - flow.total_express_bytes);
    flow.total_express_bytes = input.total_express_bytes;
    if (flow.recent_express_bytes < kNegligibleExpressBytes) flow.recent_express_bytes = 0;
    const auto unsent_bytes = static_cast<double>(input.unsent_bytes);
    const BytesPerSecond held_demand = std::min(flow.demand, unsent_bytes / kTailHorizonSeconds);
    flow.demand = std::max(held_demand, std::max(unsent_bytes, flow.recent_express_bytes) / kDemandHorizonSeconds);
  }
}

std::vector<FlowClaim> FlowTable::build_claims(const ShareLevel& level) const {
  std::array<FlowClaim, kMaxReportedClaims> groups{};
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    const Flow& flow = flows_[index];
    if (flow.demand == 0) continue;
    const auto bound = std::ranges::lower_bound(kClaimRatioBounds, flow.demand / get_share(index, level));
    FlowClaim& group = groups[bound - kClaimRatioBounds.begin()];
    const double factor = flow.factors.fraction * flow.factors.compensation;
    group.weight += factor * flow.weight;
    group.min_rate += factor * flow.min_rate;
    group.demand += flow.demand;
  }
  std::vector<FlowClaim> claims;
  std::ranges::copy_if(groups, std::back_inserter(claims), [](const FlowClaim& group) { return group.demand > 0; });
  return claims;
}

FlowUsageMap FlowTable::compute_usage(const ShareLevel& level) const {
  FlowUsageMap usage;
  for (const Flow& flow : flows_) {
    if (flow.demand == 0 || !flow.tenant_key) continue;
    const BytesPerSecond tenant_share = level.get_share(flow.weight, flow.min_rate);
    const BytesPerSecond share = flow.factors.fraction * tenant_share;
    usage[*flow.tenant_key] =
        flow.demand < share ? FlowUsage{.satisfied_fraction = flow.send_rate / tenant_share}
                            : FlowUsage{.backlogged_flow_count = 1, .share_rate = share, .send_rate = flow.send_rate};
  }
  return usage;
}

BytesPerSecond FlowTable::get_share(std::size_t flow_index, const ShareLevel& level) const {
  if (flow_index >= flows_.size()) return level.get_share(1, 0);
  const Flow& flow = flows_[flow_index];
  return flow.factors.fraction * flow.factors.compensation * level.get_share(flow.weight, flow.min_rate);
}

Duration FlowTable::get_deadline_advance(std::size_t flow_index) const {
  if (flow_index >= flows_.size()) return {};
  const Flow& flow = flows_[flow_index];
  return compute_deadline_advance(flow.factors.activity) + from_seconds(kReturnAdvanceSeconds * flow.return_priority);
}

void FlowTable::load_terms(Flow& flow, std::string_view tenant) const {
  const auto entry = policy_->find(tenant);
  const TenantTerms terms = entry == policy_->end() ? TenantTerms{} : entry->second.get_terms(domain_);
  flow.weight = terms.weight;
  flow.min_rate = terms.min_rate.to_bytes_per_second();
  // Tenants whose hashes collide get consecutive keys.
  const TenantKey hash = hash_tenant_name(tenant);
  flow.tenant_key = hash + static_cast<TenantKey>(std::count_if(policy_->begin(), entry, [&](const auto& other) {
                      return hash_tenant_name(other.first) == hash;
                    }));
}

}  // namespace crossflow::prices
