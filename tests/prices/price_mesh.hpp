// Real controllers, connected by reliable, ordered channels with delay and occasional retransmission, in virtual time.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "base/random.hpp"
#include "prices/price_controller.hpp"

namespace crossflow::prices {

class PriceMesh {
 public:
  static constexpr Duration kPollInterval = 10ms;
  static constexpr PortIndex kPortCount = 5;

  using Inbox = std::deque<std::pair<TimePoint, Bytes>>;

  struct Port {
    std::optional<NeighborLink> link;
    PortIndex peer_port = 0;
    Inbox route_inbox;
    Inbox price_inbox;
  };

  struct Node;

  struct RouteInputs final : ControlInputs {
    explicit RouteInputs(Node& owner) : node(owner) {}

    std::optional<NeighborLink> get_link(PortIndex port) override { return node.ports[port].link; }
    Rate get_ground_capacity() override { return Rate::from_bytes_per_second(node.ground_capacity); }
    bool send_message(PortIndex port, Bytes message, TimePoint now) override {
      return node.queue_message(&Port::route_inbox, port, std::move(message), now);
    }

    Node& node;
  };

  /// A test sets the inputs through these members.
  struct Node final : PriceInputs {
    Node(PriceMesh& owner, ControlSettings node_settings) : mesh(owner), settings(std::move(node_settings)) {}

    std::optional<PeerLink> get_peer_link(PortIndex port) override {
      const std::optional<NeighborLink>& link = ports[port].link;
      return link ? std::optional(PeerLink{link->peer, link->is_usable}) : std::nullopt;
    }
    std::span<const FlowDemand> get_demands() override { return demands; }
    bool send_message(PortIndex port, Bytes message, TimePoint now) override {
      return queue_message(&Port::price_inbox, port, std::move(message), now);
    }
    bool queue_message(Inbox Port::* inbox, PortIndex port, Bytes message, TimePoint now);

    PriceMesh& mesh;
    ControlSettings settings;
    RouteInputs route_inputs{*this};
    std::unique_ptr<Controller> routes;
    std::unique_ptr<PriceController> controller;  ///< Never polled on a station.
    std::array<Port, kPortCount> ports;
    std::vector<FlowDemand> demands;
    BytesPerSecond ground_capacity = 1e12;
    bool refuses_messages = false;
    bool is_paused = false;
  };

  /// IDs are consecutive from 0.
  NodeId add_satellite(std::string domain = "domain") { return add_node(Role::Satellite, std::move(domain)); }
  NodeId add_station() { return add_node(Role::Station, ""); }
  /// Uses the lowest free port of each node.
  void connect_nodes(NodeId first, NodeId second, BytesPerSecond capacity, Duration delay = 5ms);
  void disconnect_nodes(NodeId first, NodeId second);
  void isolate_node(NodeId id);
  /// Isolates the node and replaces its controller.
  void restart_node(NodeId id);
  void set_policy(FleetPolicy policy);
  /// Applies to nodes that are added later.
  ControlSettings& get_default_settings() { return default_settings_; }
  /// Returns the flow's index. `tenant` must outlive the mesh.
  std::size_t add_flow(NodeId id, std::string_view tenant, std::uint64_t unsent_bytes);
  void run_for(Duration duration);

  Node& get_node(NodeId id) { return nodes_[id]; }
  PriceController& get_controller(NodeId id) { return *nodes_[id].controller; }
  PortIndex find_port(NodeId id, std::optional<NodeId> peer);
  BytesPerSecond get_planned_rate(NodeId from, NodeId to);
  std::uint64_t sum_counter(std::uint64_t ControlCounters::* counter);
  [[nodiscard]] TimePoint get_time() const { return now_; }

 private:
  NodeId add_node(Role role, std::string domain);

  std::deque<Node> nodes_;
  ControlSettings default_settings_{.port_count = kPortCount, .poll_interval = kPollInterval};
  std::shared_ptr<const FleetPolicy> policy_ = std::make_shared<FleetPolicy>();
  Random random_{1};
  TimePoint now_;
};

}  // namespace crossflow::prices
