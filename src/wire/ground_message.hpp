// Small, unreliable messages between a source satellite and the ground nodes. The mesh does not interpret payloads.
#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "base/identity.hpp"

namespace crossflow {

/// Limit on the payload bytes of one request, and of one reply.
inline constexpr std::size_t kMaxGroundMessageBytes = 16 << 10;

/// Tells a station which ground node to select.
struct GroundAddress {
  /// A rendezvous hashing key, or a NodeId if `is_node_id`. A NodeId that the station cannot reach is used as a key.
  std::uint32_t value = 0;
  bool is_node_id = false;

  auto operator<=>(const GroundAddress&) const = default;
};

struct GroundQuery {
  GroundAddress destination;
  Bytes payload;
};

/// Travels as one message to the nearest station, which splits it between the ground nodes.
using GroundRequest = std::vector<GroundQuery>;

/// The route that a request took. It can carry any number of replies, until one of its links ends.
struct ReturnRoute {
  NodeId source = 0;
  std::vector<PortIndex> arrival_ports;  ///< At each node after the source, in order.

  auto operator<=>(const ReturnRoute&) const = default;
};

struct GroundReply {
  ReturnRoute route;
  Bytes payload;
};

}  // namespace crossflow
