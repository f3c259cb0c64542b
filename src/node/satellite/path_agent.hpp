// Connects a satellite's exit routes and multipath egress to its links.
#pragma once

#include "mesh/forwarding/multipath_egress.hpp"
#include "node/common/node_settings.hpp"

namespace crossflow {

class Forwarder;
class GroundRoutes;
class PortSet;

class PathAgent {
 public:
  /// Returns null under a baseline, which has no redundancy across paths. The references must outlive the agent.
  static std::unique_ptr<PathAgent> create(const NodeSettings& settings, NodeId id, PortSet& ports,
                                           const GroundRoutes& ground_routes);
  PathAgent(const NodeSettings& settings, NodeId id, PortSet& ports, const GroundRoutes& ground_routes);

  /// The forwarder must send through this.
  [[nodiscard]] MultipathEgress& get_egress() { return egress_; }

  void handle_session_change(PortIndex port) { routes_.reset_session(port); }
  void handle_message(PortIndex port, ByteView message) { routes_.handle_message(port, message); }
  /// Holds a batch that has a path label until the next poll. Calls no link.
  void enqueue_batch(RelayedBatch entry) { arrived_batches_.push_back(std::move(entry)); }
  /// Call it before polling `forwarder`, which gets the batches that must leave their path.
  void poll(Forwarder& forwarder, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;
  void add_counters(ForwarderCounters& counters) const { egress_.add_counters(counters); }

 private:
  void update_routes(TimePoint now);
  [[nodiscard]] std::optional<ExitLink> get_exit_link(PortIndex port) const;

  PortSet& ports_;
  const GroundRoutes& ground_routes_;
  Duration poll_interval_;
  ExitRoutes routes_;
  MultipathEgress egress_;
  std::vector<RelayedBatch> arrived_batches_;
  TimePoint next_update_time_;
};

}  // namespace crossflow
