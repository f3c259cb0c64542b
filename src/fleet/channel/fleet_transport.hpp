// The node's fleet channel to each neighbor: reliable and ordered within a session.
#pragma once

#include "base/core/bytes.hpp"
#include "base/core/identity.hpp"
#include "base/core/time.hpp"
#include "base/core/units.hpp"

namespace crossflow {

struct OperationsLink {
  Rate capacity;
  Duration round_trip{};
};

class FleetTransport {
 public:
  virtual ~FleetTransport() = default;
  /// Returns false if the port has no session or its queue is full.
  virtual bool send_fleet_message(PortIndex port, Bytes message, TimePoint now) = 0;
  /// Returns the bytes that the neighbor has not acknowledged.
  [[nodiscard]] virtual std::size_t get_queued_fleet_bytes(PortIndex port) const = 0;
  /// Returns nullopt unless the port has a session whose ends both support telemetry and commands.
  [[nodiscard]] virtual std::optional<OperationsLink> get_operations_link(PortIndex port) const = 0;
};

}  // namespace crossflow
