#include "mesh/forwarding/grant_table.hpp"

#include <cmath>
#include <utility>

#include "mesh/allocation/name_hash.hpp"

namespace crossflow {
namespace {

/// Covers the headers of a file's segments and the rounding in control messages. A file whose grant falls short by one
/// symbol would wait for another round.
constexpr double kDemandMargin = 1.01;
/// Each sample also subtracts this from the bytes in transit, so that their exponential decay reaches 0.
constexpr double kTransitDecrementSymbols = 8;

std::uint32_t compute_rank(unsigned priority, double byte_count) {
  return (kPriorityCount - 1 - priority) * kRanksPerPriority + compute_size_rank(byte_count);
}

/// The last class also holds the files that were not visited, and has the rank of their sum. Small files share the
/// class before it, because they would otherwise wait behind the tenant's large files on other satellites.
std::vector<DemandClass> classify_demand(const FlowSource& source, std::size_t flow_index,
                                         const ForwardingSettings& settings) {
  // Bounds the time for a flow with very many files of one rank.
  constexpr std::size_t kMaxVisitedFiles = 4096;
  std::vector<DemandClass> classes;
  auto remaining_bytes = static_cast<double>(source.get_flows()[flow_index].unsent_bytes);
  std::size_t file_count = 0;
  source.visit_files(flow_index, [&](unsigned priority, ByteCount unsent_bytes) {
    auto byte_count = static_cast<double>(unsent_bytes);
    // A short file behind a longer one with a deadline must not win grants, because the longer one would use them.
    const auto get_rank = [&] {
      return std::max(compute_rank(priority, byte_count), classes.empty() ? 0 : classes.back().rank);
    };
    if (classes.size() + 1 == kMaxDemandClasses && unsent_bytes <= settings.express_file_bytes &&
        get_rank() / kRanksPerPriority == classes.back().rank / kRanksPerPriority)
      classes.back().rank = get_rank();
    const bool is_new_class = classes.empty() || classes.back().rank != get_rank();
    const bool is_last = (is_new_class && classes.size() + 1 == kMaxDemandClasses) || ++file_count == kMaxVisitedFiles;
    if (is_last) byte_count = remaining_bytes;
    if (is_new_class || is_last) classes.push_back({get_rank(), static_cast<double>(settings.symbol_bytes)});
    classes.back().bytes += kDemandMargin * byte_count;
    remaining_bytes -= byte_count;
    return !is_last;
  });
  return classes;
}

}  // namespace

void GrantTable::set_policy(std::shared_ptr<const FleetPolicy> policy) {
  policy_ = std::move(policy);
  for (std::size_t index = 0; index < flows_.size(); ++index) load_terms(index);
}

void GrantTable::update_flows(TimePoint now) {
  const std::span<const FlowBacklog> backlogs = context_.source.get_flows();
  while (flows_.size() < backlogs.size()) {
    flows_.emplace_back();
    load_terms(flows_.size() - 1);
  }
  bool has_data = false;
  for (std::size_t index = 0; Flow & flow : flows_) {
    const FlowBacklog& backlog = backlogs[index++];
    has_data |= backlog.unsent_bytes > 0;
    if (backlog.unsent_bytes >
        std::exchange(flow.unsent_bytes, backlog.unsent_bytes) + context_.settings.express_file_bytes) {
      flow.new_file_time = now;
      if (flow.granted_rate.is_zero()) flow.deadline_advance = kMaxDeadlineAdvance;
    }
    if (backlog.is_next_express && !flow.express_start_time) flow.express_start_time = now;
    if (backlog.unsent_bytes == 0 || (backlog.is_ready && !backlog.is_next_express)) {
      flow.express_start_time.reset();
      flow.express_bytes = 0;
    }
  }
  if (!has_data) expire_grants(now);
}

void GrantTable::add_round(const ScheduledAllocation& round, TimePoint first_due_time) {
  rate_per_weight_ = round.allocation.has_path ? std::optional(round.allocation.rate_per_weight) : std::nullopt;
  // This limit outlasts its round, because all satellites of an idle fleet may start at once.
  if (round.allocation.has_path) max_express_rate_ = round.allocation.max_express_rate;
  shares_ = round.shares;
  std::ranges::sort(shares_, {}, &TenantShare::tenant);
  for (Flow& flow : flows_) {
    load_share(flow);
    const auto position = std::ranges::find(round.allocation.grants, flow.state.tenant, &Grant::tenant);
    const Grant grant = position == round.allocation.grants.end() ? Grant{} : *position;
    flow.granted_rate = grant.next_file_rate + grant.oldest_file_rate;
    if (flow.granted_rate.is_positive()) flow.deadline_advance = std::min(grant.deadline_advance, kMaxDeadlineAdvance);
    flow.quotas[0].add_round(first_due_time, round.start + round.period, grant.next_file_rate);
    flow.quotas[1].add_round(first_due_time, round.start + round.period, grant.oldest_file_rate);
  }
}

void GrantTable::end_grants(TimePoint time) {
  for (Flow& flow : flows_) {
    for (Quota& quota : flow.quotas) quota.end_rounds(time);
  }
}

void GrantTable::clear_shares() { add_round({}, {}); }

void GrantTable::expire_grants(TimePoint time) {
  const std::span<const FlowBacklog> backlogs = context_.source.get_flows();
  for (std::size_t index = 0; Flow & flow : flows_) {
    const double byte_count = flow.quotas[0].expire_bytes(time) + flow.quotas[1].expire_bytes(time);
    const FlowBacklog& backlog = backlogs[index++];
    if (backlog.unsent_bytes == 0) continue;
    flow.state.unused_bytes += byte_count;
    if (!backlog.is_ready) flow.read_rate.add_expired_bytes(byte_count);
  }
}

std::optional<GrantTable::DueGrant> GrantTable::select_grant() {
  const std::span<const FlowBacklog> backlogs = context_.source.get_flows();
  std::optional<DueGrant> best;
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    for (const FileChoice file : {FileChoice::Next, FileChoice::Oldest}) {
      Quota& quota = flows_[index].quotas[static_cast<std::size_t>(file)];
      if (!quota.get_due_time() || (best && quota.get_due_time() >= best->quota->get_due_time())) continue;
      // The links of the round expect these bytes, whoever sends them.
      const std::optional<std::size_t> sender = backlogs[index].unsent_bytes == 0 ? select_any_flow() : index;
      if (sender && backlogs[*sender].is_ready) best = {&quota, *sender, file, /*is_passed_on=*/sender != index};
    }
  }
  return best;
}

template <typename Predicate>
std::optional<std::size_t> GrantTable::select_ready_flow(Predicate is_eligible) const {
  const std::span<const FlowBacklog> backlogs = context_.source.get_flows();
  std::optional<std::size_t> best;
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    if (!backlogs[index].is_ready || !is_eligible(flows_[index], backlogs[index])) continue;
    if (!best || flows_[index].last_send_number < flows_[*best].last_send_number) best = index;
  }
  return best;
}

std::optional<std::size_t> GrantTable::select_express_flow(Duration max_delay, TimePoint now) const {
  return select_ready_flow([&](const Flow& flow, const FlowBacklog& backlog) {
    return backlog.is_next_express && flow.share.may_send_express &&
           now < flow.express_start_time.value_or(now) + max_delay && count_express_symbols(flow) > 0;
  });
}

std::optional<std::size_t> GrantTable::select_new_flow(Duration max_delay, TimePoint now) const {
  return select_ready_flow([&](const Flow& flow, const FlowBacklog& /*backlog*/) {
    return flow.new_file_time && now < *flow.new_file_time + max_delay;
  });
}

std::optional<std::size_t> GrantTable::select_any_flow() const {
  return select_ready_flow([](const Flow& /*flow*/, const FlowBacklog& /*backlog*/) { return true; });
}

void GrantTable::record_sent(std::size_t flow_index, ByteCount byte_count, bool is_express) {
  Flow& flow = flows_[flow_index];
  flow.last_send_number = ++send_count_;
  flow.read_rate.add_sent_bytes(byte_count);
  if (!is_express) {
    flow.state.pending_bytes += static_cast<double>(byte_count);
    return;
  }
  flow.express_bytes += byte_count;
  flow.state.express_bytes += static_cast<double>(byte_count);
}

double GrantTable::count_bytes_due_before(TimePoint time) const {
  double byte_count = 0;
  const std::span<const FlowBacklog> backlogs = context_.source.get_flows();
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    for (const Quota& quota : flows_[index].quotas) {
      if (quota.get_due_time() && backlogs[index].is_ready) byte_count += quota.count_bytes_due_before(time);
    }
  }
  return byte_count;
}

bool GrantTable::has_new_demand() const {
  const std::span<const FlowBacklog> backlogs = context_.source.get_flows();
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    if (backlogs[index].unsent_bytes > std::max(2 * flows_[index].sampled_bytes, context_.settings.express_file_bytes))
      return true;
  }
  return false;
}

std::vector<FlowState> GrantTable::take_flow_states(Duration transit_time, TimePoint now) {
  const double pending_fraction =
      std::exp(-to_seconds(std::min(transit_time, now - std::exchange(sample_time_, now))) / to_seconds(transit_time));
  std::vector<FlowState> states;
  const std::vector<FlowUrgency> urgencies = context_.source.list_urgencies(now);
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    Flow& flow = flows_[index];
    FlowState state = flow.state;
    flow.state.express_bytes = flow.state.unused_bytes = 0;
    flow.state.pending_bytes =
        std::max(0.0, pending_fraction * state.pending_bytes -
                          kTransitDecrementSymbols * static_cast<double>(context_.settings.symbol_bytes));
    state.max_rate = flow.read_rate.update_limit(context_.settings.symbol_bytes, now);
    flow.sampled_bytes = context_.source.get_flows()[index].unsent_bytes;
    state.classes = classify_demand(context_.source, index, context_.settings);
    state.subtract_grant(flow.quotas[0].count_bytes_due_before(TimePoint::max()),
                         flow.quotas[1].count_bytes_due_before(TimePoint::max()));
    if (state.is_empty()) continue;
    if (const std::optional<WallTime> time = context_.source.find_oldest_file_time(index, now))
      state.oldest_file_time = encode_wall_time(*time);
    state.urgency = urgencies[index];
    states.push_back(std::move(state));
  }
  std::ranges::sort(states, {}, &FlowState::tenant);
  return states;
}

Rate GrantTable::get_granted_rate(std::size_t flow_index) const {
  return flow_index < flows_.size() ? flows_[flow_index].granted_rate : Rate();
}

Rate GrantTable::get_tenant_share(std::size_t flow_index) const {
  return flow_index < flows_.size() ? flows_[flow_index].share.rate : Rate();
}

std::size_t GrantTable::count_express_symbols(const Flow& flow) const {
  ByteCount limit = 2 * context_.settings.express_file_bytes;
  // The minimum rate is omitted, because the tenant's other satellites may be using it.
  if (rate_per_weight_) limit = std::min(limit, flow.state.weight * *rate_per_weight_ * kExpressBurstTime);
  if (max_express_rate_.is_positive()) limit = std::min(limit, max_express_rate_ * kExpressBurstTime);
  return limit > flow.express_bytes ? (limit - flow.express_bytes) / context_.settings.symbol_bytes + 1 : 0;
}

void GrantTable::load_terms(std::size_t flow_index) {
  const std::string& tenant = context_.source.get_flows()[flow_index].tenant;
  const auto entry = policy_->find(tenant);
  const TenantTerms terms = entry == policy_->end() ? TenantTerms{} : entry->second.get_terms(domain_);
  Flow& flow = flows_[flow_index];
  flow.state.tenant = compute_tenant_key(*policy_, tenant);
  flow.state.weight = terms.weight;
  // A minimum rate counts UDP payload, as a link's rate does, but rounds count the bytes of symbols.
  const auto symbol_bytes = static_cast<double>(context_.settings.symbol_bytes);
  flow.state.min_rate = terms.min_rate.to_bytes_per_second() * symbol_bytes / (symbol_bytes + kFramingBytes);
  load_share(flow);
}

void GrantTable::load_share(Flow& flow) const {
  const auto share = std::ranges::lower_bound(shares_, flow.state.tenant, {}, &TenantShare::tenant);
  flow.share = share != shares_.end() && share->tenant == flow.state.tenant ? *share : TenantShare{};
}

}  // namespace crossflow
