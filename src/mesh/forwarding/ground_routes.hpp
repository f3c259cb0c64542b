// The hop distances that every routing mode has.
#pragma once

#include <optional>

#include "base/core/identity.hpp"
#include "base/core/units.hpp"

namespace crossflow {

class GroundRoutes {
 public:
  virtual ~GroundRoutes() = default;

  /// Returns the hops to the nearest working station, or nullopt without a route.
  [[nodiscard]] virtual std::optional<unsigned> get_hop_distance() const { return std::nullopt; }
  /// True if the peer on `port` is fewer hops from a working station than this node.
  [[nodiscard]] virtual bool is_closer_to_ground(PortIndex port) const = 0;
  /// What the fewest-hops route through `port` can carry, or 0 if the peer is no closer to the ground.
  [[nodiscard]] virtual Rate get_route_rate(PortIndex port) const = 0;
  /// Returns the weight of the flows that rounds had allocated to the route's downlink when the route was found.
  [[nodiscard]] virtual double get_route_weight() const { return 0; }
};

}  // namespace crossflow
