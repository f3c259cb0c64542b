// Small, unreliable messages between a source satellite and the ground nodes. The mesh does not interpret payloads.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/core/bytes.hpp"
#include "base/core/identity.hpp"
#include "base/core/time.hpp"

namespace crossflow {

/// Tells a station which ground node to select.
struct GroundAddress {
  /// A rendezvous hashing key, or a NodeId if `is_node_id`. A NodeId that the station cannot reach is used as a key.
  std::uint32_t value = 0;
  bool is_node_id = false;

  auto operator<=>(const GroundAddress&) const = default;
};

/// A query for this address asks the first station for the weights of the ground nodes. A station of version 0.3.0
/// passes it on like any other.
inline constexpr GroundAddress kStationAddress{0, /*is_node_id=*/true};
/// How long a source uses those weights.
inline constexpr Duration kGroundWeightLifetime = 2min;

struct GroundQuery {
  GroundAddress destination;
  Bytes payload;
};

/// Travels as one message to the nearest station, which splits it between the ground nodes.
using GroundRequest = std::vector<GroundQuery>;

/// The part of a station's uplink that one ground node's replies may use, for all sources together.
struct UplinkShare {
  std::uint64_t uplink_id = 0;  ///< The station's ID and its port.
  std::uint32_t bytes_per_second = 0;

  auto operator<=>(const UplinkShare&) const = default;
};

/// The route that a request took. It can carry any number of replies, until one of its links ends.
struct ReturnRoute {
  NodeId source = 0;
  std::vector<PortIndex> arrival_ports;  ///< At each node after the source, in order.
  std::optional<UplinkShare> uplink;     ///< Set by the first station that the request reaches.

  auto operator<=>(const ReturnRoute&) const = default;
};

struct GroundReply {
  ReturnRoute route;
  Bytes payload;
};

}  // namespace crossflow
