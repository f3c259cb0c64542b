// The routing mode `prices`: connects the price control and its forwarder to a satellite's links and sender.
#pragma once

#include "node/common/node.hpp"
#include "prices/mesh_forwarder.hpp"
#include "prices/price_controller.hpp"

namespace crossflow::prices {

/// Price messages share kForwarderChannel with the exit routes. No protobuf message starts with this byte.
inline constexpr std::uint8_t kMessagePrefix = 0;

inline bool is_price_message(ByteView message) { return !message.empty() && message[0] == kMessagePrefix; }

class PriceForwarder final : private RoutingPlan, private PriceInputs, public MeshForwarder {
 public:
  /// `ports` and `routes` must outlive the forwarder.
  PriceForwarder(const ForwardingContext& context, const NodeSettings& settings, const NodeEnvironment& environment,
                 PortSet& ports, Controller& routes, TimePoint now);

  void set_policy(const std::shared_ptr<const FleetPolicy>& policy) override { controller_.set_policy(policy); }
  void handle_message(PortIndex port, ByteView message) override;
  void handle_session_change(PortIndex port) { controller_.handle_session_change(port); }
  /// Requires that `statistics` lists the flows and the ports.
  void add_statistics(NodeStatistics& statistics) const;

 private:
  void start_handoffs(TimePoint now, bool may_send_own_data) override;
  void report_new_demand();

  [[nodiscard]] Rate get_planned_rate(PortIndex port) const override {
    return Rate::from_bytes_per_second(controller_.get_planned_rate(port));
  }
  [[nodiscard]] bool has_planned_inflow(PortIndex port) const override { return controller_.has_planned_inflow(port); }
  [[nodiscard]] Rate get_share(std::size_t flow_index) const override {
    return Rate::from_bytes_per_second(controller_.get_share(flow_index));
  }
  [[nodiscard]] Duration get_deadline_advance(std::size_t flow_index) const override {
    return controller_.get_deadline_advance(flow_index);
  }

  std::optional<PeerLink> get_peer_link(PortIndex port) override;
  std::span<const FlowDemand> get_demands() override;
  bool send_message(PortIndex port, Bytes message, TimePoint now) override;

  PortSet& ports_;
  ControlTimer* control_timer_;  ///< Optional.
  PriceController controller_;
  std::vector<FlowDemand> demands_;
  std::vector<bool> had_backlog_;  ///< By flow.
};

}  // namespace crossflow::prices
