#include "forwarding/link_scheduler.hpp"

#include <cmath>

#include "forwarding/knob.hpp"
namespace crossflow {
namespace {
const double GAIN = knob("GAIN", 1.3), FLOOR = knob("FLOOR", 0.02), UG = knob("UG", 1.3), UF = knob("UF", 0.02),
             SG = knob("SG", 1.3), SF = knob("SF", 0.02), US = knob("US", 0.2), HS = knob("HS", 0.04),
             MINH = knob("MINH", 8), WRT = knob("WRT", 2.5), WH = knob("WH", 2), PQ = knob("PQ", 1000),
             DL = knob("DL", 1), POW = knob("POW", 1), CF = knob("CF", 0), CW = knob("CW", 1), BG = knob("BG", 1.3),
             BF = knob("BF", 0.02), REL = knob("REL", 0), DM = knob("DM", 1000), SAT = knob("SAT", 9),
             PQS = knob("PQS", 0.05);
constexpr Duration kMaxPacingCredit = 20ms;
constexpr Duration kMaxPacingDebt = 50ms;
}  // namespace
LinkScheduler::LinkScheduler(const ForwardingSettings& settings, const Egress& egress, const RoutingPlan& plan)
    : settings_(settings),
      egress_(egress),
      plan_(plan),
      paced_until_(settings.port_count, TimePoint::min()),
      urgent_until_(paced_until_),
      deficit_(settings.port_count) {}

std::optional<HandoffSlot> LinkScheduler::select_link(bool is_express, bool is_own, TimePoint deadline, TimePoint now,
                                                      Deadline& retry_time) const {
  const bool follows_plan = !is_express && has_planned_link();
  const bool urgent = to_seconds(deadline - now) < US;
  std::optional<HandoffSlot> best_slot;
  double best_score = 0;
  bool has_candidate = false;
  double max_plan = 0;
  if (REL > 0)
    for (PortIndex port = 0; port < settings_.port_count; ++port)
      if (plan_.get_planned_rate(port) > max_plan && egress_.get_egress_link(port))
        max_plan = plan_.get_planned_rate(port);
  for (PortIndex port = 0; port < settings_.port_count; ++port) {
    if (has_candidate && settings_.routing == RoutingMode::ShortestPath) break;
    const std::optional<EgressLink> link = egress_.get_egress_link(port);
    if (!link) continue;
    const double planned = plan_.get_planned_rate(port);
    const bool closer = plan_.is_closer_to_ground(port);
    const bool downlink = DL > 0 && link->is_downlink && closer;
    if (!downlink && (follows_plan ? planned <= REL * max_plan && planned < 0.2 * link->capacity : !closer)) continue;
    has_candidate = true;
    const double slow_rate = (is_own ? GAIN : BG) * planned + (is_own ? FLOOR : BF) * link->capacity + 1;
    const double fast_rate =
        (is_own ? SG : UG) * planned + ((is_own ? SF : UF) + (closer ? CF : 0)) * link->capacity + 1;
    const bool paced = follows_plan && !downlink;
    const BytesPerSecond rate = paced ? std::min(urgent ? fast_rate : slow_rate, link->capacity) : link->capacity;
    const std::size_t handoff_symbols =
        std::clamp(to_symbol_count(rate, HS), static_cast<std::size_t>(MINH), kMaxGenerationSymbols);
    const double round_trip_seconds = to_seconds(link->round_trip + 2 * settings_.poll_interval);
    const std::size_t window_symbols = to_symbol_count(rate, WRT * std::max(round_trip_seconds, 0.02)) +
                                       static_cast<std::size_t>(WH * handoff_symbols);
    auto& sent = sent_[port];
    std::size_t late = 0, total = 0, index = 0;
    for (; index < sent.size() && total < link->outstanding_symbols; ++index) {
      sent[index].second = std::min(sent[index].second, link->outstanding_symbols - total);
      total += sent[index].second;
      if (sent[index].first > deadline + from_seconds(DM)) late = total;
    }
    sent.resize(index);
    if (!is_express && !downlink && link->outstanding_symbols >= window_symbols + late) continue;
    if (!is_express && !downlink &&
        link->peer_queued_symbols >=
            late + PQ +
                to_symbol_count(std::min(slow_rate, link->capacity), planned > SAT * link->capacity ? 0.2 : PQS))
      continue;
    if (link->allowed_symbols < std::clamp<std::size_t>(link->outstanding_symbols / 4, 1, handoff_symbols)) continue;
    const TimePoint ready_time =
        paced ? std::max(link->ready_time, urgent ? urgent_until_[port] : paced_until_[port]) : link->ready_time;
    const double score = downlink       ? 1e18
                         : follows_plan ? deficit_[port] + (planned > SAT * link->capacity ? 1000 : 0)
                                        : -static_cast<double>(link->outstanding_symbols) / (link->capacity + 1);
    if (ready_time > now) {
      retry_time = get_earliest(retry_time, ready_time);
    } else if (!best_slot || score > best_score) {
      best_score = score;
      best_slot = {port, std::min(handoff_symbols, link->allowed_symbols),
                   follows_plan || is_express ? slow_rate : rate + 1, follows_plan ? fast_rate : rate + 1,
                   follows_plan};
    }
  }
  return best_slot;
}

void LinkScheduler::record_handoff(const HandoffSlot& slot, std::size_t symbol_count, TimePoint deadline,
                                   TimePoint now) {
  auto& sent = sent_[slot.port];
  sent.insert(std::find_if(sent.begin(), sent.end(), [&](auto& e) { return e.first <= deadline; }),
              {deadline, symbol_count});
  const auto advance = [&](TimePoint& until, double rate) {
    until = std::clamp(until, now - std::max(kMaxPacingCredit, 2 * settings_.poll_interval), now + kMaxPacingDebt) +
            from_seconds(static_cast<double>(symbol_count * settings_.symbol_bytes) / rate);
  };
  advance(paced_until_[slot.port], slot.pacing_rate);
  advance(urgent_until_[slot.port], slot.urgent_rate);
  if (!slot.follows_plan) return;
  const auto weight = [&](PortIndex p) {
    return std::pow(plan_.get_planned_rate(p), POW) * (plan_.is_closer_to_ground(p) ? CW : 1);
  };
  double total = 1e-9;
  for (PortIndex port = 0; port < settings_.port_count; ++port) total += weight(port);
  deficit_[slot.port] -= symbol_count;
  for (PortIndex port = 0; port < settings_.port_count; ++port)
    deficit_[port] = std::clamp(deficit_[port] + symbol_count * weight(port) / total, -128.0, 128.0);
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
