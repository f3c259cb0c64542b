// The control plane of one satellite or station: hop distances, planned link rates and flow shares.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/policy.hpp"
#include "control/control_inputs.hpp"

namespace crossflow {

struct ControlCounters {
  std::uint64_t sent_messages = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_messages = 0;
  std::uint64_t malformed_messages = 0;
  std::uint64_t coordinated_rounds = 0;  ///< Rounds that this node solved as a coordinator.
  std::uint64_t newton_iterations = 0;
  std::uint64_t applied_plans = 0;
  std::uint64_t fallback_rounds = 0;  ///< One-node problems solved for lack of a fresh plan.
  std::uint64_t coordinator_changes = 0;
};

/// Performs no I/O; `now` must not decrease. The constructor does not call `inputs`. Messages are sent only from
/// poll().
class Controller {
 public:
  Controller(ControlSettings settings, ControlInputs& inputs, std::uint64_t seed, TimePoint now);
  ~Controller();

  void set_policy(std::shared_ptr<const FleetPolicy> policy);
  /// Call when a session starts or ends on `port`, before any message of the new session. Does not call `inputs`.
  void handle_session_change(PortIndex port, TimePoint now);
  /// Call when NeighborLink::is_usable changes. Does not call `inputs`.
  void handle_link_change(PortIndex port, TimePoint now);
  /// Call when get_ground_capacity() becomes zero or positive. Does not call `inputs`.
  void handle_ground_change(TimePoint now);
  /// Call when a flow appears or its unsent bytes rise from zero. Does not call `inputs`.
  void handle_demand_change(TimePoint now);
  /// A malformed message is counted and changes nothing else. Does not call `inputs`.
  void handle_message(PortIndex port, ByteView message, TimePoint now);
  /// Returns at once before the deadline.
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  // The outputs take constant time.

  /// Hops to a working station: 0 at one, nullopt without a path.
  [[nodiscard]] std::optional<unsigned> get_hop_distance() const;
  /// Returns the next hop toward the nearest station that has an uplink.
  [[nodiscard]] std::optional<PortIndex> get_uplink_port() const;
  [[nodiscard]] std::optional<unsigned> get_neighbor_distance(PortIndex port) const;
  /// Returns whether the peer on `port` has a route to the ground whose next hop is not this node.
  [[nodiscard]] bool has_independent_route(PortIndex port) const;
  /// Positive if data should leave through `port`, otherwise 0. Always 0 under a baseline RoutingMode.
  [[nodiscard]] BytesPerSecond get_planned_rate(PortIndex port) const;
  /// Returns whether the plan uses a tenth or more of the link on `port` toward this node.
  [[nodiscard]] bool has_planned_inflow(PortIndex port) const;
  /// fraction x (min_rate + weight x level). Positive and finite for every index, that of a new flow included.
  [[nodiscard]] BytesPerSecond get_share(std::size_t flow_index) const;
  /// How much earlier the deadlines of a flow are, because its tenant has recently sent little.
  [[nodiscard]] Duration get_deadline_advance(std::size_t flow_index) const;
  [[nodiscard]] const ControlCounters& get_counters() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace crossflow
