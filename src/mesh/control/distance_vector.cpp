#include "mesh/control/distance_vector.hpp"

#include <utility>

#include "mesh/control/message_codec.hpp"

namespace crossflow {
namespace {

/// The detour around one failed link of a grid. A larger increase may be a routing loop.
constexpr unsigned kMaxDistanceIncrease = 2;
/// When a contact ends, the next station is usually at most this much farther.
constexpr unsigned kMaxStationDistanceIncrease = 6;
/// Long enough for a retraction that needs several retransmissions.
constexpr int kHoldDownRoundTrips = 5;
/// A route that has lasted this long is not part of a loop.
constexpr int kStableRoundTrips = 20;
/// A route that circles after its station has gone grows by at least two hops in a round trip, four times this limit.
constexpr int kRoundTripsPerAddedHop = 2;
/// By then no route to a lost station circles any more.
constexpr int kLostRouteRoundTrips = 100;
/// A route's rate only paces data that has no allocation, so smaller changes are not worth a message.
constexpr double kRateTolerance = 0.2;

}  // namespace

DistanceVector::DistanceVector(RouteTarget target, const NeighborTable& neighbors)
    : target_(target), neighbors_(neighbors), ports_(neighbors.get_neighbors().size()) {}

void DistanceVector::handle_route(PortIndex port, const control::Route& route) {
  ports_[port].received = route.has_distance()
                              ? Advertisement{route.distance(), route.is_via_receiver(), decode_magnitude(route.rate())}
                              : Advertisement{};
  ports_[port].received_weight = decode_magnitude(route.weight());
}

void DistanceVector::poll(ControlChannels& channels, TimePoint now) {
  wake_time_.reset();
  select_route(now);
  if (now < hold_down_end_) wake_time_ = hold_down_end_;
  advertise_route(channels);
}

std::optional<unsigned> DistanceVector::get_neighbor_distance(PortIndex port) const {
  const ControlNeighbor& neighbor = neighbors_.get_neighbors()[port];
  if (target_ == RouteTarget::Uplink && neighbor.is_one_way) return std::nullopt;
  if (target_ == RouteTarget::Uplink && neighbor.has_no_store) return kStorelessDistance;
  if (!neighbor.is_active) return std::nullopt;
  return neighbor.is_station ? 0 : ports_[port].received.distance;
}

BytesPerSecond DistanceVector::get_route_rate(PortIndex port) const {
  const std::optional<unsigned> neighbor_distance = get_neighbor_distance(port);
  if (!neighbor_distance || neighbor_distance >= distance_) return 0;
  const ControlNeighbor& neighbor = neighbors_.get_neighbors()[port];
  return neighbor.is_station ? neighbor.capacity : std::min(neighbor.capacity, ports_[port].received.rate);
}

void DistanceVector::select_route(TimePoint now) {
  std::optional<unsigned> best_distance;
  std::optional<PortIndex> best_port;
  const Duration round_trip = neighbors_.get_max_round_trip();
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    std::optional<unsigned> distance = get_neighbor_distance(port);
    if (!distance || ports_[port].received.is_via_receiver || ++*distance > kMaxRouteDistance) continue;
    if (*distance > 1 && now < hold_down_end_) continue;  // A downlink cannot be part of a loop.
    if (lost_distance_ && *distance > *lost_distance_) {
      const TimePoint accept_time = loss_time_ + (*distance - *lost_distance_) * kRoundTripsPerAddedHop * round_trip;
      if (now < accept_time) {
        wake_time_ = get_earliest(wake_time_, accept_time);
        continue;
      }
    }
    if (!best_distance || distance < best_distance || (distance == best_distance && port == parent_port_)) {
      best_distance = distance;
      best_port = port;
    }
  }

  if (distance_) {
    if (now - change_time_ > kStableRoundTrips * round_trip) best_recent_distance_ = *distance_;
    if (!best_distance || *best_distance > best_recent_distance_ + kMaxDistanceIncrease) {
      start_hold_down(now);
      best_distance.reset();
      best_port.reset();
    }
  }
  if (best_distance)
    best_recent_distance_ = distance_ ? std::min(best_recent_distance_, *best_distance) : *best_distance;
  if (std::exchange(distance_, best_distance) != best_distance) change_time_ = now;
  parent_port_ = best_port;
}

// A stale route can circle a ring ahead of its retraction. It ends at a node whose hold-down outlasts one lap.
void DistanceVector::start_hold_down(TimePoint now) {
  const Duration round_trip = neighbors_.get_max_round_trip();
  const bool is_repeated = now < hold_down_end_ + kStableRoundTrips * round_trip;
  hold_down_round_trips_ = is_repeated ? std::min(kStableRoundTrips, 2 * hold_down_round_trips_) : kHoldDownRoundTrips;
  hold_down_end_ = now + hold_down_round_trips_ * round_trip;

  // In a large fleet, laps can outlast any hold-down.
  if (lost_distance_ && now < loss_time_ + kLostRouteRoundTrips * round_trip) return;
  lost_distance_ = best_recent_distance_ + kMaxStationDistanceIncrease;
  loss_time_ = now;
}

void DistanceVector::advertise_route(ControlChannels& channels) {
  BytesPerSecond rate = 0;
  for (PortIndex port = 0; port < ports_.size(); ++port) rate = std::max(rate, get_route_rate(port));
  if (target_ == RouteTarget::Ground && differs_relatively(advertised_rate_, rate, kRateTolerance))
    advertised_rate_ = rate;

  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const ControlNeighbor& neighbor = neighbors_.get_neighbors()[port];
    if (!neighbor.has_session || neighbor.is_station || channels.is_congested(port)) continue;
    const Advertisement advertisement{distance_, port == parent_port_, advertised_rate_};
    if (std::exchange(ports_[port].sent, advertisement) == advertisement) continue;
    control::Message& message = channels.get_message(port);
    control::Route& route =
        target_ == RouteTarget::Ground ? *message.mutable_ground_route() : *message.mutable_uplink_route();
    if (!distance_) continue;
    route.set_distance(*distance_);
    route.set_is_via_receiver(advertisement.is_via_receiver);
    route.set_rate(encode_magnitude(advertised_rate_));
    route.set_weight(encode_magnitude(weight_.value_or(get_route_weight())));
  }
}

}  // namespace crossflow
