// What the control plane reads from its node, and how it sends messages.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "base/identity.hpp"
#include "base/modes.hpp"
#include "base/time.hpp"
#include "base/units.hpp"

namespace crossflow {

struct ControlSettings {
  NodeId id = 0;
  Role role = Role::Satellite;
  std::string domain;  ///< Satellites only.
  std::size_t port_count = 0;
  RoutingMode routing = RoutingMode::Bargaining;
  Duration round_period = 200ms;
  Duration poll_interval = 1ms;
};

struct NeighborLink {
  NodeId peer = 0;
  Role peer_role = Role::Satellite;
  BytesPerSecond capacity = 0;  ///< Outward, net of loss and framing.
  Duration round_trip{};
  bool is_usable = false;   ///< Neither silent nor draining.
  bool is_one_way = false;  ///< A downlink without an uplink. Its station may never send a message.
};

/// One tenant's data on this satellite. The totals never decrease.
struct FlowDemand {
  std::string_view tenant;
  std::uint64_t unsent_bytes = 0;
  std::uint64_t total_sent_bytes = 0;  ///< Includes total_express_bytes.
  std::uint64_t total_express_bytes = 0;
};

/// Implemented by the node. No function may call back into the Controller.
class ControlInputs {
 public:
  virtual ~ControlInputs() = default;

  /// Returns nullopt while the port has no session.
  virtual std::optional<NeighborLink> get_link(PortIndex port) = 0;
  /// A flow keeps its index. The span must stay valid until the next call.
  virtual std::span<const FlowDemand> get_demands() = 0;
  /// Returns a station's backhaul rate, or 0 while no ground node answers.
  virtual BytesPerSecond get_ground_capacity() = 0;
  /// Reliable and ordered within a session. Returns false if the channel's queue is full.
  virtual bool send_message(PortIndex port, Bytes message, TimePoint now) = 0;
};

}  // namespace crossflow
