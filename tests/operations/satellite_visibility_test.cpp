#include "operations_fixture.hpp"

namespace crossflow {
namespace {

TEST(PartialBackhaulTest, GroundNodeReachesASatelliteThroughAnotherGroundNode) {
  OperatedFleet fleet(1, 2, 2);
  for (const NodeId station : {1, 2}) {
    for (const NodeId ground : {3, 4}) fleet.processes[station]->router.set_ground_peer_id(ground, ground);
  }
  fleet.mesh.connect_nodes(0, 1, 100);
  fleet.mesh.disconnect_nodes(1, 4);
  fleet.update_routes();
  fleet.selected_ground_id = 4;
  fleet.processes[3]->reaches_store = false;
  fleet.run_for(30s);
  ASSERT_LT(fleet.get_max_age(), 3s);
  const std::uint64_t id = fleet.submit_ordered_command(fleet.make_command(0)).value();
  EXPECT_EQ(fleet.wait_for_command(id, 5s), CommandState::Succeeded);
}

TEST(PartialBackhaulTest, StationAnnouncesItsGroundNodesToASessionWhoseFeaturesArriveLate) {
  struct Transport final : FleetTransport {
    bool send_fleet_message(PortIndex port, Bytes /*message*/, TimePoint /*now*/) override {
      sent_ports.push_back(port);
      return true;
    }
    [[nodiscard]] std::size_t get_queued_fleet_bytes(PortIndex /*port*/) const override { return 0; }
    [[nodiscard]] std::optional<OperationsLink> get_operations_link(PortIndex port) const override {
      return port < link_count ? std::optional(OperationsLink()) : std::nullopt;
    }
    PortIndex link_count = 0;
    std::vector<PortIndex> sent_ports;
  } transport;
  OperationsRouter router({9, Role::Station, "station"}, transport, /*seed=*/1);
  for (const PortIndex port : {0, 1}) {
    router.handle_session_change(port, Role::Ground);
    router.set_ground_peer_id(port, port + 1);
  }
  for (const PortIndex link_count : {1, 1, 2, 2}) {
    transport.link_count = link_count;
    router.poll(TimePoint());
  }
  EXPECT_EQ(transport.sent_ports, (std::vector<PortIndex>{0, 1}));
}

TEST_F(OperationsTest, TimeInTheSocketCountsTowardTheAgeOfAReport) {
  get_ground().router.set_receive_delay(20s);
  run_for(60s);
  EXPECT_GE(get_max_age(), 20s);
  EXPECT_LT(get_snapshot().nodes[0].stale_time, mesh.now);
}

TEST_F(OperationsTest, RotatedSatelliteStaysKnownBeforeItsNextReport) {
  get_ground().table->set_rotation_check(std::bind_front(&CommandQueue::has_rotated_key, &*get_ground().queue));
  for (const NodeId relay : {1, 2}) mesh.disconnect_nodes(0, relay);
  update_routes();
  commands::Command command = make_command(0);
  command.mutable_install_certificate();
  const std::uint64_t id = submit_ordered_command(command).value();
  const auto rotated = make_simulated_credentials({77, Role::Satellite, "node-0"});
  const std::string reply = sign_outcome(*rotated, id, to_outcome("done")).SerializeAsString();
  processes[1]->router.send_to_ground(OperationsTopic::CommandReply, reply, mesh.now);
  ASSERT_EQ(wait_for_command(id, 5s), CommandState::Succeeded);
  for (const auto& [revoked_id, expected_count] : {std::pair(0, 4), std::pair(77, 3)}) {
    mesh.nodes[ground_id].credentials->add_revoked(revoked_id);
    EXPECT_EQ(get_snapshot().nodes.size(), expected_count);
    EXPECT_EQ(get_ground().queue->list_targets().size(), expected_count);
  }
}

}  // namespace
}  // namespace crossflow
