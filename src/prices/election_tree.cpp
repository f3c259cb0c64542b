#include "prices/election_tree.hpp"

#include "prices/message_codec.hpp"

namespace crossflow::prices {
namespace {

/// The detour around one failed link of a grid. A larger increase may be a routing loop.
constexpr unsigned kMaxDistanceIncrease = 2;
/// Long enough for a retraction that needs several retransmissions.
constexpr int kHoldDownRoundTrips = 5;
/// Lasts until the other satellites have also given up a lost fleet root.
constexpr int kFleetHoldDownRoundTrips = 11;
constexpr int kMaxHoldDownRoundTrips = 20;
/// A route that has lasted this long is not part of a loop.
constexpr int kStableRoundTrips = 20;
/// A route that circles after its root has gone grows by at least two hops in a round trip, four times this limit.
constexpr int kRoundTripsPerAddedHop = 2;
/// By then no route to a lost root circles any more.
constexpr int kLostRootRoundTrips = 100;

proto::Route& add_route(proto::Message& message, RouteScope scope) {
  return scope == RouteScope::Domain ? *message.mutable_domain_route() : *message.mutable_fleet_route();
}

}  // namespace

ElectionTree::ElectionTree(RouteScope scope, const NeighborView& neighbors)
    : scope_(scope), neighbors_(neighbors), ports_(neighbors.get_neighbors().size()) {}

void ElectionTree::handle_route(PortIndex port, const proto::Route& route) {
  ports_[port].received = route.has_distance()
                              ? Advertisement{Route{route.root(), route.distance()}, route.is_via_receiver()}
                              : Advertisement{};
}

void ElectionTree::poll(ControlOutbox& outbox, TimePoint now) {
  wake_time_ = now < hold_down_end_ ? OptionalTime(hold_down_end_) : std::nullopt;
  select_route(now);
  advertise_route(outbox);
}

bool ElectionTree::is_child(PortIndex port) const {
  return ports_[port].received.is_via_receiver && get_neighbor_route(port) && port != parent_port_;
}

std::optional<ElectionTree::Route> ElectionTree::get_neighbor_route(PortIndex port) const {
  const PriceNeighbor& neighbor = neighbors_.get_neighbors()[port];
  if (!is_in_scope(port) || !neighbor.is_active) return std::nullopt;
  return ports_[port].received.route;
}

bool ElectionTree::is_in_scope(PortIndex port) const {
  const PriceNeighbor& neighbor = neighbors_.get_neighbors()[port];
  return neighbor.has_session && !neighbor.is_station && (scope_ == RouteScope::Fleet || neighbor.is_in_domain);
}

void ElectionTree::select_route(TimePoint now) {
  std::optional<Route> best_route;
  std::optional<PortIndex> best_port;
  if (root_key_) best_route = Route{*root_key_, 0};
  const Duration round_trip = neighbors_.get_max_round_trip();
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    std::optional<Route> route = get_neighbor_route(port);
    if (!route || ports_[port].received.is_via_receiver || ++route->distance > kMaxRouteDistance) continue;
    if (now < hold_down_end_ && route->root <= held_root_) continue;
    if (lost_route_ && route->root == lost_route_->root && route->distance > lost_route_->distance) {
      const TimePoint accept_time =
          loss_time_ + (route->distance - lost_route_->distance) * kRoundTripsPerAddedHop * round_trip;
      if (now < accept_time) {
        wake_time_ = get_earliest(wake_time_, accept_time);
        continue;
      }
    }
    if (!best_route || *route < *best_route || (*route == *best_route && port == parent_port_)) {
      best_route = route;
      best_port = port;
    }
  }

  if (route_) {
    if (now - change_time_ > kStableRoundTrips * round_trip) best_recent_route_ = *route_;
    if (!best_route ||
        *best_route > Route{best_recent_route_.root, best_recent_route_.distance + kMaxDistanceIncrease}) {
      start_hold_down(now);
      best_route.reset();
      best_port.reset();
    }
  }
  if (best_route) best_recent_route_ = route_ ? std::min(best_recent_route_, *best_route) : *best_route;
  if (std::exchange(route_, best_route) != best_route) change_time_ = now;
  parent_port_ = best_port;
}

// A stale route can circle a ring ahead of its retraction. It ends at a node whose hold-down outlasts one lap.
void ElectionTree::start_hold_down(TimePoint now) {
  const Duration round_trip = neighbors_.get_max_round_trip();
  const bool is_repeated = now < hold_down_end_ + kStableRoundTrips * round_trip;
  const int initial_round_trips = scope_ == RouteScope::Fleet ? kFleetHoldDownRoundTrips : kHoldDownRoundTrips;
  hold_down_round_trips_ =
      is_repeated ? std::min(kMaxHoldDownRoundTrips, 2 * hold_down_round_trips_) : initial_round_trips;
  hold_down_end_ = now + hold_down_round_trips_ * round_trip;
  held_root_ = best_recent_route_.root;
  wake_time_ = now + 1ns;  // The next poll selects among the other roots.

  // Beyond one domain, laps can outlast any hold-down.
  if (scope_ == RouteScope::Domain) return;
  if (lost_route_ && lost_route_->root <= best_recent_route_.root &&
      now < loss_time_ + kLostRootRoundTrips * round_trip)
    return;
  lost_route_ = {best_recent_route_.root, best_recent_route_.distance + kMaxDistanceIncrease};
  loss_time_ = now;
}

void ElectionTree::advertise_route(ControlOutbox& outbox) {
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (!is_in_scope(port)) continue;
    const Advertisement advertisement{route_, port == parent_port_};
    if (std::exchange(ports_[port].sent, advertisement) == advertisement) continue;
    proto::Route& encoded = add_route(outbox.get_message(port), scope_);
    if (!route_) continue;
    encoded.set_root(route_->root);
    encoded.set_distance(route_->distance);
    encoded.set_is_via_receiver(advertisement.is_via_receiver);
  }
}

}  // namespace crossflow::prices
