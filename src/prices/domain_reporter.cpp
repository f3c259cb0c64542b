#include "prices/domain_reporter.hpp"

#include "prices/message_codec.hpp"

namespace crossflow::prices {
namespace {

constexpr double kClaimTolerance = 0.03;
/// Bounds how long any inconsistency with the coordinator can last.
constexpr Duration kRefreshInterval = 15s;
constexpr int kPlanTimeoutRounds = 3;
constexpr int kPlanTimeoutRoundTrips = 30;

bool are_claims_similar(const FlowClaim& first, const FlowClaim& second) {
  return !differs_relatively(first.weight, second.weight, kClaimTolerance) &&
         !differs_relatively(first.min_rate, second.min_rate, kClaimTolerance) &&
         !differs_relatively(first.demand, second.demand, kClaimTolerance);
}

}  // namespace

DomainReporter::DomainReporter(const ControlSettings& settings, const NeighborView& neighbors, LocalPlanner& planner,
                               TimePoint now)
    : settings_(settings),
      neighbors_(neighbors),
      planner_(planner),
      ports_(std::min(settings.port_count, kMaxPlannedPorts)),
      refresh_time_(now + kRefreshInterval) {}

void DomainReporter::reset_session(PortIndex port) {
  if (port >= ports_.size()) return;
  needs_full_report_ |= ports_[port].link.has_value();
  ports_[port] = {};
}

bool DomainReporter::has_urgent_report() const {
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (ports_[port].link.has_value() != neighbors_.get_neighbors()[port].is_active) return true;
  }
  return needs_full_report_;
}

std::optional<proto::Report> DomainReporter::poll_report(std::span<const FlowClaim> claims, TimePoint now) {
  for (PortIndex port = 0; port < ports_.size(); ++port)
    needs_full_report_ |= ports_[port].link != get_link_state(port);
  if (!needs_full_report_ && now < refresh_time_ && !has_border_price_changed(kBoundaryPriceTolerance / 2) &&
      std::ranges::equal(claims, claims_, are_claims_similar)) {
    return std::nullopt;
  }
  ++sequence_;
  if (std::exchange(needs_full_report_, false)) record_links();
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    ports_[port].boundary_price =
        neighbors_.get_neighbors()[port].is_active_crosslink() ? planner_.get_border_price(port) : 0;
  }
  claims_.assign(claims.begin(), claims.end());
  refresh_time_ = now + kRefreshInterval;
  if (!acknowledgement_deadline_) acknowledgement_deadline_ = now + get_plan_timeout();
  return encode_report();
}

bool DomainReporter::apply_plan(const proto::Plan& plan, TimePoint now) {
  const std::uint64_t sequence = plan.report_sequence();
  if (sequence < acknowledged_sequence_ || sequence > sequence_ || plan.boundary_prices_size() != std::ssize(ports_)) {
    return false;
  }
  if (std::exchange(acknowledged_sequence_, sequence) < sequence) {
    has_plan_ = true;
    acknowledgement_deadline_ = sequence == sequence_ ? std::nullopt : OptionalTime(now + get_plan_timeout());
  }
  if (!has_plan_) return false;
  // Each refresh causes a round, so the satellites of an idle domain refresh together.
  if (refresh_time_ - now < kRefreshInterval / 2) refresh_time_ = now;
  planner_.discard_plan();
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    Port& state = ports_[port];
    if (!state.link || sequence < state.first_sequence) continue;
    state.is_interior = (plan.interior_port_mask() >> port & 1) != 0;
    planner_.set_planned_price(port, decode_price(plan.boundary_prices(static_cast<int>(port))), state.is_interior);
  }
  return true;
}

void DomainReporter::expire_plan(TimePoint now) {
  if (!acknowledgement_deadline_ || now < *acknowledgement_deadline_) return;
  acknowledgement_deadline_.reset();
  needs_full_report_ = true;
  has_plan_ = false;
  planner_.discard_plan();
}

std::optional<DomainReporter::LinkState> DomainReporter::get_link_state(PortIndex port) const {
  const PriceNeighbor& neighbor = neighbors_.get_neighbors()[port];
  return neighbor.is_active ? std::optional(LinkState{neighbor.id, neighbor.capacity}) : std::nullopt;
}

bool DomainReporter::has_border_price_changed(double tolerance) const {
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (ports_[port].is_interior || !neighbors_.get_neighbors()[port].is_active_crosslink()) continue;
    if (std::abs(planner_.get_border_price(port) - ports_[port].boundary_price) > tolerance) return true;
  }
  return false;
}

Duration DomainReporter::get_plan_timeout() const {
  return kPlanTimeoutRounds * settings_.round_period + kPlanTimeoutRoundTrips * neighbors_.get_max_round_trip();
}

void DomainReporter::record_links() {
  links_sequence_ = sequence_;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (!ports_[port].link) ports_[port] = {.first_sequence = sequence_};
    ports_[port].link = get_link_state(port);
  }
}

proto::Report DomainReporter::encode_report() const {
  proto::Report report;
  report.set_node(settings_.id);
  report.set_sequence(sequence_);
  report.set_price(encode_price(planner_.get_price()));
  const bool omits_links = acknowledged_sequence_ >= links_sequence_;
  if (omits_links) report.set_base_sequence(links_sequence_);
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const Port& state = ports_[port];
    report.add_boundary_prices(encode_price(state.boundary_price));
    if (omits_links || !state.link) continue;
    proto::ReportedLink& link = *report.add_links();
    link.set_port(port);
    if (!neighbors_.get_neighbors()[port].is_station) link.set_peer(state.link->peer);
    link.set_outward_capacity(encode_magnitude(state.link->capacity.outward));
    link.set_inward_capacity(encode_magnitude(state.link->capacity.inward));
  }
  for (const FlowClaim& claim : claims_) {
    for (const double value : {claim.weight, claim.min_rate, claim.demand}) report.add_claims(encode_magnitude(value));
  }
  return report;
}

}  // namespace crossflow::prices
