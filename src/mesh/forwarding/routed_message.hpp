// The return path. A request records the port on which it arrives at each node, and its replies retrace those ports, so
// no node needs a route to a satellite.
#pragma once

#include <optional>

#include "base/wire/ground_message.hpp"

namespace crossflow {

inline constexpr std::size_t kMaxRouteLength = 208;

struct RoutedMessage {
  ReturnRoute route;
  GroundRequest queries;  ///< Empty in a reply.
  Bytes reply_payload;
  /// The source's port with a receive-only downlink. Such a request has no queries, and goes to the station that hears
  /// the port. Each reply is one of that station's datagrams.
  std::optional<PortIndex> tunnel_port;

  [[nodiscard]] bool is_request() const { return tunnel_port ? reply_payload.empty() : !queries.empty(); }
  /// Removes and returns the port through which a reply leaves this node; nullopt at the end of the route.
  std::optional<PortIndex> pop_return_port();
};

Bytes encode_routed_message(const RoutedMessage& message);
/// Appends `arrival_port` to the route of a request. Fails if that exceeds kMaxRouteLength, which ends routing loops.
Result<RoutedMessage> decode_routed_message(ByteView bytes, PortIndex arrival_port);

}  // namespace crossflow
