// Real controllers, connected by reliable, ordered channels with delay and occasional retransmission, in virtual time.
#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "base/core/random.hpp"
#include "mesh/allocation/round_solver.hpp"
#include "mesh/control/controller.hpp"
#include "testbed/virtual_fleet/virtual_time_driver.hpp"

namespace crossflow {

class ControlMesh : public VirtualTimeDriver {
 public:
  static constexpr Duration kPollInterval = 10ms;
  static constexpr PortIndex kPortCount = 5;

  struct Port {
    std::optional<NeighborLink> link;
    PortIndex peer_port = 0;
    std::deque<std::pair<TimePoint, Bytes>> inbox;
  };

  /// A test sets the inputs through these members.
  struct Node final : ControlInputs {
    Node(ControlMesh& owner, ControlSettings node_settings) : mesh(owner), settings(std::move(node_settings)) {}

    std::optional<NeighborLink> get_link(PortIndex port) override { return ports[port].link; }
    Rate get_ground_capacity() override { return ground_capacity; }
    [[nodiscard]] bool has_no_store() const override { return is_storeless; }
    [[nodiscard]] bool has_waiting_data() const override { return !flows.empty(); }
    SatelliteState sample_load(TimePoint /*now*/) override { return {.flows = flows}; }
    void apply_allocation(ScheduledAllocation allocation, TimePoint /*now*/) override { round = std::move(allocation); }
    void start_round(std::shared_ptr<const RoundInput> input, RoundCallback callback) override {
      finish_round = std::bind_front(std::move(callback), std::make_shared<const RoundOutput>(solve_round(*input)));
      solution_time = mesh.now_ + solver_time.value_or(mesh.solver_time);
      if (solution_time == mesh.now_) std::exchange(finish_round, nullptr)();
    }
    bool send_message(PortIndex port, Bytes message, TimePoint now) override;

    ControlMesh& mesh;
    ControlSettings settings;
    std::unique_ptr<Controller> controller;
    std::array<Port, kPortCount> ports;
    std::vector<FlowState> flows;
    ScheduledAllocation round;
    std::function<void()> finish_round;
    TimePoint solution_time;
    std::optional<Duration> solver_time;  ///< Replaces that of the mesh.
    Rate ground_capacity = 1e6_mbps;
    bool is_storeless = false;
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
  /// Applies to nodes that are added later.
  ControlSettings& get_default_settings() { return default_settings_; }
  /// The flow has an endless backlog.
  void add_flow(NodeId id, TenantKey tenant, double weight = 1);
  void run_step() override;

  Node& get_node(NodeId id) { return nodes_[id]; }
  Controller& get_controller(NodeId id) { return *nodes_[id].controller; }
  PortIndex find_port(NodeId id, std::optional<NodeId> peer);
  /// These two return 0 unless the node has an allocation from the last three rounds.
  BytesPerSecond get_granted_rate(NodeId id);
  BytesPerSecond get_planned_rate(NodeId from, NodeId to);
  std::uint64_t sum_counter(std::uint64_t ControlCounters::* counter);
  [[nodiscard]] TimePoint get_time() const override { return now_; }

  Duration solver_time{};

 private:
  SatelliteAllocation get_recent_allocation(NodeId id);
  NodeId add_node(Role role, std::string domain);

  std::deque<Node> nodes_;
  ControlSettings default_settings_{.port_count = kPortCount, .poll_interval = kPollInterval};
  Random random_{1};
  TimePoint now_;
};

}  // namespace crossflow
