// A distance-vector protocol that finds each satellite's fewest hops to a station.
#pragma once

#include <vector>

#include "mesh/control/neighbor_table.hpp"

namespace crossflow {

/// Any working station, or only one that can also transmit to its satellite.
enum class RouteTarget : std::uint8_t { Ground, Uplink };

/// Counting to infinity is cut short by poisoned reverse, and by a hold-down: a node whose route vanishes or lengthens
/// by more than a few hops retracts it, and selects none until the retraction has passed its neighbors.
class DistanceVector {
 public:
  DistanceVector(RouteTarget target, const NeighborTable& neighbors);

  void add_port() { ports_.emplace_back(); }
  void reset_session(PortIndex port) { ports_[port] = {}; }
  void handle_route(PortIndex port, const control::Route& route);
  /// Sets the weight that competes for this node's route. With nullopt, the node passes on that of its next hop.
  void set_weight(std::optional<double> weight) { weight_ = weight; }
  void poll(ControlChannels& channels, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return wake_time_; }

  [[nodiscard]] std::optional<unsigned> get_distance() const { return distance_; }
  [[nodiscard]] std::optional<PortIndex> get_parent_port() const { return parent_port_; }
  [[nodiscard]] std::optional<unsigned> get_neighbor_distance(PortIndex port) const;
  /// Returns the lowest capacity along the widest of the shortest routes through `port`, or 0 if the peer is no closer.
  [[nodiscard]] BytesPerSecond get_route_rate(PortIndex port) const;
  /// Returns the weight that competed for the route when the next hop advertised it.
  [[nodiscard]] double get_route_weight() const { return parent_port_ ? ports_[*parent_port_].received_weight : 0; }

 private:
  struct Advertisement {
    std::optional<unsigned> distance;
    bool is_via_receiver = false;
    BytesPerSecond rate = 0;

    bool operator==(const Advertisement&) const = default;
  };
  struct Port {
    Advertisement received;
    Advertisement sent;
    double received_weight = 0;
  };

  void select_route(TimePoint now);
  void start_hold_down(TimePoint now);
  void advertise_route(ControlChannels& channels);

  RouteTarget target_;
  const NeighborTable& neighbors_;
  std::vector<Port> ports_;
  std::optional<unsigned> distance_;
  std::optional<PortIndex> parent_port_;
  BytesPerSecond advertised_rate_ = 0;
  std::optional<double> weight_;
  unsigned best_recent_distance_ = 0;
  TimePoint change_time_;
  TimePoint hold_down_end_ = TimePoint::min();
  int hold_down_round_trips_ = 0;
  /// The longest route that was acceptable at loss_time_. Longer ones become acceptable gradually.
  std::optional<unsigned> lost_distance_;
  TimePoint loss_time_;
  OptionalTime wake_time_;
};

}  // namespace crossflow
