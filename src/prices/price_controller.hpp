// The price control of one satellite: planned link rates and flow shares.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/policy.hpp"
#include "control/controller.hpp"
#include "prices/price_inputs.hpp"

namespace crossflow::prices {

/// Performs no I/O; `now` must not decrease. The constructor does not call `inputs`. Messages are sent only from
/// poll().
class PriceController {
 public:
  /// `routes` supplies the link state and the hop distance. It must run without allocation, and outlive this object.
  PriceController(ControlSettings settings, Controller& routes, PriceInputs& inputs, std::uint64_t seed, TimePoint now);
  ~PriceController();

  void set_policy(std::shared_ptr<const FleetPolicy> policy);
  /// Call when a session starts or ends on `port`, before any message of the new session. Does not call `inputs`.
  void handle_session_change(PortIndex port);
  /// Call when a flow appears or its unsent bytes rise from zero. Does not call `inputs`.
  void handle_demand_change();
  /// A malformed message is counted and changes nothing else. Does not call `inputs`.
  void handle_message(PortIndex port, ByteView message);
  /// Call it after each poll of `routes`. Before the wake time, it only checks the links for changes.
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  // The outputs take constant time.

  /// Positive if data should leave through `port`, otherwise 0.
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

}  // namespace crossflow::prices
