#include "forwarding/link_scheduler.hpp"

namespace crossflow {
namespace {

/// A link is paced at this multiple of its planned rate, plus kPacingFloor of its capacity.
constexpr double kPacingGain = 1.3;
constexpr double kPacingFloor = 0.02;
/// Bounds the burst after an idle period.
constexpr Duration kMaxPacingCredit = 20ms;
/// Bounds how long express handoffs, which are not paced, delay bulk data.
constexpr Duration kMaxPacingDebt = 50ms;
/// A handoff lasts about this long at the pacing rate, so that data does not pool behind slow links.
constexpr double kHandoffSeconds = 0.04;
constexpr double kMinHandoffSymbols = 8;
/// A handoff needs one round trip, one more if a packet was lost, and a margin for fades.
constexpr double kWindowRoundTrips = 2.5;
constexpr double kWindowHandoffs = 2;

}  // namespace

LinkScheduler::LinkScheduler(const ForwardingSettings& settings, const Egress& egress, const RoutingPlan& plan)
    : settings_(settings), egress_(egress), plan_(plan), paced_until_(settings.port_count, TimePoint::min()) {}

std::optional<HandoffSlot> LinkScheduler::select_link(bool is_express, TimePoint now, Deadline& retry_time) const {
  const bool follows_plan = !is_express && has_planned_link();
  std::optional<HandoffSlot> best_slot;
  bool has_candidate = false;
  for (PortIndex port = 0; port < settings_.port_count; ++port) {
    if (has_candidate && settings_.routing == RoutingMode::ShortestPath) break;
    if (follows_plan ? plan_.get_planned_rate(port) <= 0 : !plan_.is_closer_to_ground(port)) continue;
    const std::optional<EgressLink> link = egress_.get_egress_link(port);
    if (!link) continue;
    has_candidate = true;

    const BytesPerSecond pacing_rate =
        kPacingGain * std::max(0.0, plan_.get_planned_rate(port)) + kPacingFloor * link->capacity + 1;
    const BytesPerSecond rate = follows_plan ? std::min(pacing_rate, link->capacity) : link->capacity;
    const std::size_t handoff_symbols = std::clamp(to_symbol_count(rate, kHandoffSeconds),
                                                   static_cast<std::size_t>(kMinHandoffSymbols), kMaxGenerationSymbols);
    const double round_trip_seconds = to_seconds(link->round_trip + 2 * settings_.poll_interval);
    const std::size_t window_symbols = to_symbol_count(rate, kWindowRoundTrips * std::max(round_trip_seconds, 0.02)) +
                                       static_cast<std::size_t>(kWindowHandoffs * handoff_symbols);
    if (!is_express && link->outstanding_symbols >= window_symbols) continue;
    // Waiting for more credit avoids fragmenting batches; credit is certain to come only while symbols are outstanding.
    if (link->allowed_symbols < std::clamp<std::size_t>(link->outstanding_symbols / 4, 1, handoff_symbols)) continue;

    const TimePoint ready_time = follows_plan ? std::max(link->ready_time, paced_until_[port]) : link->ready_time;
    if (ready_time > now) {
      retry_time = get_earliest(retry_time, ready_time);
    } else if (!best_slot || paced_until_[port] < paced_until_[best_slot->port]) {
      best_slot = {port, std::min(handoff_symbols, link->allowed_symbols),
                   follows_plan || is_express ? pacing_rate : rate + 1};
    }
  }
  return best_slot;
}

void LinkScheduler::record_handoff(const HandoffSlot& slot, std::size_t symbol_count, TimePoint now) {
  TimePoint& paced_until = paced_until_[slot.port];
  paced_until =
      std::clamp(paced_until, now - std::max(kMaxPacingCredit, 2 * settings_.poll_interval), now + kMaxPacingDebt) +
      from_seconds(static_cast<double>(symbol_count * settings_.symbol_bytes) / slot.pacing_rate);
}

bool LinkScheduler::has_planned_link() const {
  if (settings_.routing != RoutingMode::Bargaining) return false;
  for (PortIndex port = 0; port < settings_.port_count; ++port) {
    if (plan_.get_planned_rate(port) > 0 && egress_.get_egress_link(port)) return true;
  }
  return false;
}

std::size_t LinkScheduler::to_symbol_count(BytesPerSecond rate, double seconds) const {
  return static_cast<std::size_t>(rate * seconds / static_cast<double>(settings_.symbol_bytes));
}

}  // namespace crossflow
