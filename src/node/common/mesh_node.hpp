// What satellites and stations have in common: they take part in the control plane.
#pragma once

#include "mesh/control/controller.hpp"
#include "node/common/node.hpp"

namespace crossflow {

class MeshNode : public Node, protected ControlInputs {
 public:
  [[nodiscard]] OptionalTime get_wake_time() const override;
  [[nodiscard]] NodeStatistics get_statistics() const override;

 protected:
  MeshNode(const NodeSettings& settings, const NodeEnvironment& environment, TimePoint now);

  void on_session_change(PortIndex port, const NodeIdentity* peer, TimePoint now) override;
  void on_usability_change(PortIndex port, TimePoint now) override;
  void on_message(PortIndex port, MessageChannel channel, ByteView message, TimePoint now) override;

  void route_tunnel_request(RoutedMessage request, TimePoint now) override;

  void poll_controller(TimePoint now);
  [[nodiscard]] Controller& get_controller() { return controller_; }
  [[nodiscard]] const Controller& get_controller() const { return controller_; }

 private:
  std::optional<NeighborLink> get_link(PortIndex port) override;
  bool send_message(PortIndex port, Bytes message, TimePoint now) override;
  void start_round(std::shared_ptr<const RoundInput> input, RoundCallback callback) override;

  Controller controller_;
  ByteCount relay_buffer_bytes_;
  ControlTimer* control_timer_;
  RoundExecutor* round_executor_;
};

}  // namespace crossflow
