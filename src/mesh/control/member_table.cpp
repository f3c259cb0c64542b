#include "mesh/control/member_table.hpp"

#include <cmath>
#include <utility>

#include "mesh/allocation/mesh_graph.hpp"
#include "mesh/control/message_codec.hpp"

namespace crossflow {
namespace {

/// After this many rounds, a report that has not come will not come.
constexpr int kMaxSilentRounds = 3 * kValidPeriods;

FlowState* find_flow(SatelliteState& state, TenantKey tenant) {
  const auto flow = std::ranges::lower_bound(state.flows, tenant, {}, &FlowState::tenant);
  return flow != state.flows.end() && flow->tenant == tenant ? &*flow : nullptr;
}

}  // namespace

void limit_and_round_flows(SatelliteState& state, Duration period) {
  std::erase_if(state.flows, [](const FlowState& flow) { return flow.is_empty(); });
  for (FlowState& flow : state.flows) {
    double max_bytes = flow.max_rate > 0 ? std::exchange(flow.max_rate, 0) * to_seconds(period) : INFINITY;
    for (DemandClass& demand : flow.classes) {
      demand.bytes = round_to_magnitude(std::clamp(max_bytes, 0.0, demand.bytes));
      max_bytes = std::max(0.0, max_bytes - demand.bytes);
    }
    std::erase_if(flow.classes, [](const DemandClass& demand) { return demand.bytes == 0; });
    flow.pending_bytes = round_to_magnitude(flow.pending_bytes);
  }
}

void MemberTable::handle_report(const control::Report& report, TimePoint now) {
  if (members_.size() >= kMaxDomainMembers && !members_.contains(report.satellite().id())) return;
  Member& member = members_[report.satellite().id()];
  if (report.sequence() <= member.sequence) return;  // A newer one has taken a faster path.
  member.sequence = report.sequence();
  member.last_seen_time = now;
  const SatelliteState previous = std::exchange(member.state, {});
  apply_changes(report.satellite(), member.state);
  for (const FlowState& unpublished : previous.flows) {
    if (FlowState* flow = find_flow(member.state, unpublished.tenant)) {
      flow->express_bytes += unpublished.express_bytes;
      flow->unused_bytes += unpublished.unused_bytes;
    }
  }
  member.contact_ends.clear();
  for (const control::ContactEnd& end : report.contact_ends())
    member.contact_ends[end.port()] = channels_.decode_time(end.time());

  member.record_missed_rounds(report);
  std::erase_if(member.pending_grants, [&](const PendingGrant& grant) { return grant.round <= report.last_round(); });
  for (const PendingGrant& grant : member.pending_grants) member.subtract_grant(grant);
}

DomainState MemberTable::take_state(TimePoint start, Duration period) {
  DomainState domain;
  for (auto& [id, member] : members_) {
    // open_accounts() credits at most one period of `unused_bytes` in each round.
    if (!member.refunds.empty()) {
      for (const auto& [tenant, byte_count] : member.refunds.front()) {
        if (FlowState* flow = find_flow(member.state, tenant)) flow->unused_bytes += byte_count;
      }
      member.refunds.erase(member.refunds.begin());
    }
    SatelliteState& state = domain[id] = member.state;
    for (FlowState& flow : member.state.flows) flow.express_bytes = flow.unused_bytes = 0;

    for (LinkState& link : state.links) {
      const auto end = member.contact_ends.find(link.port);
      if (end == member.contact_ends.end() || link.capacity == 0) continue;
      // The round's data must reach the link and pass its queue before the contact ends.
      const Duration margin = period / 2 + std::min(period, from_seconds(state.queued_bytes / link.capacity));
      const double fraction = std::clamp(to_seconds(end->second - margin - start) / to_seconds(period), 0.0, 1.0);
      link.capacity = round_to_magnitude(fraction * link.capacity);
    }
  }
  return domain;
}

void MemberTable::record_round(std::uint64_t round, const RoundInput& input, const RoundOutput& output, TimePoint now) {
  const auto to_bytes = [&](Rate rate) { return rate.to_bytes_per_second() * to_seconds(input.period); };
  for (auto& [id, member] : members_) {
    const std::optional<std::uint32_t> index = find_satellite(input.satellites, id);
    if (!index) continue;
    member.last_seen_time = now;
    std::erase_if(member.pending_grants,
                  [&](const PendingGrant& grant) { return round - grant.round > kMaxSilentRounds; });
    for (const Grant& grant : output.satellites[*index].grants) {
      member.pending_grants.push_back(
          {round, grant.tenant, to_bytes(grant.next_file_rate), to_bytes(grant.oldest_file_rate)});
      member.subtract_grant(member.pending_grants.back());
    }
  }
}

void MemberTable::remove_silent_members(Duration period, TimePoint now) {
  std::erase_if(members_,
                [&](const auto& entry) { return now > entry.second.last_seen_time + kMaxSilentRounds * period; });
}

bool MemberTable::has_demand() const {
  return std::ranges::any_of(members_, [](const auto& entry) {
    return !entry.second.state.flows.empty() || entry.second.state.queued_bytes > 0;
  });
}

std::vector<BytesPerSecond> MemberTable::list_crosslink_capacities() const {
  std::vector<BytesPerSecond> capacities;
  for (const auto& [id, member] : members_) {
    for (const LinkState& link : member.state.links) {
      if (link.peer && link.capacity > 0) capacities.push_back(link.capacity);
    }
  }
  return capacities;
}

std::uint32_t MemberTable::get_report_sequence(MemberId id) const {
  const auto member = members_.find(id);
  return member == members_.end() ? 0 : member->second.sequence;
}

// The accounts have charged the grants of each missed round, while the satellite has repeated its previous allocation.
void MemberTable::Member::record_missed_rounds(const control::Report& report) {
  const std::uint64_t round_count = report.last_round() - std::exchange(last_round, report.last_round());
  for (std::uint64_t age = std::min<std::uint64_t>(round_count, kMaxSilentRounds); age-- > 0;) {
    std::map<TenantKey, double> granted_bytes;
    for (const PendingGrant& grant : pending_grants) {
      if (grant.round == last_round - age)
        granted_bytes[grant.tenant] = grant.next_file_bytes + grant.oldest_file_bytes;
    }
    if ((report.missed_round_mask() >> age & 1) == 0) {
      repeated_bytes = std::move(granted_bytes);
    } else if (!granted_bytes.empty()) {
      for (const auto& [tenant, byte_count] : repeated_bytes) granted_bytes[tenant] -= byte_count;
      refunds.push_back(std::move(granted_bytes));
    }
  }
}

void MemberTable::Member::subtract_grant(const PendingGrant& grant) {
  if (FlowState* flow = find_flow(state, grant.tenant))
    flow->subtract_grant(grant.next_file_bytes, grant.oldest_file_bytes);
}

}  // namespace crossflow
