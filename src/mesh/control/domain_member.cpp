#include "mesh/control/domain_member.hpp"

#include <utility>

#include "mesh/control/message_codec.hpp"
#include "mesh/control/state_codec.hpp"

namespace crossflow {
namespace {

/// A report needs up to one period to arrive, one to enter a round, and one for the allocation to return.
constexpr int kAcknowledgementPeriods = 3;
/// A round that is older by more than this belongs to another numbering, as after a partition.
constexpr std::uint64_t kMaxReorderedRounds = 8;
/// A smaller change of a claim causes no message.
constexpr double kClaimTolerance = 0.04;
/// Exceeds the error of the reference time, which has whole seconds.
constexpr Duration kClockTolerance = 2s;

}  // namespace

void DomainMember::handle_announcement(const DomainEntry& entry, TimePoint now) {
  period_ = std::max(context_.settings.round_period, decode_milliseconds(entry.announcement.period_ms()));
  if (std::exchange(coordinator_, entry.announcement.coordinator()) != entry.announcement.coordinator()) {
    // The delay of the previous coordinator does not apply to this one, which may also number its rounds differently.
    allocation_delay_ = {};
    missed_round_mask_ = 0;
    // After a long solution, the coordinator's next announcement precedes that solution, which must still apply.
    if (entry.announcement.round() - 1 - last_round_ >= kMaxReorderedRounds)
      last_round_ = entry.announcement.round() - 1;
    return request_report(now);
  }
  // A report has only one path, so it is slower than the announcement. It should arrive just before a round begins.
  travel_time_ = entry.latency.get_value() * 3 / 2 + 2 * context_.settings.poll_interval;
  if (now < local_rounds_end_) return;
  const TimePoint round_time = context_.channels.decode_time(entry.announcement.time());
  schedule_sample(entry.is_idle() ? now : now + period_ - (now + travel_time_ - round_time) % period_, period_);
}

void DomainMember::schedule_sample(TimePoint time, Duration period) {
  (sample_time_ && *sample_time_ < time - period / 2 ? next_sample_time_ : sample_time_) = time;
}

void DomainMember::handle_distribution(const control::Distribution& distribution, TimePoint now) {
  control::Allocation allocation;
  if (!allocation.ParseFromString(distribution.entries(0).allocation())) {
    ++context_.counters.malformed_messages;
    return;
  }
  if (allocation.report_sequence() == sequence_) acknowledgement_time_ = now;
  // A copy that has waited for the end of a link's outage can be any number of rounds old.
  const TimePoint round_time = context_.channels.decode_time(distribution.start_time()) -
                               decode_milliseconds(distribution.activation_delay_ms());
  if (last_round_ - distribution.round() < kMaxReorderedRounds ||
      (distribution.round() < last_round_ && round_time < last_round_time_))
    return;
  last_round_time_ = std::min(round_time, now);
  const std::uint64_t missed_count = distribution.round() - std::exchange(last_round_, distribution.round()) - 1;
  const std::uint64_t shift = std::min<std::uint64_t>(missed_count, 16);
  missed_round_mask_ = static_cast<std::uint16_t>((((std::uint64_t{missed_round_mask_} + 1) << shift) - 1) << 1);
  // The coordinator has subtracted its grants from its copy of the demand, whether or not they have arrived.
  if (missed_count > 0 || !allocation.grants().empty()) reported_state_.reset();

  ScheduledAllocation round{.start = context_.channels.decode_time(distribution.start_time()),
                            .period = decode_milliseconds(distribution.period_ms()),
                            .activation_delay = decode_milliseconds(distribution.activation_delay_ms()),
                            .allocation = decode_allocation(allocation),
                            .shares = decode_shares(distribution.shares()),
                            .plan_delay = decode_milliseconds(distribution.plan_delay_ms())};
  if (round.plan_delay > 0s) {
    local_rounds_end_ = now + 2 * round.period;
    schedule_sample(now + round.period - (now + travel_time_ - last_round_time_) % round.period, round.period);
  }
  round.start = std::clamp(round.start, now - round.period, now + round.activation_delay + round.period);
  allocation_delay_.add_sample(now - round.start + round.activation_delay);
  // The activation delay covers the farthest member. A nearer one starts when its allocations usually arrive.
  round.start -= std::max(Duration{}, round.activation_delay - allocation_delay_.get_value());
  downlink_weight_ = round.allocation.has_path ? std::optional(round.allocation.downlink_weight) : std::nullopt;
  ++context_.counters.applied_plans;
  if (missed_count < kMaxReorderedRounds) context_.counters.fallback_rounds += missed_count;
  if (now >= round.start + round.period / 2) ++context_.counters.fallback_rounds;
  for (const PortAllocation& port : round.allocation.ports) {
    if (port.backhaul_claim && port.port < context_.settings.port_count)
      send_backhaul_claim(port.port, *port.backhaul_claim);
  }
  context_.inputs.apply_allocation(std::move(round), now);
}

void DomainMember::send_backhaul_claim(PortIndex port, BackhaulClaim claim) {
  if (!context_.neighbors.get_neighbors()[port].has_backhaul_ratio || context_.channels.is_congested(port)) return;
  const bool is_first = !claims_.contains(port);
  auto& [sent, mean_weight] = claims_[port];
  // The weight that a backlog's cut uses falls as its offer rises, so an undamped claim would oscillate.
  if (claim.demand || sent.demand || claim.cut_id != sent.cut_id) mean_weight = {};
  mean_weight.add_sample(claim.weight);
  claim.weight = mean_weight.get_value();
  claim.reaction_time = 2 * period_ + allocation_delay_.get_value();
  if (!is_first && std::chrono::abs(claim.reaction_time - sent.reaction_time) < period_ &&
      claim.cut_id == sent.cut_id && claim.demand.has_value() == sent.demand.has_value() &&
      !differs_relatively(claim.demand.value_or(0), sent.demand.value_or(0), kClaimTolerance) &&
      !differs_relatively(claim.weight, sent.weight, kClaimTolerance) &&
      !differs_relatively(claim.min_rate, sent.min_rate, kClaimTolerance))
    return;
  sent = claim;
  *context_.channels.get_message(port).mutable_backhaul_claim() = encode_claim(claim);
}

void DomainMember::convert_file_times(SatelliteState& state, TimePoint now) {
  if (const std::optional<WallTime> reference_time = directory_.find_reference_time(now)) {
    const Duration offset = *reference_time - context_.inputs.get_wall_clock().to_wall_time(now);
    if (std::chrono::abs(offset - clock_offset_) > kClockTolerance) clock_offset_ = offset;
  }
  for (FlowState& flow : state.flows) {
    if (flow.oldest_file_time != 0)
      flow.oldest_file_time = encode_wall_time(WallTime(flow.oldest_file_time * 1s) + clock_offset_);
  }
}

void DomainMember::request_report(TimePoint now) {
  reported_state_.reset();
  sample_time_ = now;
}

std::optional<control::Report> DomainMember::poll_report(TimePoint now) {
  // A link that starts or ends can join or separate groups, so it is reported at once.
  const auto link_count = std::ranges::count_if(context_.neighbors.get_neighbors(), &ControlNeighbor::is_active);
  const bool has_link_change = std::exchange(link_count_, link_count) != link_count;
  if (sample_time_ && now >= *sample_time_) {
    sample_time_ = std::exchange(next_sample_time_, std::nullopt);
  } else if (!has_link_change && !context_.inputs.has_new_demand()) {
    return std::nullopt;
  }

  control::Report report;
  SatelliteState state = context_.inputs.sample_load(now);
  state.id = context_.member;
  const std::vector<LinkState> limits = std::exchange(state.links, {});
  convert_file_times(state, now);
  std::vector<OptionalTime> ends(context_.settings.port_count);
  for (PortIndex port = 0; port < ends.size(); ++port) {
    const ControlNeighbor& neighbor = context_.neighbors.get_neighbors()[port];
    if (!neighbor.is_active) continue;
    // An idle fleet solves no round that could tell the station so.
    if (!claims_.contains(port)) send_backhaul_claim(port, {.cut_id = context_.member, .demand = 0});
    // Rounded, so that noise in these two causes no report.
    state.links.push_back(
        {port, neighbor.member, neighbor.capacity, (neighbor.delay + 1ms) / 2ms * 2ms, neighbor.has_fades});
    if (const auto limit = std::ranges::find(limits, port, &LinkState::port); limit != limits.end())
      state.links.back().capacity = std::min(neighbor.capacity, limit->capacity);
    if (!neighbor.planned_end) continue;
    ends[port] = std::chrono::floor<std::chrono::seconds>(*neighbor.planned_end);
    control::ContactEnd& end = *report.add_contact_ends();
    end.set_port(port);
    end.set_time(context_.channels.encode_time(*neighbor.planned_end));
  }
  const bool is_overdue = now >= std::max(report_time_, acknowledgement_time_) + kAcknowledgementPeriods * period_;
  if (!is_overdue && state == reported_state_ && ends == reported_ends_) return std::nullopt;

  report.set_domain(context_.domain);
  report.set_sequence(++sequence_);
  report.set_allocation_delay_ms(encode_milliseconds(allocation_delay_.get_value()));
  report.set_last_round(last_round_);
  report.set_missed_round_mask(missed_round_mask_);
  encode_changes({}, state, *report.mutable_satellite());
  // The coordinator counts these bytes once, so the same numbers in the next sample need a report.
  const auto has_events = [](const FlowState& flow) { return flow.express_bytes != 0 || flow.unused_bytes != 0; };
  reported_state_ = std::ranges::any_of(state.flows, has_events) ? std::nullopt : std::optional(std::move(state));
  reported_ends_ = std::move(ends);
  report_time_ = acknowledgement_time_ = now;
  return report;
}

}  // namespace crossflow
