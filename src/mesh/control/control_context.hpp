// What the parts of a satellite's control plane share.
#pragma once

#include "mesh/control/distance_vector.hpp"

namespace crossflow {

/// A hash of a domain's name. Two domains with one key share a coordinator, which changes no share.
using DomainKey = std::uint32_t;

/// Reports and allocations take this many paths, and the first copy to arrive counts.
inline constexpr std::size_t kControlPathCount = 2;

struct ControlContext {
  const ControlSettings& settings;
  MemberId member = 0;
  DomainKey domain = 0;
  ControlInputs& inputs;
  ControlChannels& channels;
  const NeighborTable& neighbors;
  const DistanceVector& ground_routes;
  const DistanceVector& uplink_routes;
  ControlCounters& counters;

  /// Returns whether `port` leads to a satellite that can take a message now.
  [[nodiscard]] bool can_send(PortIndex port) const {
    return neighbors.get_neighbors()[port].is_active_crosslink() && !channels.is_congested(port);
  }
  [[nodiscard]] bool has_active_link() const {
    return std::ranges::any_of(neighbors.get_neighbors(), &ControlNeighbor::is_active);
  }
  [[nodiscard]] bool has_path() const { return ground_routes.get_distance().has_value(); }
};

/// An exponentially weighted mean that starts at its first sample.
template <typename Value>
class MovingAverage {
 public:
  void add_sample(Value sample) { value_ = value_ ? *value_ + (sample - *value_) / kSampleCount : sample; }
  [[nodiscard]] Value get_value() const { return value_.value_or(Value{}); }

 private:
  static constexpr int kSampleCount = 6;

  std::optional<Value> value_;
};

}  // namespace crossflow
