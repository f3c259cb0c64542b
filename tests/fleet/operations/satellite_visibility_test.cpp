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

/// Station 1 has the satellite, and lacks ground node 6. The parameter has the other links that are missing.
class GroundRelayElectionTest : public testing::TestWithParam<std::vector<std::pair<NodeId, NodeId>>> {};

TEST_P(GroundRelayElectionTest, OneGroundNodeRelaysEachMessage) {
  struct ReplyCounter final : OperationsEndpoint {
    void handle_message(const OperationsMessage& message, TimePoint /*now*/) override {
      if (message.topic == OperationsTopic::CommandReply) ++count;
    }
    int count = 0;
  } replies;
  OperatedFleet fleet(1, 3, 3);
  for (const NodeId station : {1, 2, 3}) {
    for (const NodeId ground : {4, 5, 6}) fleet.processes[station]->router.set_ground_peer_id(ground, ground);
  }
  fleet.mesh.connect_nodes(0, 1, 100);
  fleet.mesh.disconnect_nodes(1, 6);
  for (const auto& [station, ground] : GetParam()) fleet.mesh.disconnect_nodes(station, ground);
  fleet.update_routes();
  fleet.selected_ground_id = 6;
  fleet.get_ground().router.add_endpoint(replies);
  fleet.run_for(30s);
  EXPECT_LT(fleet.get_max_age(), 3s);
  fleet.processes[0]->router.send_to_ground(OperationsTopic::CommandReply, "", fleet.mesh.now);
  fleet.run_for(1s);
  EXPECT_EQ(replies.count, 1);
}

INSTANTIATE_TEST_SUITE_P(MissingLinks, GroundRelayElectionTest,
                         testing::ValuesIn(std::vector<GroundRelayElectionTest::ParamType>{
                             {}, {{2, 4}}, {{2, 4}, {3, 4}}}));

TEST(PartialBackhaulTest, ChunkRequestWithTwoRelaysIsAnsweredOnce) {
  struct ChunkCounter final : OperationsEndpoint {
    void handle_message(const OperationsMessage& message, TimePoint /*now*/) override {
      if (message.topic == OperationsTopic::Chunk) byte_count += message.payload.size();
    }
    std::size_t byte_count = 0;
  } chunks;
  OperatedFleet fleet(1, 3, 3);
  for (const NodeId station : {1, 2, 3}) {
    for (const NodeId ground : {4, 5, 6}) fleet.processes[station]->router.set_ground_peer_id(ground, ground);
    fleet.mesh.disconnect_nodes(station, 7 - station);
  }
  fleet.mesh.connect_nodes(0, 1, 100);
  fleet.update_routes();
  fleet.selected_ground_id = 6;
  for (const NodeId relay : {4, 5}) fleet.processes[relay]->reaches_store = false;  // So they serve no chunk.
  fleet.processes[0]->router.add_endpoint(chunks);
  fleet.run_for(30s);
  const Bytes contents(1'000'000);
  const std::uint64_t id = fleet.submit_ordered_command(fleet.make_upload(0, contents)).value();
  ASSERT_EQ(fleet.wait_for_command(id, 20s), CommandState::Succeeded);
  EXPECT_LT(chunks.byte_count, 1.3 * contents.size());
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

/// Two ground nodes that share no further station can both relay a report.
TEST_F(OperationsTest, SecondCopyOfAReportDoesNotShortenItsInterval) {
  set_downlink(0);
  OperationsMessage message{OperationsTopic::Summary, get_snapshot().nodes[0].summary->SerializeAsString(), {"node-0"}};
  for (int count = 0; count < 3; ++count) {
    run_for(30s);
    for (const Duration age : {10ms, 5ms}) {
      message.creation_time = mesh.now - age;
      get_ground().table->handle_message(message, mesh.now);
    }
  }
  EXPECT_GT(get_snapshot().nodes[0].stale_time, mesh.now + 30s);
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
