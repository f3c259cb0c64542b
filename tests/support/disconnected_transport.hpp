// The transport of a node without links.
#pragma once

#include "fleet/agent/store_checkpoint_replica.hpp"

namespace crossflow {

struct DisconnectedTransport final : FleetTransport {
  bool send_fleet_message(PortIndex /*port*/, Bytes /*message*/, TimePoint /*now*/) override { return false; }
  [[nodiscard]] std::size_t get_queued_fleet_bytes(PortIndex /*port*/) const override { return 0; }
  [[nodiscard]] std::optional<OperationsLink> get_operations_link(PortIndex /*port*/) const override { return {}; }
};

}  // namespace crossflow
