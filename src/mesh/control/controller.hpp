// The control plane of one satellite or station: routes to the ground, and the rounds that allocate capacity.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "mesh/control/control_inputs.hpp"

namespace crossflow {

/// Performs no I/O; `now` must not decrease. Only poll() calls `inputs`.
class Controller {
 public:
  /// `seed` must differ at each start.
  Controller(ControlSettings settings, ControlInputs& inputs, std::uint64_t seed, TimePoint now);
  ~Controller();

  /// For a station only.
  void add_port();
  /// Call when a session starts or ends on `port`, before any message of the new session.
  void handle_session_change(PortIndex port, TimePoint now);
  /// Call when a link's usability or the ground capacity changes, or when has_waiting_data() becomes true.
  void handle_input_change(TimePoint now);
  /// A malformed message is counted and changes nothing else.
  void handle_message(PortIndex port, ByteView message, TimePoint now);
  /// Returns at once before the wake time, unless a round has been solved.
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;
  /// Like get_wake_time(), but without the periodic reading of the links' capacities.
  [[nodiscard]] OptionalTime get_standby_wake_time() const;

  // The outputs take constant time.

  /// Hops to a working station: 0 at one, nullopt without a path.
  [[nodiscard]] std::optional<unsigned> get_hop_distance() const;
  [[nodiscard]] std::optional<unsigned> get_neighbor_distance(PortIndex port) const;
  /// Returns what the fewest-hops route through `port` can carry, or 0 if the peer is no closer to the ground.
  [[nodiscard]] Rate get_route_rate(PortIndex port) const;
  [[nodiscard]] double get_route_weight() const;
  /// Returns the next hop toward a station that can transmit to its satellite.
  [[nodiscard]] std::optional<PortIndex> get_uplink_port() const;
  /// Returns the longest time in which the rounds of a station's satellites follow a change of its offer.
  [[nodiscard]] Duration get_reaction_time() const;
  [[nodiscard]] const ControlCounters& get_counters() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace crossflow
