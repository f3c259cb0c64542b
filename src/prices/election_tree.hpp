// Elects the satellite with the lowest root key, in a domain or in the fleet, and builds a fewest-hops tree toward it.
#pragma once

#include <vector>

#include "prices/neighbor_view.hpp"

namespace crossflow::prices {

enum class RouteScope : std::uint8_t { Domain, Fleet };

/// Counting to infinity is cut short by poisoned reverse, and by a hold-down: a node whose route vanishes or lengthens
/// by more than a few hops retracts it, and selects none to that root until the retraction has passed its neighbors.
/// The election of the next root proceeds meanwhile.
class ElectionTree {
 public:
  struct Route {
    std::uint64_t root = 0;
    unsigned distance = 0;

    auto operator<=>(const Route&) const = default;
  };

  ElectionTree(RouteScope scope, const NeighborView& neighbors);

  /// Sets the key with which this node is a candidate root.
  void set_root_key(std::optional<std::uint64_t> key) { root_key_ = key; }
  void reset_session(PortIndex port) { ports_[port] = {}; }
  void reset_sent_state(PortIndex port) { ports_[port].sent.reset(); }
  void handle_route(PortIndex port, const proto::Route& route);
  void poll(ControlOutbox& outbox, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return wake_time_; }

  [[nodiscard]] const std::optional<Route>& get_route() const { return route_; }
  [[nodiscard]] bool is_root() const { return route_ && !parent_port_; }
  [[nodiscard]] std::optional<PortIndex> get_parent_port() const { return parent_port_; }
  [[nodiscard]] bool is_child(PortIndex port) const;
  [[nodiscard]] std::optional<Route> get_neighbor_route(PortIndex port) const;

 private:
  struct Advertisement {
    std::optional<Route> route;
    bool is_via_receiver = false;

    bool operator==(const Advertisement&) const = default;
  };
  struct Port {
    Advertisement received;
    std::optional<Advertisement> sent = Advertisement{};  ///< nullopt if the neighbor's view is unknown.
  };

  [[nodiscard]] bool is_in_scope(PortIndex port) const;
  void select_route(TimePoint now);
  void start_hold_down(TimePoint now);
  void advertise_route(ControlOutbox& outbox);

  RouteScope scope_;
  const NeighborView& neighbors_;
  std::vector<Port> ports_;
  std::optional<std::uint64_t> root_key_;
  std::optional<Route> route_;
  std::optional<PortIndex> parent_port_;
  Route best_recent_route_;
  TimePoint change_time_;
  TimePoint hold_down_end_ = TimePoint::min();
  std::uint64_t held_root_ = 0;  ///< The hold-down applies to this key and to lower ones.
  int hold_down_round_trips_ = 0;
  /// The longest route to a lost root that was acceptable at loss_time_. Longer ones become acceptable gradually.
  std::optional<Route> lost_route_;
  TimePoint loss_time_;
  OptionalTime wake_time_;
};

}  // namespace crossflow::prices
