// A snapshot of a node's counters and gauges. Counters start at 0 in each process.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/component_fault.hpp"
#include "fleet/documents/fleet_status.hpp"
#include "mesh/control/controller.hpp"
#include "mesh/forwarding/forwarder_counters.hpp"
#include "mesh/link/link_types.hpp"
#include "satellite/spool/spool.hpp"
#include "transfer/format/receiver_counters.hpp"
#include "transfer/source/sender.hpp"

namespace crossflow {

struct PortStatistics {
  LinkStatus status;
  LinkCounters counters;
  Rate planned_rate;
};

struct FlowStatistics {
  std::string tenant;
  ByteCount unsent_bytes = 0;
  ByteCount sent_bytes = 0;
  Rate share;         ///< What the latest round has granted to this flow.
  Rate tenant_share;  ///< The tenant's bargained rate on all connected satellites together.
};

/// The members that do not apply to the node's role keep their defaults.
struct NodeStatistics {
  std::vector<ComponentFault> faults;  ///< The active faults. Each part of the node appends its own.
  std::vector<PortStatistics> ports;
  /// Symbols in transit: queued, partly received, or sent and not confirmed.
  ByteCount relay_buffer_bytes = 0;
  ByteCount max_relay_buffer_bytes = 0;
  ByteCount required_relay_buffer_bytes = 0;  ///< The limit at which the recent traffic would not wait for memory.
  std::uint64_t dropped_messages = 0;         ///< Status requests and replies without a route.
  std::uint64_t unknown_messages = 0;         ///< Ignored, because their kind is one of a later version.
  FleetStatus fleet;

  // Satellites and stations.
  std::optional<unsigned> hop_distance;
  ControlCounters control;

  // Satellites.
  ForwarderCounters forwarder;
  SenderCounters sender;
  SpoolUsage spool;
  std::vector<FlowStatistics> flows;

  // Ground nodes.
  ReceiverCounters receiver;
  /// Crosslinks and downlinks crossed, summed over receiver.received_symbols.
  std::uint64_t received_symbol_hops = 0;
  std::uint64_t redirected_symbols = 0;  ///< Passed on to a ground node that their station could not reach.
};

}  // namespace crossflow
