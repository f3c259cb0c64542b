#include "prices/link_scheduler.hpp"

#include <limits>

namespace crossflow::prices {
namespace {

/// A crosslink is paced at this multiple of its planned rate, plus kPacingFloor of its capacity.
constexpr double kPacingGain = 1.3;
constexpr double kPacingFloor = 0.02;
/// Data this close to its deadline is within its flow's share or has waited long. It gets a higher gain, and a further
/// fraction of the capacity of each link that leads closer to the ground, also one that the plan hardly uses.
constexpr double kDueSeconds = 0.2;
constexpr double kDuePacingGain = 1.5;
constexpr double kDueCloserFloor = 0.08;
/// Bounds the burst after an idle period.
constexpr Duration kMaxPacingCredit = 20ms;
/// Bounds how long express handoffs, which are not paced, delay bulk data.
constexpr Duration kMaxPacingDebt = 50ms;
constexpr double kMaxDeficitSymbols = 128;
/// A link with this planned utilization is part of a minimum cut, so its idle time is lost goodput.
constexpr double kSaturatedUtilization = 0.75;
/// Data that has crossed such a link has left its bottleneck. It is then due in at most this time, so that the queues
/// beyond the link do not block it.
constexpr Duration kMaxLeadBeyondBottleneck = 200ms;

/// A handoff lasts about this long at the pacing rate, so that data does not pool behind slow links.
constexpr double kHandoffSeconds = 0.03;
constexpr double kMinHandoffSymbols = 8;
/// A handoff needs one round trip, one more if a packet was lost, and a margin for fades.
constexpr double kWindowRoundTrips = 3.5;
constexpr double kMinRoundTripSeconds = 0.02;
constexpr double kWindowHandoffs = 2;
/// What may wait in a neighbor's queue: this many symbols, plus a time at the link's rate.
constexpr double kPeerQueueSymbols = 24;
constexpr double kPeerQueueSeconds = 0.08;
constexpr double kSaturatedPeerQueueSeconds = 0.2;
/// Outstanding data that is due this much later than a batch does not count against the batch's window.
constexpr double kOvertakingSeconds = 0.3;

}  // namespace

LinkScheduler::LinkScheduler(const ForwardingContext& context, const RoutingPlan& plan)
    : settings_(context.settings),
      egress_(context.egress),
      routes_(context.routes),
      plan_(plan),
      ports_(settings_.port_count) {}

std::optional<HandoffSlot> LinkScheduler::select_link(BatchClass batch_class, TimePoint deadline, TimePoint now,
                                                      OptionalTime& retry_time) const {
  const bool follows_plan = batch_class == BatchClass::Bulk && has_planned_link();
  const bool is_due = to_seconds(deadline - now) < kDueSeconds;
  std::optional<HandoffSlot> best_slot;
  double best_preference = 0;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const bool is_planned = follows_plan && plan_.get_planned_rate(port).is_positive();
    if (!is_planned && !routes_.is_closer_to_ground(port)) continue;
    const std::optional<EgressLink> link = egress_.get_egress_link(port);
    if (!link) continue;
    if (follows_plan && !is_planned && !link->is_downlink && (!is_due || plan_.has_planned_inflow(port))) continue;

    const bool is_paced = follows_plan && !link->is_downlink;
    const Rate pacing_rate = get_pacing_rate(port, *link, is_due);
    const Rate rate = is_paced ? std::min(pacing_rate, link->capacity) : link->capacity;
    const bool has_window = batch_class != BatchClass::Express && !link->is_downlink;
    if (has_window && !is_window_open(port, *link, rate, deadline)) continue;
    // Waiting for more credit avoids splitting batches; credit is certain to come only while symbols are outstanding.
    const std::size_t handoff_symbols = get_handoff_symbols(rate);
    if (link->allowed_symbols < std::clamp<std::size_t>(link->outstanding_symbols / 4, 1, handoff_symbols)) continue;

    const TimePoint ready_time = is_paced ? std::max(link->ready_time, ports_[port].paced_until) : link->ready_time;
    if (ready_time > now) {
      retry_time = get_earliest(retry_time, ready_time);
    } else if (const double preference = get_preference(port, *link, follows_plan);
               !best_slot || preference > best_preference) {
      best_preference = preference;
      const bool leaves_bottleneck = follows_plan && is_saturated(port, *link);
      best_slot = {.port = port,
                   .max_symbol_count = std::min(handoff_symbols, link->allowed_symbols),
                   .outstanding_symbols = link->outstanding_symbols,
                   .pacing_rate = pacing_rate,
                   .follows_plan = follows_plan,
                   .deadline = leaves_bottleneck ? std::min(deadline, now + kMaxLeadBeyondBottleneck) : deadline};
    }
  }
  return best_slot;
}

void LinkScheduler::record_handoff(const HandoffSlot& slot, const SymbolBatch& batch, TimePoint now) {
  const auto symbol_count = static_cast<double>(batch.get_symbol_count());
  PortState& state = ports_[slot.port];
  state.outstanding.add_handoff(batch.header.deadline, batch.get_symbol_count(), slot.outstanding_symbols);
  state.paced_until = std::clamp(state.paced_until, now - std::max(kMaxPacingCredit, 2 * settings_.poll_interval),
                                 now + kMaxPacingDebt) +
                      from_seconds(symbol_count / to_symbols(slot.pacing_rate, 1));
  if (!slot.follows_plan) return;

  Rate total_rate;
  for (PortIndex port = 0; port < ports_.size(); ++port) total_rate += plan_.get_planned_rate(port);
  state.deficit_symbols -= symbol_count;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    double& deficit = ports_[port].deficit_symbols;
    deficit = std::clamp(deficit + symbol_count * plan_.get_planned_rate(port) / total_rate, -kMaxDeficitSymbols,
                         kMaxDeficitSymbols);
  }
}

bool LinkScheduler::has_planned_link() const {
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (plan_.get_planned_rate(port).is_positive() && egress_.get_egress_link(port)) return true;
  }
  return false;
}

Rate LinkScheduler::get_pacing_rate(PortIndex port, const EgressLink& link, bool is_due) const {
  const double floor = kPacingFloor + (is_due && routes_.is_closer_to_ground(port) ? kDueCloserFloor : 0);
  return std::max(Rate::from_bytes_per_second(1),
                  (is_due ? kDuePacingGain : kPacingGain) * plan_.get_planned_rate(port) + floor * link.capacity);
}

bool LinkScheduler::is_window_open(PortIndex port, const EgressLink& link, Rate rate, TimePoint deadline) const {
  const auto overtaken_symbols =
      static_cast<double>(ports_[port].outstanding.count_symbols_after(deadline + from_seconds(kOvertakingSeconds)));
  const double round_trip_seconds =
      std::max(kMinRoundTripSeconds, to_seconds(link.round_trip + 2 * settings_.poll_interval));
  const double window = to_symbols(rate, kWindowRoundTrips * round_trip_seconds) +
                        kWindowHandoffs * static_cast<double>(get_handoff_symbols(rate));
  if (static_cast<double>(link.outstanding_symbols) >= window + overtaken_symbols) return false;
  const double queue_seconds = is_saturated(port, link) ? kSaturatedPeerQueueSeconds : kPeerQueueSeconds;
  const double queue_limit =
      kPeerQueueSymbols + to_symbols(plan_.get_planned_rate(port) + kPacingFloor * link.capacity, queue_seconds);
  return static_cast<double>(link.peer_queued_symbols) < queue_limit + overtaken_symbols;
}

double LinkScheduler::get_preference(PortIndex port, const EgressLink& link, bool follows_plan) const {
  if (link.is_downlink) return std::numeric_limits<double>::infinity();
  if (!follows_plan)
    return -static_cast<double>(link.outstanding_symbols) / std::max(1.0, link.capacity.to_bytes_per_second());
  return ports_[port].deficit_symbols + (is_saturated(port, link) ? 3 * kMaxDeficitSymbols : 0);
}

bool LinkScheduler::is_saturated(PortIndex port, const EgressLink& link) const {
  return plan_.get_planned_rate(port) > kSaturatedUtilization * link.capacity;
}

std::size_t LinkScheduler::get_handoff_symbols(Rate rate) const {
  return static_cast<std::size_t>(
      std::clamp(to_symbols(rate, kHandoffSeconds), kMinHandoffSymbols, double{kMaxGenerationSymbols}));
}

double LinkScheduler::to_symbols(Rate rate, double seconds) const {
  return rate.to_bytes_per_second() * seconds / static_cast<double>(settings_.symbol_bytes);
}

}  // namespace crossflow::prices
