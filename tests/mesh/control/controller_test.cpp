#include <gtest/gtest.h>

#include "tests/mesh/control/control_mesh.hpp"

namespace crossflow {
namespace {

constexpr BytesPerSecond kCrosslinkRate = 2.5e6;
constexpr BytesPerSecond kDownlinkRate = 1e6;
constexpr NodeId kRingSize = 12;
constexpr NodeId kSatelliteCount = 4 * kRingSize;

void add_torus(ControlMesh& mesh, NodeId satellite_count, NodeId ring_size, NodeId domain_size, Duration delay = 5ms) {
  for (NodeId id = 0; id < satellite_count; ++id) mesh.add_satellite("domain-" + std::to_string(id / domain_size));
  for (NodeId id = 0; id < satellite_count; ++id) {
    mesh.connect_nodes(id, id - id % ring_size + (id + 1) % ring_size, kCrosslinkRate, delay);
    mesh.connect_nodes(id, (id + ring_size) % satellite_count, kCrosslinkRate, delay);
  }
}

/// A torus of satellites. Satellite 5 has a downlink to station 48, and satellite 30 to station 49.
class ControllerTest : public testing::Test {
 protected:
  void build_torus(NodeId domain_size = 2 * kRingSize, Duration delay = 5ms) {
    add_torus(mesh, kSatelliteCount, kRingSize, domain_size, delay);
    for (const NodeId id : {5, 30}) mesh.connect_nodes(id, mesh.add_station(), kDownlinkRate, delay);
  }

  void start_competing_flows(Duration duration = 4s) {
    mesh.add_flow(8, /*tenant=*/1, /*weight=*/3);
    mesh.add_flow(40, /*tenant=*/2);
    mesh.run_for(duration);
  }

  void expect_fair_allocation() {
    EXPECT_NEAR(mesh.get_planned_rate(5, 48), kDownlinkRate, 0.02 * kDownlinkRate);
    EXPECT_NEAR(mesh.get_planned_rate(30, 49), kDownlinkRate, 0.02 * kDownlinkRate);
    EXPECT_NEAR(mesh.get_granted_rate(8) / (1.5 * kDownlinkRate), 1, 0.05);
    EXPECT_NEAR(mesh.get_granted_rate(40) / (0.5 * kDownlinkRate), 1, 0.05);
  }

  std::uint64_t count_during(std::uint64_t ControlCounters::* counter, Duration duration) {
    const std::uint64_t initial_count = mesh.sum_counter(counter);
    mesh.run_for(duration);
    return mesh.sum_counter(counter) - initial_count;
  }

  ControlMesh mesh;
};

TEST_F(ControllerTest, BaselineFindsHopDistancesAndPlansNoRates) {
  mesh.get_default_settings().has_allocation = false;
  build_torus();
  start_competing_flows(500ms);
  EXPECT_EQ(mesh.get_controller(48).get_hop_distance(), 0U);
  EXPECT_EQ(mesh.get_controller(5).get_neighbor_distance(mesh.find_port(5, 48)), 0U);
  EXPECT_EQ(mesh.get_controller(5).get_neighbor_distance(mesh.find_port(5, 4)), 2U);
  EXPECT_EQ(mesh.get_controller(0).get_hop_distance(), 6U);
  EXPECT_NEAR(mesh.get_controller(0).get_route_rate(mesh.find_port(0, 1)).to_bytes_per_second(), kDownlinkRate, 1e4);
  EXPECT_EQ(mesh.get_planned_rate(5, 48), 0);

  mesh.disconnect_nodes(5, 48);
  mesh.run_for(500ms);
  EXPECT_EQ(mesh.get_controller(5).get_hop_distance(), 4U);
}

TEST_F(ControllerTest, WithdrawsRoutesWithoutCountingToInfinityWhileNoGroundNodeAnswers) {
  mesh.get_default_settings().has_allocation = false;
  build_torus();
  mesh.run_for(2s);
  const auto set_ground_capacity = [&](Rate capacity) {
    for (const NodeId station : {48, 49}) {
      mesh.get_node(station).ground_capacity = capacity;
      mesh.get_controller(station).handle_input_change(mesh.get_time());
    }
  };
  for (int repetition = 0; repetition < 20; ++repetition) {
    set_ground_capacity(0_mbps);
    EXPECT_LT(count_during(&ControlCounters::sent_messages, 1500ms), 50 * kSatelliteCount);
    for (NodeId id = 0; id < kSatelliteCount; ++id) ASSERT_EQ(mesh.get_controller(id).get_hop_distance(), std::nullopt);
    set_ground_capacity(8000_mbps);
    mesh.run_for(1s);
    ASSERT_EQ(mesh.get_controller(0).get_hop_distance(), 6U);
  }
}

TEST_F(ControllerTest, StationWithoutAStoreCarriesNothingUnlessNoOtherHasOne) {
  build_torus();
  mesh.add_flow(5, /*tenant=*/1);
  const auto set_storeless = [&](NodeId station, bool is_storeless) {
    mesh.get_node(station).is_storeless = is_storeless;
    mesh.get_controller(station).handle_input_change(mesh.get_time());
    mesh.run_for(10s);
  };
  const PortIndex downlink = mesh.find_port(5, 48);
  for (int repetition = 0; repetition < 3; ++repetition) {
    set_storeless(48, true);
    EXPECT_EQ(mesh.get_planned_rate(5, 48), 0);
    EXPECT_GT(mesh.get_granted_rate(5), 0.9 * kDownlinkRate);
    EXPECT_NE(mesh.get_controller(5).get_uplink_port().value(), downlink);
    set_storeless(49, true);
    EXPECT_GT(mesh.get_planned_rate(5, 48), 0);
    EXPECT_EQ(mesh.get_controller(5).get_uplink_port(), downlink);
    EXPECT_EQ(mesh.get_controller(5).get_hop_distance(), 1U);
    set_storeless(48, false);
    set_storeless(49, false);
    EXPECT_GT(mesh.get_granted_rate(5), 1.8 * kDownlinkRate);
  }
}

TEST(GroundRouteTest, LargeRegionWithdrawsItsRoutesSoonAfterItsLastContact) {
  constexpr NodeId kFleetSize = 600;
  ControlMesh mesh;
  mesh.get_default_settings().has_allocation = false;
  add_torus(mesh, kFleetSize, 30, 60);
  const NodeId station = mesh.add_station();
  for (NodeId gateway = 100; gateway < kFleetSize; gateway += 100) {
    mesh.connect_nodes(gateway, station, kDownlinkRate);
    mesh.run_for(10s);
    ASSERT_NE(mesh.get_controller(0).get_hop_distance(), std::nullopt);
    mesh.disconnect_nodes(gateway, station);
    mesh.run_for(2s);
    for (NodeId id = 0; id < kFleetSize; ++id)
      ASSERT_EQ(mesh.get_controller(id).get_hop_distance(), std::nullopt) << "gateway " << gateway;
  }
}

class DomainSizeTest : public ControllerTest, public testing::WithParamInterface<NodeId> {};

TEST_P(DomainSizeTest, FillsDownlinksAndSplitsThemByWeight) {
  build_torus(GetParam());
  start_competing_flows(6s);
  expect_fair_allocation();
}

INSTANTIATE_TEST_SUITE_P(Sizes, DomainSizeTest, testing::Values(1, kRingSize, 2 * kRingSize, kSatelliteCount));

TEST_F(ControllerTest, MoreSatellitesAndDomainsDoNotIncreaseATenantsShare) {
  build_torus();
  for (NodeId id = 10; id < 40; ++id) mesh.add_flow(id, /*tenant=*/2);
  start_competing_flows();
  EXPECT_NEAR(mesh.get_granted_rate(8) / (1.5 * kDownlinkRate), 1, 0.05);
}

TEST_F(ControllerTest, DownlinksOfOneStationShareItsBackhaul) {
  build_torus();
  mesh.connect_nodes(20, 48, kDownlinkRate);
  mesh.get_node(48).ground_capacity = Rate::from_bytes_per_second(kDownlinkRate);
  start_competing_flows();
  for (const NodeId id : {5, 20}) EXPECT_NEAR(mesh.get_planned_rate(id, 48), kDownlinkRate / 2, 0.02 * kDownlinkRate);
}

TEST_F(ControllerTest, AnotherDomainKeepsAllocatingWhileACoordinatorIsReplaced) {
  build_torus();
  start_competing_flows();
  mesh.isolate_node(0);
  for (int step = 0; step < 30; ++step) {
    mesh.run_for(100ms);
    ASSERT_NEAR(mesh.get_planned_rate(5, 48), kDownlinkRate, 0.02 * kDownlinkRate) << "step " << step;
  }
  const std::uint64_t round_count = mesh.get_controller(1).get_counters().coordinated_rounds;
  mesh.run_for(1s);
  EXPECT_GE(mesh.get_controller(1).get_counters().coordinated_rounds, round_count + 4);
  mesh.run_for(2s);  // The accounts repay what the election has cost a tenant.
  expect_fair_allocation();
}

TEST_F(ControllerTest, ALateCopyOfADeadCoordinatorsAnnouncementDoesNotDeposeItsSuccessor) {
  build_torus();
  start_competing_flows();
  mesh.get_node(1).is_paused = true;
  mesh.run_for(300ms);
  const auto late_messages = mesh.get_node(1).ports[mesh.find_port(1, 0)].inbox;
  mesh.get_node(1).is_paused = false;
  mesh.run_for(300ms);
  mesh.isolate_node(0);
  mesh.run_for(3s);
  ASSERT_FALSE(late_messages.empty());
  for (const auto& [arrival, message] : late_messages)
    mesh.get_controller(1).handle_message(mesh.find_port(1, 2), message, mesh.get_time());
  EXPECT_EQ(count_during(&ControlCounters::coordinator_changes, 2s), 0U);
}

TEST_F(ControllerTest, ASilentCoordinatorIsReplacedAndResumes) {
  build_torus(kSatelliteCount);
  start_competing_flows();
  mesh.get_node(0).is_paused = true;
  mesh.run_for(2s);
  EXPECT_GT(count_during(&ControlCounters::coordinated_rounds, 1s), 3U);
  mesh.get_node(0).is_paused = false;
  mesh.run_for(3s);
  expect_fair_allocation();
  EXPECT_LE(count_during(&ControlCounters::coordinated_rounds, 1s), 6U);
}

TEST_F(ControllerTest, RestartedSatellitesRejoinTheRounds) {
  build_torus();
  start_competing_flows();
  for (const NodeId id : {0, 8}) {
    mesh.restart_node(id);
    mesh.connect_nodes(id, id + 1, kCrosslinkRate);
  }
  mesh.run_for(6s);
  expect_fair_allocation();
}

TEST_F(ControllerTest, ADomainWithoutLinksOfItsOwnHasOneCoordinator) {
  build_torus(kRingSize);
  for (NodeId id = 0; id < kRingSize; ++id) mesh.disconnect_nodes(id, (id + 1) % kRingSize);
  start_competing_flows();
  expect_fair_allocation();
  EXPECT_LE(count_during(&ControlCounters::coordinated_rounds, 1s), 4 * 6U);
}

TEST_F(ControllerTest, AFlowWithoutAPathLeavesItsShareToItsTenantUntilItReturns) {
  build_torus();
  mesh.add_flow(20, /*tenant=*/2);
  start_competing_flows();
  mesh.isolate_node(20);
  mesh.run_for(8s);
  expect_fair_allocation();
  mesh.connect_nodes(20, 21, kCrosslinkRate);
  mesh.run_for(2s);
  EXPECT_TRUE(mesh.get_node(20).round.allocation.has_path);
  EXPECT_NEAR((mesh.get_granted_rate(20) + mesh.get_granted_rate(40)) / (0.5 * kDownlinkRate), 1, 0.05);
}

TEST_F(ControllerTest, EachPartOfASplitDomainFillsItsDownlinkAndTheWeightsReturnWithItsLinks) {
  build_torus(kSatelliteCount);
  start_competing_flows();
  const std::array<NodeId, 2> cut_ids{0, 2 * kRingSize};  // Leaves rings 1 and 2 apart from rings 3 and 0.
  for (const NodeId first : cut_ids) {
    for (NodeId id = first; id < first + kRingSize; ++id) mesh.disconnect_nodes(id, id + kRingSize);
  }
  mesh.add_flow(20, /*tenant=*/3);
  mesh.run_for(8s);
  EXPECT_NEAR(mesh.get_granted_rate(8) / kDownlinkRate, 0.75, 0.05);
  EXPECT_NEAR(mesh.get_granted_rate(40) / kDownlinkRate, 0.25, 0.05);
  EXPECT_NEAR(mesh.get_granted_rate(20) / kDownlinkRate, 1, 0.05);

  mesh.get_node(20).flows.clear();
  for (const NodeId first : cut_ids) {
    for (NodeId id = first; id < first + kRingSize; ++id) mesh.connect_nodes(id, id + kRingSize, kCrosslinkRate);
  }
  mesh.run_for(8s);
  expect_fair_allocation();
}

TEST_F(ControllerTest, ARegionThatReturnsGetsItsShareWithoutCreditForItsAbsence) {
  build_torus(kRingSize);
  start_competing_flows();
  constexpr NodeId kFirstId = 3 * kRingSize;  // The last ring has a flow, and no downlink.
  for (NodeId id = kFirstId; id < kSatelliteCount; ++id) {
    for (const NodeId peer : {id - kRingSize, id - kFirstId}) mesh.disconnect_nodes(id, peer);
  }
  mesh.run_for(30s);
  EXPECT_NEAR(mesh.get_granted_rate(8) / kDownlinkRate, 2, 0.1);
  EXPECT_EQ(mesh.get_granted_rate(40), 0);

  for (NodeId id = kFirstId; id < kSatelliteCount; ++id) {
    for (const NodeId peer : {id - kRingSize, id - kFirstId}) mesh.connect_nodes(id, peer, kCrosslinkRate);
  }
  mesh.run_for(4s);
  expect_fair_allocation();
}

TEST_F(ControllerTest, ANewWeightChangesTheGrantsOfEveryDomain) {
  build_torus();
  start_competing_flows();
  mesh.get_node(40).flows.front().weight = 9;
  mesh.run_for(4s);
  EXPECT_NEAR(mesh.get_granted_rate(8) / (0.5 * kDownlinkRate), 1, 0.05);
  EXPECT_NEAR(mesh.get_granted_rate(40) / (1.5 * kDownlinkRate), 1, 0.05);
}

TEST_F(ControllerTest, DomainsOfTwoSolverVersionsAllocateOnlyTheirOwnLinks) {
  for (NodeId id = 0; id < 2; ++id) {
    mesh.get_default_settings().solver_version = kSolverVersion + id;
    mesh.add_satellite("domain-" + std::to_string(id));
    mesh.add_flow(id, /*tenant=*/id, /*weight=*/1 + 2 * id);
  }
  mesh.connect_nodes(0, 1, kCrosslinkRate);
  for (const NodeId id : {0, 1}) mesh.connect_nodes(id, mesh.add_station(), kDownlinkRate);
  mesh.run_for(4s);
  for (const NodeId id : {0, 1}) EXPECT_NEAR(mesh.get_granted_rate(id) / kDownlinkRate, 1, 0.02);
  EXPECT_EQ(mesh.get_planned_rate(1, 0), 0);
  EXPECT_EQ(count_during(&ControlCounters::incomplete_rounds, 2s), 0U);
}

TEST_F(ControllerTest, ADistantDomainDelaysNoRoundAndItsUnequalInputsAreCounted) {
  for (const char* domain : {"near", "far"}) mesh.add_satellite(domain);
  mesh.connect_nodes(0, 1, kCrosslinkRate, 450ms);
  mesh.connect_nodes(0, mesh.add_station(), kDownlinkRate);
  mesh.add_flow(0, /*tenant=*/1);
  mesh.run_for(20s);
  const std::uint64_t round_count = count_during(&ControlCounters::coordinated_rounds, 10s);
  EXPECT_GT(round_count, 80U);
  EXPECT_GT(count_during(&ControlCounters::incomplete_rounds, 10s), round_count / 2);
}

TEST_F(ControllerTest, AGroupWithDataAndWithoutAPathKeepsALiveCoordinator) {
  for (NodeId id = 0; id < 3; ++id) mesh.add_satellite();
  for (const NodeId id : {0, 1}) mesh.connect_nodes(id, id + 1, kCrosslinkRate);
  mesh.add_flow(2, /*tenant=*/1);
  mesh.run_for(10s);
  mesh.isolate_node(0);
  mesh.run_for(2s);
  mesh.connect_nodes(1, mesh.add_station(), kDownlinkRate);
  mesh.run_for(400ms);
  EXPECT_GT(mesh.get_granted_rate(2), 0.9 * kDownlinkRate);
}

TEST_F(ControllerTest, AnAllocationThatHasWaitedInAnOutageIsIgnored) {
  for (NodeId id = 0; id < 2; ++id) mesh.add_satellite();
  mesh.connect_nodes(0, 1, kCrosslinkRate);
  mesh.connect_nodes(0, mesh.add_station(), kDownlinkRate);
  mesh.add_flow(1, /*tenant=*/1);
  mesh.run_for(2s);
  mesh.get_node(1).is_paused = true;
  mesh.run_for(250ms);
  const auto late_messages = mesh.get_node(1).ports[0].inbox;
  ASSERT_FALSE(late_messages.empty());
  mesh.get_node(1).is_paused = false;
  mesh.run_for(14s);
  Controller& member = mesh.get_controller(1);
  const std::uint64_t applied_count = member.get_counters().applied_plans;
  for (const auto& [arrival, message] : late_messages) member.handle_message(0, message, mesh.get_time());
  member.poll(mesh.get_time());
  EXPECT_EQ(member.get_counters().applied_plans, applied_count);
}

TEST_F(ControllerTest, RecoversAfterRefusedMessages) {
  build_torus();
  for (const NodeId id : {0, 5, 8}) mesh.get_node(id).refuses_messages = true;
  start_competing_flows();
  for (const NodeId id : {0, 5, 8}) mesh.get_node(id).refuses_messages = false;
  mesh.run_for(10s);
  expect_fair_allocation();
}

TEST_F(ControllerTest, RoundsLengthenToFitLongDelays) {
  build_torus(kRingSize, 250ms);
  start_competing_flows(60s);
  expect_fair_allocation();
  const std::uint64_t round_count = count_during(&ControlCounters::coordinated_rounds, 60s);
  EXPECT_LT(count_during(&ControlCounters::incomplete_rounds, 60s), round_count / 4);
}

TEST_F(ControllerTest, StateLargerThanALinkMessageArrivesInParts) {
  build_torus();
  for (TenantKey tenant = 0; tenant < 4000; ++tenant) mesh.add_flow(8, tenant);
  mesh.add_flow(40, /*tenant=*/5000, /*weight=*/4000);
  mesh.run_for(3s);
  EXPECT_GT(mesh.get_granted_rate(8), 0.5 * kDownlinkRate);
  EXPECT_LT(mesh.get_granted_rate(40), 1.5 * kDownlinkRate);
}

TEST_F(ControllerTest, AnIdleFleetIsAlmostSilentAndWakesDespiteALostCoordinator) {
  build_torus();
  mesh.run_for(10s);
  EXPECT_LT(count_during(&ControlCounters::sent_messages, 100s), 50 * kSatelliteCount);
  EXPECT_EQ(count_during(&ControlCounters::coordinated_rounds, 30s), 0U);
  mesh.isolate_node(0);
  start_competing_flows(5s);
  expect_fair_allocation();
}

}  // namespace
}  // namespace crossflow
