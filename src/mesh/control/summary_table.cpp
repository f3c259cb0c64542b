#include "mesh/control/summary_table.hpp"

#include "base/core/random.hpp"
#include "mesh/allocation/mesh_graph.hpp"
#include "mesh/control/message_codec.hpp"

namespace crossflow {
namespace {

std::vector<SatelliteState> select_connected(std::vector<SatelliteState> satellites, MemberId root) {
  const std::optional<std::uint32_t> root_index = find_satellite(satellites, root);
  if (!root_index) return {};
  std::vector<PathArc> arcs;
  for (const MeshLink& link : list_mesh_links(satellites)) arcs.push_back({link.from, link.to, 1});
  const PathTree paths = find_shortest_paths(satellites.size() + 1, arcs, *root_index);
  std::vector<SatelliteState> connected;
  for (std::uint32_t index = 0; index < satellites.size(); ++index) {
    if (paths.is_reachable(index)) connected.push_back(std::move(satellites[index]));
  }
  return connected;
}

}  // namespace

void SummaryTable::add_summary(const control::Announcement& announcement, const control::Summary& summary,
                               std::uint64_t round) {
  DomainSummary& domain = domains_[announcement.domain()];
  if (domain.coordinator != announcement.coordinator()) domain.sequence = 0;
  domain.coordinator = announcement.coordinator();
  domain.round = round;
  domain.min_period = decode_milliseconds(summary.min_period_ms());
  domain.min_local_period = decode_milliseconds(summary.min_local_period_ms());
  domain.min_activation_delay = decode_milliseconds(summary.min_activation_delay_ms());
  domain.supports_strict_order = summary.supports_strict_order();
  domain.is_solver_slow = summary.is_solver_slow();
  domain.remote_usage.reset();
  if (summary.has_remote_usage()) domain.remote_usage = decode_usage(summary.remote_usage());
  domain.accounts.clear();
  for (const control::Account& account : summary.accounts())
    domain.accounts[account.tenant()] = decode_account(account);

  const bool is_complete = summary.base_sequence() == 0;
  domain.is_missing_base = !is_complete && summary.base_sequence() != domain.sequence;
  if (domain.is_missing_base) return;
  if (is_complete) domain.satellites.clear();
  domain.change_bytes.add_sample(is_complete ? domain.change_bytes.get_value()
                                             : static_cast<double>(announcement.summary().size()));
  apply_changes(summary, domain.satellites);
  domain.sequence = announcement.sequence();
  for (const auto& [id, satellite] : domain.satellites) {
    for (const FlowState& flow : satellite.flows) {
      if (flow.express_bytes == 0 && flow.unused_bytes == 0 && flow.start_bytes == 0) continue;
      FlowEvents& events = events_[{id, flow.tenant}];
      events = {events.express_bytes + flow.express_bytes, events.unused_bytes + flow.unused_bytes,
                events.start_bytes + flow.start_bytes};
    }
  }
}

RoundInput SummaryTable::take_input(std::uint64_t round, MemberId root) {
  RoundInput input;
  Duration local_period{};
  bool is_solver_slow = false;
  MemberId usage_source = UINT64_MAX;
  std::vector<const SatelliteState*> states;
  for (const auto& [key, domain] : domains_) {
    for (const auto& [id, satellite] : domain.satellites) {
      // A coordinator that has died cannot say so, and neither can its neighbors in its domain.
      if (id != domain.coordinator || domain.round + kValidPeriods > round) states.push_back(&satellite);
    }
    if (domain.round + kValidPeriods < round) continue;
    for (const auto& [tenant, account] : domain.accounts) {
      // When two groups merge, the account of the one that has been serving the tenant counts.
      TenantAccount& merged = input.accounts.try_emplace(tenant, account).first->second;
      if (account.recent_share > merged.recent_share) merged = account;
    }
    // Only the lowest coordinator refreshes its table. After a merge, that of another has the group's own flows.
    if (domain.remote_usage && domain.coordinator < usage_source) {
      usage_source = domain.coordinator;
      input.remote_usage = *domain.remote_usage;
    }
    input.has_strict_order &= domain.supports_strict_order;
    local_period = std::max(local_period, domain.min_local_period);
    is_solver_slow |= domain.is_solver_slow;
    input.period = std::max(input.period, std::min(domain.min_period, kMaxRoundPeriod));
    input.activation_delay = std::max(input.activation_delay, domain.min_activation_delay);
  }
  // Only is_solver_slow has a hysteresis, so the rounds stay local while the plan's period falls to their own.
  if (input.has_strict_order && is_solver_slow && local_period > 0s && local_period <= input.period &&
      local_period < kMaxRoundPeriod)
    input.local_period = local_period;
  std::ranges::stable_sort(states, {}, &SatelliteState::id);
  for (const SatelliteState* satellite : states) {
    if (input.satellites.empty() || input.satellites.back().id != satellite->id) input.satellites.push_back(*satellite);
  }
  input.satellites = select_connected(std::move(input.satellites), root);
  for (SatelliteState& satellite : input.satellites) {
    for (FlowState& flow : satellite.flows) {
      const auto events = events_.find({satellite.id, flow.tenant});
      flow.express_bytes = events == events_.end() ? 0 : events->second.express_bytes;
      flow.unused_bytes = events == events_.end() ? 0 : events->second.unused_bytes;
      flow.start_bytes = events == events_.end() ? 0 : events->second.start_bytes;
    }
  }
  events_.clear();
  return input;
}

std::uint32_t SummaryTable::compute_digest(std::uint64_t round) const {
  std::uint64_t digest = 0;
  for (const auto& [key, domain] : domains_) {
    if (domain.round >= round) digest += derive_seed(domain.coordinator, domain.sequence);
  }
  return static_cast<std::uint32_t>(digest);
}

const DomainSummary* SummaryTable::find_domain(DomainKey domain) const {
  const auto entry = domains_.find(domain);
  return entry == domains_.end() ? nullptr : &entry->second;
}

}  // namespace crossflow
