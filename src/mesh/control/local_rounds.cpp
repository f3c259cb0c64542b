#include "mesh/control/local_rounds.hpp"

#include <set>

#include "mesh/allocation/local_round.hpp"
#include "mesh/control/message_codec.hpp"

namespace crossflow {

void LocalRounds::set_plan(const RoundInput& input, const RoundOutput& output, const Recipients& members,
                           TimePoint now) {
  if (!has_plan()) next_time_ = now;
  expiry_time_ = now + kValidPeriods * input.period;
  period_ = *input.local_period;
  plan_delay_ = 2 * input.period + input.activation_delay;
  std::set<MemberId> ids;
  for (const control::Distribution& tree :
       build_distribution_trees(context_, input, output, members, {}).distributions) {
    for (const control::Distribution::Entry& entry : tree.entries()) ids.insert(entry.member());
  }
  for (const SatelliteState& satellite : input.satellites) {
    if (!members.contains(satellite.id)) continue;
    for (const LinkState& link : satellite.links) ids.insert(link.peer.value_or(satellite.id));
  }
  satellites_.clear();
  for (std::size_t index = 0; index < input.satellites.size(); ++index) {
    const SatelliteState& satellite = input.satellites[index];
    if (ids.contains(satellite.id))
      satellites_[satellite.id] = {{satellite.id, satellite.links}, output.satellites[index]};
  }
  plan_ = {.shares = output.shares,
           .accounts = output.accounts,
           .fading_link_rate = output.fading_link_rate,
           .member_fraction = static_cast<double>(members.size()) / static_cast<double>(input.satellites.size())};
}

DistributionTrees LocalRounds::solve_round(RoundDelays delays, TimePoint now) {
  delays.solution = {};
  RoundInput input{period_, std::min(compute_min_activation_delay(delays, {}), 2 * period_)};
  next_time_ = std::max(next_time_ + period_, now + period_ / 2);
  Recipients recipients;
  for (auto& [id, state] : members_.take_state(now + input.activation_delay, period_)) {
    limit_and_round_flows(state, period_);
    record_events(id, state);
    // A member that the plan lacks may be out of reach, and must then be forgotten.
    const auto satellite = satellites_.find(id);
    if (satellite == satellites_.end()) continue;
    satellite->second.state = std::move(state);
    recipients[id] = members_.get_report_sequence(id);
  }
  RoundOutput plan = plan_;
  std::vector<bool> is_member;
  for (const auto& [id, satellite] : satellites_) {
    input.satellites.push_back(satellite.state);
    plan.satellites.push_back(satellite.allocation);
    is_member.push_back(recipients.contains(id));
  }
  LocalRound round = solve_local_round(input, is_member, std::move(plan));
  for (const auto& [tenant, rate] : round.unused_rates) unused_bytes_[tenant] += rate * to_seconds(period_);
  // An account is the tenant's, so the first of its flows carries the sum.
  for (const auto& [id, sequence] : recipients) {
    for (const FlowState& flow : satellites_[id].state.flows) {
      if (const BytesPerSecond rate = std::exchange(round.start_rates[flow.tenant], 0); rate > 0)
        find_or_add_events(id, flow).start_bytes += rate * to_seconds(period_);
    }
  }
  members_.record_round(++round_number_, input, round.output, now);
  control::Distribution header = make_distribution_header(context_, round_number_, now, input);
  header.set_plan_delay_ms(encode_milliseconds(plan_delay_));
  if (now >= expiry_time_) clear_plan();
  return build_distribution_trees(context_, input, round.output, recipients, header);
}

void LocalRounds::adjust_state(DomainState& state, Duration remaining_time) {
  add_events(state);
  subtract_future_grants(state, to_seconds(remaining_time));
}

void LocalRounds::record_events(MemberId id, const SatelliteState& state) {
  for (const FlowState& flow : state.flows) {
    unused_bytes_[flow.tenant] += flow.unused_bytes;
    if (flow.express_bytes > 0) find_or_add_events(id, flow).express_bytes += flow.express_bytes;
  }
}

FlowState& LocalRounds::find_or_add_events(MemberId id, const FlowState& flow) {
  const FlowState terms{.tenant = flow.tenant, .weight = flow.weight, .min_rate = flow.min_rate};
  return flow_events_.try_emplace({id, flow.tenant}, terms).first->second;
}

void LocalRounds::add_events(DomainState& state) {
  for (const auto& [key, events] : std::exchange(flow_events_, {})) {
    const auto satellite = state.find(key.first);
    if (satellite == state.end()) continue;
    std::vector<FlowState>& flows = satellite->second.flows;
    const auto flow = std::ranges::lower_bound(flows, events.tenant, {}, &FlowState::tenant);
    if (flow != flows.end() && flow->tenant == events.tenant) {
      flow->express_bytes += events.express_bytes;
      flow->start_bytes = events.start_bytes;
    } else {
      flows.insert(flow, events);
    }
  }
  // An account is the tenant's, so any of its flows can carry the sum.
  for (auto& [id, satellite] : state) {
    for (FlowState& flow : satellite.flows) flow.unused_bytes += std::exchange(unused_bytes_[flow.tenant], 0);
  }
  unused_bytes_.clear();
}

void LocalRounds::subtract_future_grants(DomainState& state, double seconds) const {
  std::map<TenantKey, double> planned_bytes;
  std::map<TenantKey, double> start_bytes;
  std::vector<std::tuple<std::uint32_t, FlowState*, double>> classes;
  for (auto& [id, satellite] : state) {
    const auto planned = satellites_.find(id);
    if (planned == satellites_.end()) continue;
    for (const Grant& grant : planned->second.allocation.grants) {
      planned_bytes[grant.tenant] += seconds * (grant.next_file_rate - grant.early_rate).to_bytes_per_second();
      const auto flow = std::ranges::find(satellite.flows, grant.tenant, &FlowState::tenant);
      if (flow != satellite.flows.end())
        flow->subtract_grant(seconds * grant.early_rate.to_bytes_per_second(),
                             seconds * grant.oldest_file_rate.to_bytes_per_second());
    }
    for (FlowState& flow : satellite.flows) {
      start_bytes[flow.tenant] =
          std::max(start_bytes[flow.tenant], seconds * compute_start_rate(plan_, planned->second.allocation, flow));
      for (const DemandClass& demand : flow.classes) classes.emplace_back(demand.rank, &flow, demand.bytes);
    }
  }
  std::ranges::stable_sort(classes, {}, [](const auto& entry) { return std::get<0>(entry); });
  for (const auto& [rank, flow, class_bytes] : classes) {
    double& remaining_bytes = planned_bytes[flow->tenant] += std::exchange(start_bytes[flow->tenant], 0);
    const double byte_count = std::min(remaining_bytes, class_bytes);
    remaining_bytes -= byte_count;
    flow->subtract_grant(byte_count, 0);
  }
}

}  // namespace crossflow
