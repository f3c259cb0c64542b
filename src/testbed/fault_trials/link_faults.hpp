// Timed faults of links, applied by editing the link intervals of a simulation setup.
#pragma once

#include <set>

#include "testbed/simulator/simulation.hpp"

namespace crossflow {

enum class LinkFaultKind : std::uint8_t {
  Loss,
  Fades,
  Duplication,
  Replay,  ///< Copies arrive seconds later, so also in later sessions and processes.
  Reordering,
  Corruption,
  HiddenBottleneck,
  OneWayOutage,
  Flapping,
  Partition
};
inline constexpr std::size_t kLinkFaultKindCount = static_cast<std::size_t>(LinkFaultKind::Partition) + 1;

std::string_view to_string(LinkFaultKind kind);

struct LinkFault {
  LinkFaultKind kind = LinkFaultKind::Partition;
  /// The fault affects every link, backhaul included, between these nodes and the others. A one-way outage affects
  /// only what these nodes send.
  std::set<NodeIndex> nodes;
  TimePoint start;
  Duration duration{};
  double severity = 1;  ///< From 0 to 1.
};

void add_link_fault(SimulationSetup& setup, const LinkFault& fault);

}  // namespace crossflow
