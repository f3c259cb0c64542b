// What a forwarder needs of the control plane.
#pragma once

#include "base/identity.hpp"
#include "base/time.hpp"
#include "base/units.hpp"

namespace crossflow::prices {

class RoutingPlan {
 public:
  virtual ~RoutingPlan() = default;

  /// Positive if bulk data should leave through `port`.
  [[nodiscard]] virtual Rate get_planned_rate(PortIndex port) const = 0;
  /// True if much data is planned to arrive on `port`. Data sent the other way could cross a bottleneck twice.
  [[nodiscard]] virtual bool has_planned_inflow(PortIndex port) const = 0;
  [[nodiscard]] virtual Rate get_share(std::size_t flow_index) const = 0;
  [[nodiscard]] virtual Duration get_deadline_advance(std::size_t flow_index) const = 0;
};

}  // namespace crossflow::prices
