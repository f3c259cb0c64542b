#include "prices/bargaining_agent.hpp"

#include "base/random.hpp"
#include "prices/message_codec.hpp"

namespace crossflow::prices {
namespace {

/// A satellite withdraws its flows after this time without a route to the ground. It outlasts a hold-down.
constexpr Duration kIsolationTimeout = 600ms;
/// Keeps a message under the link's size limit. The source of a dropped report repeats it.
constexpr std::size_t kMaxPendingReportBytes = 32 << 10;
/// A satellite without a price of its own learns its neighbors' prices first. A price of 0 would attract their data.
constexpr int kExchangeDelayRounds = 2;
/// Prices rise for a second before a satellite knows that it has no path, so the price to return to follows slowly.
constexpr double kMaxSettledPriceStep = 0.1;
/// The fleet's fractions omit the flows of a returning region for about this long.
constexpr int kRejoinRounds = 10;
/// In a much shorter period, a tenant's activity would change by less than the resolution of its encoding.
constexpr Duration kMinFleetPeriod = 200ms;
/// Surges only raise prices, so they can sustain one another around a loop. A satellite sends them for one round
/// period, and then pauses for this many.
constexpr int kSurgePauseRounds = 4;
constexpr unsigned kIncarnationBits = 16;

double find_min_weight(const FleetPolicy& policy) {
  std::optional<double> min_weight;
  for (const auto& [name, tenant] : policy) {
    const double weight = tenant.fleet_terms.weight;
    if (weight > 0) min_weight = std::min(weight, min_weight.value_or(weight));
  }
  return min_weight.value_or(1);
}

}  // namespace

BargainingAgent::BargainingAgent(const ControlSettings& settings, PriceInputs& inputs, const NeighborView& neighbors,
                                 ControlCounters& counters, std::uint64_t seed, TimePoint now)
    : settings_(settings),
      inputs_(inputs),
      neighbors_(neighbors),
      counters_(counters),
      domain_tree_(RouteScope::Domain, neighbors),
      fleet_tree_(RouteScope::Fleet, neighbors),
      fleet_(neighbors, fleet_tree_, std::max(kMinFleetPeriod, 2 * settings.round_period), now),
      flows_(settings.domain),
      planner_(neighbors),
      reporter_(settings, neighbors, planner_, now),
      coordinator_(settings.id, settings.round_period, now),
      level_(0, fleet_.get_scales().reference_level),
      isolation_deadline_(now),
      sample_time_(now),
      next_sample_time_(now),
      exchange_time_(now),
      exchange_start_time_(now) {
  // The lowest ID wins. The random bits make a restarted root a new root, to which every satellite reports again.
  const std::uint64_t root_key =
      std::uint64_t{settings.id} << kIncarnationBits | Random(seed).draw_below(1 << kIncarnationBits);
  domain_tree_.set_root_key(root_key);
  fleet_tree_.set_root_key(root_key);
}

void BargainingAgent::set_policy(std::shared_ptr<const FleetPolicy> policy) {
  fleet_.set_min_weight(find_min_weight(*policy));
  flows_.set_policy(std::move(policy));
  invalidate_rates();
}

void BargainingAgent::reset_session(PortIndex port) {
  domain_tree_.reset_session(port);
  fleet_tree_.reset_session(port);
  fleet_.reset_session(port);
  planner_.reset_session(port);
  reporter_.reset_session(port);
  invalidate_rates();
}

void BargainingAgent::reset_sent_state(PortIndex port) {
  domain_tree_.reset_sent_state(port);
  fleet_tree_.reset_sent_state(port);
  fleet_.reset_sent_state(port);
  planner_.reset_sent_state(port);
}

void BargainingAgent::handle_message(PortIndex port, const proto::Message& message) {
  if (message.has_domain_route()) domain_tree_.handle_route(port, message.domain_route());
  if (message.has_fleet_route()) fleet_tree_.handle_route(port, message.fleet_route());
  fleet_.handle_message(port, message);
  if (message.has_boundary_price()) {
    has_received_surge_ |= planner_.handle_boundary_price(port, decode_price(message.boundary_price()));
    if (has_received_surge_) invalidate_rates();
    is_idle_ = false;
  }
  queue_reports(message.reports());
}

void BargainingAgent::poll(bool has_ground_route, ControlOutbox& outbox, TimePoint now) {
  domain_tree_.poll(outbox, now);
  fleet_tree_.poll(outbox, now);
  update_reachability(has_ground_route, now);
  follow_coordinator();
  reporter_.expire_plan(now);

  if (are_rates_outdated_) update_rates(now);

  // A satellite adds its report to those that pass through it, so that one message collects a whole branch.
  const Duration period = settings_.round_period;
  const bool joins_reports = !pending_reports_.empty() && now - sample_time_ >= period * 3 / 4;
  const bool may_sample_early = now - sample_time_ >= period / 8;
  const bool has_price_jumped = may_sample_early && is_price_jump(sampled_price_, planner_.get_price());
  const bool has_border_jumped = may_sample_early && reporter_.has_border_price_changed(kBoundaryPriceJump);
  const bool is_sample_due = has_price_jumped || has_border_jumped || joins_reports || now >= next_sample_time_ ||
                             reporter_.has_urgent_report();
  if (is_sample_due) {
    sample_state(now);
    next_sample_time_ = now + (joins_reports ? period * 5 / 4 : period);
  }
  forward_reports(outbox, now);
  run_due_round(now);
  const bool has_new_plan = distribute_plan(outbox, now);
  if (has_new_plan) {
    update_rates(now);
    planner_.record_planned_solution();
  }
  if (now < exchange_start_time_) {
    is_idle_ = false;
  } else if (has_new_plan || has_price_jumped ||
             (is_sample_due && (!reporter_.has_plan() || now - exchange_time_ >= period))) {
    exchange_time_ = now;
    if (planner_.send_boundary_prices(fleet_.get_scales().price_decrement, outbox)) is_idle_ = false;
  }
  // A plan needs a round trip to the coordinator. Until then, surges spread new demand ahead of its data.
  const bool starts_surge = has_price_jumped && !claims_.empty() && reporter_.has_plan() && now >= rejoin_end_;
  if (std::exchange(has_received_surge_, false) || starts_surge) {
    if (now >= surge_end_ + kSurgePauseRounds * period) surge_end_ = now + period;
    if (now < surge_end_) planner_.send_surges(outbox);
  }
  fleet_.poll(outbox, now);
}

OptionalTime BargainingAgent::get_wake_time() const {
  OptionalTime deadline = get_earliest(domain_tree_.get_wake_time(), fleet_tree_.get_wake_time());
  deadline = get_earliest(deadline, fleet_.get_wake_time());
  if (domain_tree_.is_root()) deadline = get_earliest(deadline, coordinator_.get_wake_time());
  return is_idle_ ? deadline : get_earliest(deadline, next_sample_time_);
}

void BargainingAgent::update_reachability(bool has_ground_route, TimePoint now) {
  if (has_ground_route) {
    isolation_deadline_.reset();
  } else if (!isolation_deadline_) {
    isolation_deadline_ = now + kIsolationTimeout;
  }
  const bool is_isolated = isolation_deadline_ && now >= *isolation_deadline_;
  if (std::exchange(is_isolated_, is_isolated) == is_isolated) return;
  reporter_.request_full_report();
  if (settled_price_ == 0) exchange_start_time_ = now + kExchangeDelayRounds * settings_.round_period;
  if (is_isolated) return;
  rejoin_end_ = now + kRejoinRounds * settings_.round_period;
  if (settled_price_ > 0) flows_.record_return(now);
}

void BargainingAgent::follow_coordinator() {
  const auto& route = domain_tree_.get_route();
  const std::optional<std::uint64_t> key = route ? std::optional(route->root) : std::nullopt;
  if (std::exchange(coordinator_key_, key) == key || !key) return;
  ++counters_.coordinator_changes;
  reporter_.request_full_report();
}

void BargainingAgent::update_rates(TimePoint now) {
  are_rates_outdated_ = false;
  is_idle_ = false;
  flows_.update_flows(inputs_.get_demands(), fleet_, /*may_raise_fractions=*/now >= rejoin_end_, now);
  const FleetScales& scales = fleet_.get_scales();
  if (is_isolated_) {
    claims_.clear();
    planner_.reset_prices(settled_price_);
  } else {
    claims_ = flows_.build_claims(level_);
    planner_.solve_rates(claims_, scales);
  }
  level_ = ShareLevel(planner_.get_price(), scales.reference_level, scales.price_offset);
}

void BargainingAgent::sample_state(TimePoint now) {
  sample_time_ = now;
  update_rates(now);
  sampled_price_ = planner_.get_price();
  if (!isolation_deadline_)
    settled_price_ += std::clamp(sampled_price_ - settled_price_, -kMaxSettledPriceStep, kMaxSettledPriceStep);
  if (!reporter_.has_plan()) ++counters_.fallback_rounds;
  BytesPerSecond admitted_rate = 0;
  for (const FlowClaim& claim : claims_) admitted_rate += level_.evaluate_claim(claim).rate;
  // An isolated region also reports, so that it has divided its tenants' weights when it returns.
  fleet_.set_local_usage(flows_.compute_usage(level_), admitted_rate, planner_.sum_downlink_rates());
  if (auto report = reporter_.poll_report(claims_, now)) {
    proto::ReportList list;
    *list.add_reports() = std::move(*report);
    queue_reports(list.SerializeAsString());
  }
  is_idle_ = claims_.empty();
}

void BargainingAgent::queue_reports(const std::string& reports) {
  if (pending_reports_.size() + reports.size() <= kMaxPendingReportBytes) pending_reports_ += reports;
}

void BargainingAgent::forward_reports(ControlOutbox& outbox, TimePoint now) {
  if (pending_reports_.empty() || !domain_tree_.get_route()) return;
  std::string reports = std::exchange(pending_reports_, {});
  if (const std::optional<PortIndex> parent_port = domain_tree_.get_parent_port()) {
    outbox.get_message(*parent_port).set_reports(std::move(reports));
  } else if (!coordinator_.handle_reports(reports, now)) {
    ++counters_.malformed_messages;
  }
}

void BargainingAgent::run_due_round(TimePoint now) {
  const OptionalTime round_time = coordinator_.get_wake_time();
  if (!domain_tree_.is_root() || !round_time || now < *round_time) return;
  PriceCoordinator::Round round = coordinator_.run_round(fleet_.get_scales(), now);
  ++counters_.coordinated_rounds;
  pending_plan_ = std::move(round.plan);
}

// Forwards each child's part of the pending plan. Returns whether this node's own part was applied.
bool BargainingAgent::distribute_plan(ControlOutbox& outbox, TimePoint now) {
  const std::optional<proto::Plan> plan = std::exchange(pending_plan_, std::nullopt);
  if (!plan) return false;
  const std::span<const PriceNeighbor> neighbors = neighbors_.get_neighbors();
  for (const proto::ChildPlan& child : plan->children()) {
    const auto neighbor = std::ranges::find_if(
        neighbors, [&](const PriceNeighbor& other) { return other.is_active_crosslink() && other.id == child.node(); });
    if (neighbor == neighbors.end()) continue;
    outbox.get_message(static_cast<PortIndex>(neighbor - neighbors.begin())).set_plan(child.plan());
  }
  if (!reporter_.apply_plan(*plan, now)) return false;
  ++counters_.applied_plans;
  return true;
}

}  // namespace crossflow::prices
