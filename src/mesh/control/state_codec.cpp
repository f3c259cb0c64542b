#include "mesh/control/state_codec.hpp"

#include <cmath>

#include "mesh/control/message_codec.hpp"

namespace crossflow {
namespace {

/// Bounds the links and the flows of one satellite.
constexpr std::size_t kMaxRecords = 4096;
/// Every satellite makes progress without an allocation.
constexpr double kMinFallbackFraction = 0.01;

std::uint32_t encode_rate(Rate rate) { return encode_magnitude(rate.to_bytes_per_second()); }
Rate decode_rate(std::uint32_t code) { return Rate::from_bytes_per_second(decode_magnitude(code)); }

std::uint32_t encode_next_hop(PortIndex port, std::size_t label) {
  return static_cast<std::uint32_t>(port * kDownlinkLabelCount + label);
}

std::pair<PortIndex, std::uint8_t> decode_next_hop(std::uint32_t code) {
  return {static_cast<PortIndex>(code / kDownlinkLabelCount), static_cast<std::uint8_t>(code % kDownlinkLabelCount)};
}

std::int32_t encode_signed_magnitude(double value) {
  return (value < 0 ? -1 : 1) * static_cast<std::int32_t>(encode_magnitude(std::abs(value)));
}

double decode_signed_magnitude(std::int64_t code) {
  return (code < 0 ? -1 : 1) * decode_magnitude(static_cast<std::uint32_t>(std::abs(code)));
}

std::uint32_t get_key(const LinkState& link) { return link.port; }
std::uint32_t get_key(const FlowState& flow) { return flow.tenant; }

void encode_record(const LinkState& link, control::Link& encoded) {
  encoded.set_port(link.port);
  if (link.peer) encoded.set_peer(*link.peer);
  encoded.set_capacity(encode_magnitude(link.capacity));
  encoded.set_delay_ms(encode_milliseconds(link.delay));
  encoded.set_has_fades(link.has_fades);
}

LinkState decode_record(const control::Link& link) {
  return {link.port(), link.has_peer() ? std::optional(link.peer()) : std::nullopt, decode_magnitude(link.capacity()),
          decode_milliseconds(link.delay_ms()), link.has_fades()};
}

void encode_record(const FlowState& flow, control::Flow& encoded) {
  encoded.set_tenant(flow.tenant);
  encoded.set_weight(encode_magnitude(flow.weight));
  encoded.set_min_rate(static_cast<float>(flow.min_rate));
  for (const DemandClass& demand : flow.classes) {
    encoded.add_classes(demand.rank);
    encoded.add_classes(encode_magnitude(demand.bytes));
  }
  encoded.set_oldest_file_time(flow.oldest_file_time);
  encoded.set_express_bytes(encode_magnitude(flow.express_bytes));
  encoded.set_unused_bytes(encode_signed_magnitude(flow.unused_bytes));
  encoded.set_pending_bytes(encode_magnitude(flow.pending_bytes));
  encoded.set_deadline_rate(encode_magnitude(flow.urgency.deadline_rate));
  encoded.set_deadline_seconds(encode_magnitude(flow.urgency.deadline_seconds));
  encoded.set_has_overdue_file(flow.urgency.has_overdue_file);
  encoded.set_spool_pressure(encode_magnitude(flow.urgency.spool_pressure));
  encoded.set_start_bytes(encode_magnitude(flow.start_bytes));
  encoded.set_max_rate(encode_magnitude(flow.max_rate));
}

FlowState decode_record(const control::Flow& encoded) {
  FlowState flow{.tenant = encoded.tenant(),
                 .weight = decode_magnitude(std::max(1U, encoded.weight())),
                 .min_rate = encoded.min_rate(),
                 .oldest_file_time = encoded.oldest_file_time(),
                 .express_bytes = decode_magnitude(encoded.express_bytes()),
                 .unused_bytes = decode_signed_magnitude(encoded.unused_bytes()),
                 .pending_bytes = decode_magnitude(encoded.pending_bytes()),
                 .urgency = {decode_magnitude(encoded.deadline_rate()), decode_magnitude(encoded.deadline_seconds()),
                             encoded.has_overdue_file(), decode_magnitude(encoded.spool_pressure())},
                 .start_bytes = decode_magnitude(encoded.start_bytes()),
                 .max_rate = decode_magnitude(encoded.max_rate())};
  for (int index = 0; index + 1 < encoded.classes_size() && flow.classes.size() < kMaxDemandClasses; index += 2) {
    flow.classes.push_back({std::min(encoded.classes(index), kPriorityCount * kRanksPerPriority - 1),
                            decode_magnitude(encoded.classes(index + 1))});
  }
  return flow;
}

/// Returns where the record with `key` is or belongs in `records`, which are sorted, and whether it is there.
auto find_record(auto& records, std::uint32_t key) {
  const auto position = std::ranges::lower_bound(records, key, {}, [](const auto& record) { return get_key(record); });
  return std::pair(position, position != records.end() && get_key(*position) == key);
}

void encode_record_changes(const auto& base, const auto& records, auto& changed, auto& removed_keys) {
  for (const auto& record : records) {
    const auto [previous, is_found] = find_record(base, get_key(record));
    if (!is_found || *previous != record) encode_record(record, *changed.Add());
  }
  for (const auto& record : base) {
    if (!find_record(records, get_key(record)).second) removed_keys.Add(get_key(record));
  }
}

void apply_record_changes(const auto& changed, const auto& removed_keys, auto& records) {
  for (const std::uint32_t key : removed_keys) {
    if (const auto [position, is_found] = find_record(records, key); is_found) records.erase(position);
  }
  for (const auto& encoded : changed) {
    auto record = decode_record(encoded);
    if (const auto [position, is_found] = find_record(records, get_key(record)); is_found) {
      *position = std::move(record);
    } else if (records.size() < kMaxRecords) {
      records.insert(position, std::move(record));
    }
  }
}

}  // namespace

void encode_changes(const SatelliteState& base, const SatelliteState& state, control::Satellite& changes) {
  changes.set_id(state.id);
  encode_record_changes(base.links, state.links, *changes.mutable_links(), *changes.mutable_removed_ports());
  encode_record_changes(base.flows, state.flows, *changes.mutable_flows(), *changes.mutable_removed_tenants());
  if (state.queued_bytes != base.queued_bytes) changes.set_queued_bytes(encode_magnitude(state.queued_bytes));
  if (state.max_queue_bytes != base.max_queue_bytes)
    changes.set_max_queue_bytes(encode_magnitude(state.max_queue_bytes));
  if (state.max_source_rate != base.max_source_rate)
    changes.set_max_source_rate(encode_magnitude(state.max_source_rate));
}

void encode_changes(const DomainState& base, const DomainState& state, control::Summary& changes) {
  for (const auto& [id, satellite] : state) {
    const auto previous = base.find(id);
    if (previous == base.end()) {
      encode_changes({}, satellite, *changes.add_satellites());
    } else if (previous->second != satellite) {
      encode_changes(previous->second, satellite, *changes.add_satellites());
    }
  }
  for (const auto& [id, satellite] : base) {
    if (!state.contains(id)) changes.add_removed_satellites(id);
  }
}

void apply_changes(const control::Satellite& changes, SatelliteState& state) {
  state.id = changes.id();
  apply_record_changes(changes.links(), changes.removed_ports(), state.links);
  apply_record_changes(changes.flows(), changes.removed_tenants(), state.flows);
  if (changes.has_queued_bytes()) state.queued_bytes = decode_magnitude(changes.queued_bytes());
  if (changes.has_max_queue_bytes()) state.max_queue_bytes = decode_magnitude(changes.max_queue_bytes());
  if (changes.has_max_source_rate()) state.max_source_rate = decode_magnitude(changes.max_source_rate());
}

void apply_changes(const control::Summary& changes, DomainState& state) {
  for (const MemberId id : changes.removed_satellites()) state.erase(id);
  for (const control::Satellite& satellite : changes.satellites()) {
    if (state.size() < kMaxDomainMembers || state.contains(satellite.id()))
      apply_changes(satellite, state[satellite.id()]);
  }
}

control::Account encode_account(TenantKey tenant, const TenantAccount& account) {
  control::Account encoded;
  encoded.set_tenant(tenant);
  encoded.set_credit_bytes(account.credit_bytes);
  encoded.set_recent_share(account.recent_share);
  encoded.set_express_debt_seconds(account.express_debt_seconds);
  encoded.set_is_backlogged(account.is_backlogged);
  encoded.set_start_debt_seconds(account.start_debt_seconds);
  encoded.set_shortfall_bytes(account.shortfall_bytes);
  return encoded;
}

TenantAccount decode_account(const control::Account& account) {
  return {account.credit_bytes(),  account.recent_share(),       account.express_debt_seconds(),
          account.is_backlogged(), account.start_debt_seconds(), account.shortfall_bytes()};
}

control::UsageTable encode_usage(const UsageMap& usage) {
  control::UsageTable table;
  table.set_lists_min_rates(true);
  for (const auto& [key, tenant_usage] : usage) {
    const auto [tenant, min_rate] = key;
    if (min_rate > 0) {
      control::MinRateUsage& entry = *table.add_min_rates();
      entry.set_tenant(tenant);
      entry.set_min_rate(static_cast<float>(min_rate));
      entry.set_limited_flow_count(encode_magnitude(tenant_usage.limited_flow_count));
      entry.set_satisfied_fraction(encode_magnitude(tenant_usage.satisfied_fraction));
    } else {
      table.add_tenants(tenant);
      table.add_usage(encode_magnitude(tenant_usage.limited_flow_count));
      table.add_usage(encode_magnitude(tenant_usage.satisfied_fraction));
    }
  }
  return table;
}

UsageMap decode_usage(const control::UsageTable& table) {
  UsageMap usage;
  for (int index = 0; index < std::min(table.tenants_size(), table.usage_size() / 2); ++index) {
    usage[{table.tenants(index), 0}] = {decode_magnitude(table.usage(2 * index)),
                                        decode_magnitude(table.usage(2 * index + 1))};
  }
  for (const control::MinRateUsage& entry : table.min_rates()) {
    if (!(entry.min_rate() > 0)) continue;
    usage[{entry.tenant(), entry.min_rate()}] = {decode_magnitude(entry.limited_flow_count()),
                                                 decode_magnitude(entry.satisfied_fraction())};
  }
  return usage;
}

control::BackhaulClaim encode_claim(const BackhaulClaim& claim) {
  control::BackhaulClaim encoded;
  encoded.set_cut_id(claim.cut_id);
  encoded.set_weight(encode_magnitude(claim.weight));
  encoded.set_min_rate(encode_magnitude(claim.min_rate));
  if (claim.demand) encoded.set_demand(encode_magnitude(*claim.demand));
  encoded.set_reaction_time_ms(encode_milliseconds(claim.reaction_time));
  return encoded;
}

BackhaulClaim decode_claim(const control::BackhaulClaim& claim) {
  return {claim.cut_id(), decode_magnitude(claim.weight()), decode_magnitude(claim.min_rate()),
          claim.has_demand() ? std::optional(decode_magnitude(claim.demand())) : std::nullopt,
          decode_milliseconds(claim.reaction_time_ms())};
}

control::Allocation encode_allocation(const SatelliteAllocation& allocation) {
  control::Allocation encoded;
  encoded.set_has_path(allocation.has_path);
  encoded.set_rate_per_weight(encode_rate(allocation.rate_per_weight));
  encoded.set_fallback_fraction(encode_magnitude(allocation.fallback_fraction));
  encoded.set_downlink_weight(encode_magnitude(allocation.downlink_weight));
  encoded.set_max_express_rate(encode_rate(allocation.max_express_rate));
  if (allocation.spare_port) encoded.set_spare_port(*allocation.spare_port);
  for (const PortAllocation& port : allocation.ports) {
    control::PortRate& rate = *encoded.add_ports();
    rate.set_port(port.port);
    rate.set_rate(encode_rate(port.rate));
    rate.set_spare_rate(encode_rate(port.spare_rate));
    rate.set_is_bottleneck(port.is_bottleneck);
    if (port.backhaul_claim) *rate.mutable_backhaul_claim() = encode_claim(*port.backhaul_claim);
  }
  for (const Grant& grant : allocation.grants) {
    control::FlowRate& rate = *encoded.add_grants();
    rate.set_tenant(grant.tenant);
    rate.set_next_file_rate(encode_rate(grant.next_file_rate));
    rate.set_oldest_file_rate(encode_rate(grant.oldest_file_rate));
    rate.set_deadline_advance_ms(encode_milliseconds(grant.deadline_advance));
  }
  for (const StartRoute& route : allocation.start_routes) {
    encoded.add_start_routes(encode_next_hop(route.port, route.label));
    encoded.add_start_routes(encode_rate(route.rate));
    encoded.add_start_routes(encode_milliseconds(route.delay));
  }
  for (std::size_t label = 0; label < kDownlinkLabelCount; ++label) {
    if (const std::optional<PortIndex> port = allocation.label_ports[label])
      encoded.add_label_next_hops(encode_next_hop(*port, label));
  }
  return encoded;
}

SatelliteAllocation decode_allocation(const control::Allocation& allocation) {
  SatelliteAllocation decoded{.has_path = allocation.has_path(),
                              .rate_per_weight = decode_rate(allocation.rate_per_weight())};
  decoded.fallback_fraction = std::clamp(decode_magnitude(allocation.fallback_fraction()), kMinFallbackFraction, 1.0);
  decoded.downlink_weight = decode_magnitude(allocation.downlink_weight());
  decoded.max_express_rate = decode_rate(allocation.max_express_rate());
  if (allocation.has_spare_port()) decoded.spare_port = allocation.spare_port();
  for (const control::PortRate& rate : allocation.ports())
    decoded.ports.push_back(
        {rate.port(), decode_rate(rate.rate()), decode_rate(rate.spare_rate()), rate.is_bottleneck(),
         rate.has_backhaul_claim() ? std::optional(decode_claim(rate.backhaul_claim())) : std::nullopt});
  for (const control::FlowRate& rate : allocation.grants())
    decoded.grants.push_back({rate.tenant(), decode_rate(rate.next_file_rate()), decode_rate(rate.oldest_file_rate()),
                              decode_milliseconds(rate.deadline_advance_ms())});
  const auto& routes = allocation.start_routes();
  for (int index = 0; index + 2 < routes.size() && decoded.start_routes.size() < kMaxStartRoutes; index += 3) {
    const auto [port, label] = decode_next_hop(routes[index]);
    decoded.start_routes.push_back(
        {port, label, decode_rate(routes[index + 1]), decode_milliseconds(routes[index + 2])});
  }
  std::ranges::stable_sort(decoded.start_routes, {}, &StartRoute::delay);
  for (const std::uint32_t code : allocation.label_next_hops()) {
    const auto [port, label] = decode_next_hop(code);
    decoded.label_ports[label] = port;
  }
  return decoded;
}

void append_share(const TenantShare& share, control::ShareTable& table) {
  table.add_tenants(share.tenant);
  table.add_shares(2 * encode_rate(share.rate) + (share.may_send_express ? 0 : 1));
}

std::vector<TenantShare> decode_shares(const control::ShareTable& table) {
  std::vector<TenantShare> shares;
  for (int index = 0; const std::uint32_t code : table.shares())
    shares.push_back({table.tenants(index++), decode_rate(code / 2), code % 2 == 0});
  return shares;
}

}  // namespace crossflow
