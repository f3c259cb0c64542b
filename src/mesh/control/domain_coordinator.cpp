#include "mesh/control/domain_coordinator.hpp"

#include <utility>

#include "mesh/control/message_codec.hpp"

namespace crossflow {
namespace {

/// Rounds continue for this many periods after the last demand. An idle fleet then only refreshes its announcements.
constexpr int kLingerPeriods = 25;
constexpr Duration kIdleInterval = 20s;
/// An announcement's own fields, and its packet's framing and feedback.
constexpr double kAnnouncementOverheadBytes = 100;
/// A merge brings readers that have no base, up to a round trip before their announcements say so. This many complete
/// summaries cover that time.
constexpr int kMergeSummaryCount = 3;
/// An early round follows the previous one by at least this part of the period, and a report by this part of the
/// activation delay.
constexpr int kEarlyRoundDivisor = 4;
/// A local round is solved on the node's thread. For this many satellites, it takes about a millisecond on a server.
constexpr std::size_t kMaxLocalMembers = 256;

}  // namespace

DomainCoordinator::DomainCoordinator(const ControlContext& context, DomainDirectory& directory,
                                     const control::Announcement& predecessor, std::uint64_t& sequence, TimePoint now)
    : context_(context),
      directory_(directory),
      sequence_(sequence),
      members_(context.channels),
      local_rounds_(context, members_),
      usage_(context),
      merges_(kValidPeriods * context.settings.round_period),
      round_{predecessor.round(), now},
      next_round_{predecessor.round() + 1, now},
      period_(std::max(context.settings.round_period, decode_milliseconds(predecessor.period_ms()))),
      activation_delay_(decode_milliseconds(predecessor.activation_delay_ms())),
      connection_time_(now),
      candidacy_end_(now + std::min(period_, activation_delay_) + context.settings.poll_interval) {}

void DomainCoordinator::handle_report(const control::Report& report, TimePoint now) {
  members_.handle_report(report, now);
  // The members of a joining group report one after the other, and one round should include them all.
  if (merges_.record_arrival(report.satellite().id(), now))
    request_early_round(now + activation_delay_ / kEarlyRoundDivisor);
  max_allocation_delay_ = std::max(max_allocation_delay_, decode_milliseconds(report.allocation_delay_ms()));
}

void DomainCoordinator::handle_announcement(const control::Announcement& announcement, TimePoint now) {
  if (!announcement.has_summary() || announcement.solver_version() != context_.settings.solver_version) return;
  SummaryCodec* codec = context_.settings.summary_codec;
  const Result<control::Summary> summary = parse_summary(
      as_byte_view(codec != nullptr ? codec->decode_summary(announcement.summary()) : announcement.summary()));
  if (!summary) {
    ++context_.counters.malformed_messages;
    return;
  }
  const Round round{announcement.round(), std::clamp(context_.channels.decode_time(announcement.time()) -
                                                         decode_milliseconds(summary->round_age_ms()),
                                                     now - kValidPeriods * period_, now + period_)};
  if (round.number > round_.number) {
    if (phase_ == Phase::Collecting) start_solver(now);
    if (round.number >= next_round_.number) next_round_ = {round.number, std::min(now, round.time)};
  } else if (round.number == round_.number && announcement.coordinator() < time_source_) {
    time_source_ = announcement.coordinator();
    if (next_round_.time > now) next_round_.time += round.time - round_.time;
    round_.time = round.time;
  }

  if (const auto digest = complete_digests_.find(summary->solved_round().number());
      digest != complete_digests_.end() && digest->second != summary->solved_round().input_digest()) {
    ++context_.counters.incomplete_rounds;
    complete_digests_.erase(digest);
  }
  if (std::ranges::count(summary->missing_domains(), context_.domain) > 0) readers_.erase(announcement.coordinator());
  // A summary that is some rounds late stays current for as many more, so that no round waits for a distant domain.
  const std::uint64_t lag =
      std::min<std::uint64_t>(round_.number - std::min(round_.number, round.number), kValidPeriods);
  summaries_.add_summary(announcement, *summary, std::max(round_.number, round.number) + lag);
  const bool is_applied = !summaries_.find_domain(announcement.domain())->is_missing_base;
  if (is_applied && merges_.record_arrival(announcement.coordinator(), now)) request_early_round(now);
}

void DomainCoordinator::request_early_round(TimePoint time) {
  // A longer period is what the group's delays or links need, while the minimum only saves traffic.
  if (phase_ != Phase::Waiting || period_ > context_.settings.round_period) return;
  next_round_.time = std::min(next_round_.time, std::max(time, round_.time + period_ / kEarlyRoundDivisor));
}

void DomainCoordinator::poll(TimePoint now) {
  advance_round(now);
  if (local_rounds_.get_wake_time().value_or(TimePoint::max()) <= now) distribute_local_round(now);
  if (phase_ == Phase::Collecting || phase_ == Phase::Solving) return;  // The next summary must exclude these grants.
  const bool is_due = phase_ == Phase::Candidate
                          ? now >= candidacy_end_
                          : phase_ == Phase::Idle && (directory_.get_demand_time() + period_ > now || has_demand());
  if (is_due) next_round_.time = std::min(next_round_.time, now);
  if (now < next_round_.time) return;
  publish_round(now);
  advance_round(now);
}

OptionalTime DomainCoordinator::get_wake_time() const {
  if (phase_ == Phase::Solving) return local_rounds_.get_wake_time();
  return get_earliest(local_rounds_.get_wake_time(),
                      phase_ == Phase::Candidate ? std::min(next_round_.time, candidacy_end_) : next_round_.time);
}

void DomainCoordinator::advance_round(TimePoint now) {
  if (phase_ == Phase::Collecting && (now >= next_round_.time || has_all_summaries(now))) start_solver(now);
  if (has_solution()) distribute_solution(now);
}

// In a fleet that is starting, the election lasts as long as ever more distant domains are heard.
void DomainCoordinator::extend_candidacy(TimePoint now) {
  if (std::ranges::none_of(context_.neighbors.get_neighbors(), &ControlNeighbor::is_active_crosslink))
    connection_time_ = now;
  if (const Duration latency = directory_.get_max_latency(now); now < connection_time_ + 2 * latency) {
    candidacy_end_ = std::max(candidacy_end_, std::min(connection_time_ + 2 * latency, now + period_));
    period_ = std::clamp(latency, period_, 2 * period_);
  }
}

DomainCoordinator::Phase DomainCoordinator::select_next_phase(TimePoint now) const {
  if (now < candidacy_end_) return Phase::Candidate;
  const TimePoint linger_end = std::max(candidacy_end_, directory_.get_demand_time()) + kLingerPeriods * period_;
  return has_demand() || now < linger_end ? Phase::Collecting : Phase::Idle;
}

void DomainCoordinator::publish_round(TimePoint now) {
  extend_candidacy(now);
  phase_ = select_next_phase(now);
  round_ = {next_round_.number, std::max(next_round_.time, now - period_ * 3 / 4)};
  time_source_ = context_.member;
  const std::uint32_t interval_ms =
      encode_milliseconds(phase_ == Phase::Idle ? std::max(period_, kIdleInterval) : period_);
  next_round_ = {round_.number + (phase_ == Phase::Candidate ? 0 : 1), round_.time + decode_milliseconds(interval_ms)};

  control::Announcement announcement;
  announcement.set_domain(context_.domain);
  announcement.set_coordinator(context_.member);
  announcement.set_solver_version(context_.settings.solver_version);
  announcement.set_sequence(sequence_ = (sequence_ | 1) + 1);
  announcement.set_round(round_.number);
  announcement.set_time(context_.channels.encode_time(now));
  announcement.set_wall_time(encode_wall_time(context_.inputs.get_wall_clock().to_wall_time(now)));
  announcement.set_validity_ms(kValidPeriods * interval_ms);
  announcement.set_period_ms(phase_ == Phase::Idle ? 0 : interval_ms);
  announcement.set_activation_delay_ms(encode_milliseconds(activation_delay_));
  announcement.set_has_demand(has_demand());
  if (phase_ != Phase::Candidate) {
    const control::Summary summary = build_summary(now);
    if (!readers_.empty() || summary.base_sequence() == 0) {
      SummaryCodec* codec = context_.settings.summary_codec;
      announcement.set_summary(codec != nullptr ? codec->encode_summary(summary.SerializeAsString())
                                                : summary.SerializeAsString());
    }
    summaries_.add_summary(announcement, summary, round_.number);
  }
  directory_.add_announcement(std::nullopt, announcement, now);
}

control::Summary DomainCoordinator::build_summary(TimePoint now) {
  control::Summary summary;
  DomainState state = members_.take_state(round_.time + activation_delay_, period_);
  if (local_rounds_.has_plan())
    local_rounds_.adjust_state(state, delays_.collection.get_value() + delays_.solution.get_value());
  for (auto& [id, satellite] : state) limit_and_round_flows(satellite, period_);
  const std::vector<const DomainEntry*> others = directory_.list_other_entries(now);
  const std::set<MemberId> previous_readers = std::exchange(readers_, {});
  for (const DomainEntry* entry : others) readers_.insert(entry->announcement.coordinator());
  const DomainSummary* base = summaries_.find_domain(context_.domain);
  complete_summary_count_ = merges_.record_links(state) ? kMergeSummaryCount : std::max(0, complete_summary_count_ - 1);
  if (base != nullptr && complete_summary_count_ == 0 && std::ranges::includes(previous_readers, readers_)) {
    summary.set_base_sequence(base->sequence);
    encode_changes(base->satellites, state, summary);
  } else {
    encode_changes({}, state, summary);
  }
  delays_.allocation.add_sample(std::exchange(max_allocation_delay_, {}));
  write_timing(summary, now);
  const Duration local_period =
      state.size() > kMaxLocalMembers ? kMaxRoundPeriod : compute_local_period(delays_, context_.settings.round_period);
  is_solver_slow_ = is_solver_slow(delays_, local_period, is_solver_slow_);
  summary.set_min_local_period_ms(encode_milliseconds(local_period));
  summary.set_is_solver_slow(is_solver_slow_);
  summary.set_supports_strict_order(true);
  *summary.mutable_solved_round() = solved_round_;
  if (const control::UsageTable* usage = usage_.find_remote_usage(now)) *summary.mutable_remote_usage() = *usage;

  // Every coordinator computes every account, and each publishes some, or all of them to a new coordinator.
  std::size_t own_index = 0;
  for (const DomainEntry* entry : others) {
    const DomainKey domain = entry->announcement.domain();
    own_index += domain < context_.domain ? 1 : 0;
    const DomainSummary* known = summaries_.find_domain(domain);
    if (known != nullptr && known->is_missing_base) summary.add_missing_domains(domain);
  }
  for (const auto& [tenant, account] : accounts_) {
    if (summary.base_sequence() == 0 || tenant % (others.size() + 1) == own_index)
      *summary.add_accounts() = encode_account(tenant, account);
  }
  return summary;
}

void DomainCoordinator::write_timing(control::Summary& summary, TimePoint now) const {
  double round_bytes = 0;
  for (const DomainEntry* entry : directory_.list_other_entries(now)) {
    if (const DomainSummary* domain = summaries_.find_domain(entry->announcement.domain()))
      round_bytes += domain->change_bytes.get_value() + kAnnouncementOverheadBytes;
  }
  const Duration load_period = compute_load_limited_period(round_bytes, members_.list_crosslink_capacities());
  const Duration own_period = compute_own_period(delays_, std::max(context_.settings.round_period, load_period));
  const Duration max_exchange_time = compute_max_exchange_time(own_period);
  // The latencies are known first, but only the collection time is free of errors in converting times.
  const Duration exchange_time =
      std::clamp(delays_.collection.get_value(), directory_.get_max_latency(now, std::min(period_, max_exchange_time)),
                 max_exchange_time);
  summary.set_round_age_ms(encode_milliseconds(now - round_.time));
  // The last announcement must stay valid until the next one.
  summary.set_min_period_ms(
      encode_milliseconds(std::min(compute_min_period(delays_, own_period, exchange_time), 2 * period_)));
  summary.set_min_activation_delay_ms(
      encode_milliseconds(std::min(compute_min_activation_delay(delays_, exchange_time), kValidPeriods * period_)));
}

bool DomainCoordinator::has_all_summaries(TimePoint now) const {
  return std::ranges::all_of(directory_.list_other_entries(now), [&](const DomainEntry* entry) {
    const DomainSummary* domain = summaries_.find_domain(entry->announcement.domain());
    // One that has missed the last round too is probably out of reach.
    return !entry->had_summary || (domain != nullptr && domain->round + 1 != round_.number);
  });
}

bool DomainCoordinator::is_lowest_coordinator() const {
  return std::ranges::none_of(summaries_.get_domains(), [&](const auto& entry) {
    return entry.second.coordinator < context_.member && entry.second.round >= round_.number;
  });
}

Recipients DomainCoordinator::list_recipients() const {
  Recipients recipients;
  for (const auto& [key, domain] : summaries_.get_domains()) {
    // Each coordinator has the whole solution, so the lowest one also serves the domains that have missed the round.
    const bool is_taken_over = is_lowest_coordinator() && domain.round < round_.number;
    if (key != context_.domain && !is_taken_over) continue;
    for (const auto& [id, satellite] : domain.satellites) recipients[id] = members_.get_report_sequence(id);
  }
  return recipients;
}

void DomainCoordinator::start_solver(TimePoint now) {
  phase_ = Phase::Solving;
  delays_.collection.add_sample(std::clamp(now - round_.time, Duration{}, period_));
  ++context_.counters.coordinated_rounds;
  solved_round_.set_number(round_.number);
  solved_round_.set_input_digest(summaries_.compute_digest(round_.number));
  std::erase_if(complete_digests_, [&](const auto& entry) { return entry.first + kValidPeriods < round_.number; });
  if (has_all_summaries(now)) {
    complete_digests_[round_.number] = solved_round_.input_digest();
  } else {
    ++context_.counters.incomplete_rounds;
    solved_round_.Clear();  // The coordinators that had every summary need not count this round again.
  }
  auto input = std::make_shared<const RoundInput>(summaries_.take_input(round_.number, context_.member));
  merges_.record_round(*input, now);
  period_ = input->period;
  activation_delay_ = input->activation_delay;
  next_round_.time = round_.time + period_;
  solution_ = std::make_shared<Solution>(Solution{round_, now, list_recipients(), input});
  context_.inputs.start_round(std::move(input), [solution = solution_](std::shared_ptr<const RoundOutput> output) {
    solution->output = std::move(output);
  });
}

void DomainCoordinator::distribute_solution(TimePoint now) {
  phase_ = Phase::Waiting;
  const std::shared_ptr<const Solution> solution = std::move(solution_);
  const RoundInput& input = *solution->input;
  const RoundOutput& output = *solution->output;
  const Duration solution_time = std::min(now - solution->start_time, kValidPeriods * period_);
  // A new load can multiply the solver's time, and a plan that outlasts its period grants files that have ended.
  if (solution_time > 2 * std::max(delays_.solution.get_value(), context_.settings.round_period)) delays_.solution = {};
  delays_.solution.add_sample(solution_time);
  accounts_ = output.accounts;
  if (is_lowest_coordinator()) usage_.send_request(input, output, now);
  Recipients recipients = solution->recipients;
  if (input.local_period) {
    // The plan itself goes only to the domains that have missed it. A member with a newer local round ignores it.
    Recipients members;
    for (const auto& [id, satellite] : summaries_.find_domain(context_.domain)->satellites)
      members.insert(recipients.extract(id));
    local_rounds_.set_plan(input, output, members, now);
  } else {
    local_rounds_.clear_plan();
    members_.record_round(solution->round.number, input, output, now);
  }
  members_.remove_silent_members(input.period, now);
  if (input.local_period && recipients.empty()) return;

  const control::Distribution distribution =
      make_distribution_header(context_, solution->round.number, solution->round.time, input);
  DistributionTrees trees = build_distribution_trees(context_, input, output, recipients, distribution);
  if (!input.local_period) delays_.distribution.add_sample(trees.delay);
  std::ranges::move(trees.distributions, std::back_inserter(distributions_));
}

void DomainCoordinator::distribute_local_round(TimePoint now) {
  DistributionTrees trees = local_rounds_.solve_round(delays_, now);
  if (!trees.distributions.empty()) delays_.distribution.add_sample(trees.delay);
  std::ranges::move(trees.distributions, std::back_inserter(distributions_));
}

}  // namespace crossflow
