#include "testbed/fault_trials/link_faults.hpp"

namespace crossflow {
namespace {

void impair_conditions(const LinkFault& fault, LinkConditions& conditions) {
  using enum LinkFaultKind;
  switch (fault.kind) {
    case Fades:
      conditions.mean_fade = from_seconds(0.02 + 0.4 * fault.severity);
      [[fallthrough]];
    case Loss:
      conditions.loss = std::max(conditions.loss, 0.1 + 0.5 * fault.severity);
      break;
    case Duplication:
    case Replay:
      conditions.duplication = 0.05 + 0.9 * fault.severity;
      conditions.max_extra_delay = fault.kind == Replay ? Duration(8s) : Duration(30ms);
      break;
    case Reordering:
      conditions.reordering = 0.3;
      conditions.max_extra_delay = from_seconds(0.01 + 0.3 * fault.severity);
      break;
    case Corruption:
      conditions.corruption = 0.02 + 0.4 * fault.severity;
      break;
    case HiddenBottleneck:
      conditions.rate /= 2 + 18 * fault.severity;
      break;
    case OneWayOutage:
    case Flapping:
    case Partition:
      conditions.loss = 1;
      break;
  }
}

void split_intervals(std::vector<LinkInterval>& intervals, TimePoint time) {
  const auto first = std::ranges::find_if(
      intervals, [time](const LinkInterval& interval) { return interval.start < time && time < interval.end; });
  if (first == intervals.end()) return;
  LinkInterval second = *first;
  first->end = second.start = time;
  intervals.push_back(second);
}

void impair_links(SimulationSetup& setup, const LinkFault& fault, TimePoint start, TimePoint end) {
  for (NodeIndex node = 0; node < setup.hosts.size(); ++node) {
    const bool is_inside = fault.nodes.contains(node);
    if (fault.kind == LinkFaultKind::OneWayOutage && !is_inside) continue;
    for (SimulatedPort& port : setup.hosts[node].ports) {
      split_intervals(port.intervals, start);
      split_intervals(port.intervals, end);
      for (LinkInterval& interval : port.intervals) {
        const NodeIndex peer = SimulatedAddress::from_destination(interval.destination).node_index;
        if (interval.start >= start && interval.end <= end && fault.nodes.contains(peer) != is_inside) {
          impair_conditions(fault, interval.conditions);
        }
      }
    }
  }
}

}  // namespace

std::string_view to_string(LinkFaultKind kind) {
  static constexpr std::string_view kNames[] = {"loss",       "fades",      "duplication",       "replay",
                                                "reordering", "corruption", "hidden_bottleneck", "one_way_outage",
                                                "flapping",   "partition"};
  static_assert(std::size(kNames) == kLinkFaultKindCount);
  return kNames[static_cast<std::size_t>(kind)];
}

void add_link_fault(SimulationSetup& setup, const LinkFault& fault) {
  const TimePoint end = fault.start + fault.duration;
  if (fault.kind != LinkFaultKind::Flapping) return impair_links(setup, fault, fault.start, end);
  const Duration outage =
      std::max<Duration>(10ms, from_seconds(to_seconds(fault.duration) / (5 + 20 * fault.severity)));
  for (TimePoint start = fault.start; start < end; start += 2 * outage) {
    impair_links(setup, fault, start, std::min(end, start + outage));
  }
}

}  // namespace crossflow
