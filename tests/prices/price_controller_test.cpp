#include <gtest/gtest.h>

#include "tests/prices/price_mesh.hpp"

namespace crossflow::prices {
namespace {

constexpr BytesPerSecond kCrosslinkRate = 2.5e6;
constexpr BytesPerSecond kDownlinkRate = 1e6;
constexpr std::uint64_t kLargeBacklog = 1'000'000'000;
constexpr NodeId kRingSize = 12;
constexpr NodeId kRingCount = 4;
constexpr NodeId kSatelliteCount = kRingSize * kRingCount;

/// A torus of satellites. Satellite 5 has a downlink to station 48, and satellite 30 to station 49.
class PriceControllerTest : public testing::Test {
 protected:
  void build_torus(NodeId domain_size = 2 * kRingSize) {
    for (NodeId id = 0; id < kSatelliteCount; ++id) mesh.add_satellite("domain-" + std::to_string(id / domain_size));
    for (NodeId id = 0; id < kSatelliteCount; ++id) {
      mesh.connect_nodes(id, id - id % kRingSize + (id + 1) % kRingSize, crosslink_rate, delay);
      mesh.connect_nodes(id, (id + kRingSize) % kSatelliteCount, crosslink_rate, delay);
    }
    for (const NodeId id : {5, 30}) mesh.connect_nodes(id, mesh.add_station(), kDownlinkRate, delay);
    mesh.set_policy({{"heavy", {{.weight = 3}}}, {"light", {{.weight = 1}}}});
  }

  void start_competing_flows(Duration duration = 10s) {
    mesh.add_flow(8, "heavy", kLargeBacklog);
    mesh.add_flow(40, "light", kLargeBacklog);
    mesh.run_for(duration);
  }

  BytesPerSecond get_share(NodeId id) { return mesh.get_controller(id).get_share(0); }

  void expect_full_downlinks() {
    EXPECT_NEAR(mesh.get_planned_rate(5, 48), kDownlinkRate, 0.02 * kDownlinkRate);
    EXPECT_NEAR(mesh.get_planned_rate(30, 49), kDownlinkRate, 0.02 * kDownlinkRate);
  }

  void expect_weighted_shares() {
    EXPECT_NEAR(get_share(8) / (1.5 * kDownlinkRate), 1, 0.1);
    EXPECT_NEAR(get_share(40) / (0.5 * kDownlinkRate), 1, 0.1);
  }

  std::uint64_t count_during(std::uint64_t ControlCounters::* counter, Duration duration) {
    const std::uint64_t initial_count = mesh.sum_counter(counter);
    mesh.run_for(duration);
    return mesh.sum_counter(counter) - initial_count;
  }

  PriceMesh mesh;
  Duration delay = 5ms;
  BytesPerSecond crosslink_rate = kCrosslinkRate;
};

class DomainSizeTest : public PriceControllerTest, public testing::WithParamInterface<NodeId> {};

TEST_P(DomainSizeTest, FillsDownlinksAndSplitsThemByWeight) {
  build_torus(GetParam());
  start_competing_flows(60s);
  expect_full_downlinks();
  expect_weighted_shares();
}

INSTANTIATE_TEST_SUITE_P(Sizes, DomainSizeTest, testing::Values(1, kRingSize, 2 * kRingSize, kSatelliteCount));

TEST_F(PriceControllerTest, OnlyTheReceivingEndOfABusyLinkHasPlannedInflow) {
  build_torus();
  start_competing_flows();
  EXPECT_TRUE(mesh.get_controller(7).has_planned_inflow(mesh.find_port(7, 8)));
  EXPECT_FALSE(mesh.get_controller(8).has_planned_inflow(mesh.find_port(8, 7)));
}

TEST_F(PriceControllerTest, MoreSatellitesDoNotIncreaseTenantShare) {
  build_torus();
  const std::vector<NodeId> light_sources = {2, 15, 21, 33, 40};
  for (const NodeId id : light_sources) mesh.add_flow(id, "light", kLargeBacklog);
  mesh.add_flow(8, "heavy", kLargeBacklog);
  mesh.run_for(10s);
  EXPECT_NEAR(get_share(8), 1.5e6, 1e5);
  for (const NodeId id : light_sources) EXPECT_NEAR(get_share(id), 1e5, 1e4);
}

// Both flows are on one satellite, so that the cost of hops does not enter their ratio.
TEST_F(PriceControllerTest, CompensatesTenantThatSendsLessThanItsShare) {
  build_torus();
  const std::size_t heavy = mesh.add_flow(8, "heavy", kLargeBacklog);
  const std::size_t light = mesh.add_flow(8, "light", kLargeBacklog);
  const PriceController& controller = mesh.get_controller(8);
  const auto send_data = [&](std::size_t flow, double seconds) {
    mesh.get_node(8).demands[flow].total_sent_bytes += static_cast<std::uint64_t>(seconds * controller.get_share(flow));
  };
  const auto run_senders = [&](double light_ratio) {
    for (int step = 0; step < 3000; ++step) {
      send_data(heavy, 0.01);
      send_data(light, 0.01 * light_ratio);
      mesh.run_for(10ms);
    }
    return 3 * light_ratio * controller.get_share(light) / controller.get_share(heavy);
  };
  EXPECT_NEAR(run_senders(/*light_ratio=*/0.7), 1, 0.06);
  EXPECT_NEAR(run_senders(/*light_ratio=*/1), 1, 0.01);

  run_senders(/*light_ratio=*/0);
  EXPECT_GT(controller.get_share(heavy), 0.4 * 2 * kDownlinkRate);
}

class RoundPeriodTest : public PriceControllerTest, public testing::WithParamInterface<int> {};

TEST_P(RoundPeriodTest, OnlyATenantThatHasRecentlySentLittleAnywhereGetsEarlierDeadlines) {
  mesh.get_default_settings().round_period = GetParam() * 1ms;
  build_torus();
  mesh.add_flow(40, "light", kLargeBacklog);
  mesh.add_flow(8, "heavy", kLargeBacklog);
  const std::size_t idle_flow = mesh.add_flow(40, "heavy", 0);
  FlowDemand& demand = mesh.get_node(8).demands[0];
  for (int step = 0; step < 300; ++step) {
    demand.total_sent_bytes += static_cast<std::uint64_t>(0.1 * get_share(8));
    mesh.run_for(100ms);
  }
  const PriceController& controller = mesh.get_controller(40);
  EXPECT_GT(controller.get_deadline_advance(0), 700ms);
  EXPECT_LT(controller.get_deadline_advance(idle_flow), 100ms);

  demand.unsent_bytes = 0;
  mesh.run_for(120s);
  EXPECT_GT(controller.get_deadline_advance(idle_flow), 700ms);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, RoundPeriodTest, testing::Values(20, 200));

TEST_F(PriceControllerTest, SharesFollowFleetWideChangeWithinSeconds) {
  build_torus();
  start_competing_flows();
  mesh.get_node(8).demands[0].unsent_bytes = 0;
  mesh.run_for(5s);
  EXPECT_NEAR(get_share(40), 2 * kDownlinkRate, 0.3 * kDownlinkRate);

  mesh.get_node(8).demands[0].unsent_bytes = kLargeBacklog;
  mesh.run_for(5s);
  expect_weighted_shares();
}

TEST_F(PriceControllerTest, AppliesNewPolicyWithMinimumRateAndDomainRow) {
  build_torus();
  start_competing_flows();
  mesh.set_policy({{"heavy", {{.weight = 1, .min_rate = 8_mbps}}},
                   {"light", {{.weight = 1}, {{"domain-0", {.weight = 100}}, {"domain-1", {.weight = 4}}}}}});
  mesh.run_for(15s);
  EXPECT_NEAR(get_share(8), 1.2e6, 6e4);
  EXPECT_NEAR(get_share(40), 0.8e6, 6e4);
}

TEST_F(PriceControllerTest, SeparatesTenantsWhoseNamesHaveTheSameChecksum) {
  build_torus();
  mesh.set_policy({{"plumless", {}}, {"buckeroo", {}}, {"other", {}}});
  mesh.add_flow(8, "plumless", kLargeBacklog);
  mesh.add_flow(9, "buckeroo", kLargeBacklog);
  mesh.add_flow(40, "other", kLargeBacklog);
  mesh.run_for(10s);
  for (const NodeId id : {8, 9, 40}) EXPECT_NEAR(get_share(id), 2e6 / 3, 6e4);
}

TEST_F(PriceControllerTest, DownlinksOfOneStationShareItsBackhaul) {
  build_torus();
  mesh.connect_nodes(17, 48, kDownlinkRate);
  mesh.get_node(48).ground_capacity = kDownlinkRate;
  start_competing_flows();
  EXPECT_NEAR(mesh.get_planned_rate(5, 48) + mesh.get_planned_rate(17, 48), kDownlinkRate, 0.02 * kDownlinkRate);
  expect_weighted_shares();
}

TEST_F(PriceControllerTest, PlansNewFlowAndAvoidsUnusableLinkWithinOnePoll) {
  build_torus();
  mesh.run_for(3s);
  const auto sum_rates = [&] {
    BytesPerSecond sum = 0;
    for (PortIndex port = 0; port < PriceMesh::kPortCount; ++port) sum += mesh.get_controller(8).get_planned_rate(port);
    return sum;
  };
  EXPECT_EQ(sum_rates(), 0);
  mesh.add_flow(8, "light", 200'000);
  mesh.run_for(PriceMesh::kPollInterval);
  EXPECT_GT(sum_rates(), 190'000);

  mesh.run_for(3s);
  ASSERT_GT(mesh.get_planned_rate(8, 7), 0);
  mesh.get_node(8).ports[mesh.find_port(8, 7)].link->is_usable = false;
  mesh.run_for(PriceMesh::kPollInterval);
  EXPECT_EQ(mesh.get_planned_rate(8, 7), 0);
  EXPECT_GT(sum_rates(), 190'000);
}

TEST_F(PriceControllerTest, KeepsDownlinksFullWhileCoordinatorAndFleetRootIsReplaced) {
  build_torus();
  start_competing_flows();
  const std::uint64_t initial_round_count = mesh.get_controller(1).get_counters().coordinated_rounds;
  mesh.isolate_node(0);
  for (int step = 0; step < 30; ++step) {
    mesh.run_for(100ms);
    EXPECT_GT(mesh.get_planned_rate(5, 48) + mesh.get_planned_rate(30, 49), 1.8 * kDownlinkRate);
  }
  expect_weighted_shares();
  EXPECT_GT(mesh.get_controller(1).get_counters().coordinated_rounds, initial_round_count);
  EXPECT_EQ(count_during(&ControlCounters::fallback_rounds, 5s), 0U);
}

// Known defect: after the fleet root restarts, a share can briefly halve (journal/prices-switch.md).
TEST_F(PriceControllerTest, DISABLED_RestartedSatellitesRejoinThePlan) {
  build_torus();
  start_competing_flows();
  for (const NodeId id : {0, 8}) {
    std::vector<NodeId> peers;
    for (const auto& port : mesh.get_node(id).ports) {
      if (port.link) peers.push_back(port.link->peer);
    }
    mesh.restart_node(id);
    for (const NodeId peer : peers) mesh.connect_nodes(id, peer, kCrosslinkRate);
    for (int step = 0; step < 30; ++step) {
      mesh.run_for(100ms);
      EXPECT_GT(get_share(40), 0.8 * 0.5 * kDownlinkRate) << "satellite " << id << ", step " << step;
    }
    expect_full_downlinks();
    EXPECT_EQ(count_during(&ControlCounters::fallback_rounds, 5s), 0U);
    expect_weighted_shares();
  }
}

TEST_F(PriceControllerTest, PartsOfSplitDomainBargainThroughTheOtherDomain) {
  build_torus();
  start_competing_flows();
  const std::vector<NodeId> cut = {0, 6, 12, 18};
  for (const NodeId id : cut) mesh.disconnect_nodes(id, id + 1);
  mesh.run_for(3s);
  expect_full_downlinks();
  EXPECT_EQ(count_during(&ControlCounters::fallback_rounds, 5s), 0U);
  expect_weighted_shares();

  for (const NodeId id : cut) mesh.connect_nodes(id, id + 1, kCrosslinkRate);
  mesh.run_for(3s);
  expect_full_downlinks();
  expect_weighted_shares();
}

TEST_F(PriceControllerTest, ConvergesWithoutPlansWhileCoordinatorDoesNotAnswer) {
  build_torus();
  start_competing_flows();
  mesh.get_node(0).is_paused = true;
  mesh.disconnect_nodes(5, 48);
  mesh.connect_nodes(19, 48, kDownlinkRate);
  EXPECT_GT(count_during(&ControlCounters::fallback_rounds, 10s), 0U);
  BytesPerSecond inflow = 0;
  for (const NodeId neighbor : {7, 18, 20, 31}) inflow += mesh.get_planned_rate(neighbor, 19);
  EXPECT_GT(inflow, 0.9 * kDownlinkRate);

  mesh.get_node(0).is_paused = false;
  mesh.run_for(3s);
  EXPECT_EQ(count_during(&ControlCounters::fallback_rounds, 5s), 0U);
  expect_weighted_shares();
}

TEST_F(PriceControllerTest, FlowWithoutPathLeavesItsFractionToTheOthers) {
  build_torus();
  mesh.add_flow(20, "light", kLargeBacklog);
  start_competing_flows();
  mesh.isolate_node(20);
  mesh.run_for(5s);
  expect_weighted_shares();
}

TEST_F(PriceControllerTest, ReturningRegionDoesNotMultiplyItsTenantsShare) {
  build_torus();
  constexpr NodeId kRegionStart = kRingSize;
  for (NodeId id = kRegionStart; id < kRegionStart + kRingSize; ++id) mesh.add_flow(id, "light", kLargeBacklog);
  mesh.add_flow(8, "heavy", kLargeBacklog);
  mesh.run_for(20s);
  std::vector<std::pair<NodeId, NodeId>> border;
  for (NodeId id = kRegionStart; id < kRegionStart + kRingSize; ++id)
    border.insert(border.end(), {{id, id - kRingSize}, {id, id + kRingSize}});
  for (const auto& [id, peer] : border) mesh.disconnect_nodes(id, peer);
  mesh.run_for(20s);

  for (const auto& [id, peer] : border) mesh.connect_nodes(id, peer, kCrosslinkRate);
  for (int step = 0; step < 50; ++step) {
    mesh.run_for(100ms);
    BytesPerSecond total_share = 0;
    for (NodeId id = kRegionStart; id < kRegionStart + kRingSize; ++id) total_share += get_share(id);
    ASSERT_NEAR(total_share / (0.5 * kDownlinkRate), 1, 0.5) << "step " << step;
  }
}

TEST_F(PriceControllerTest, OnlyAFlowWhosePathHasJustReturnedGetsAFurtherDeadlineAdvance) {
  mesh.add_satellite();
  mesh.connect_nodes(0, mesh.add_station(), kDownlinkRate);
  mesh.add_flow(0, "light", kLargeBacklog);
  mesh.run_for(2s);
  const Duration initial_advance = mesh.get_controller(0).get_deadline_advance(0);
  mesh.disconnect_nodes(0, 1);
  mesh.run_for(20s);
  mesh.connect_nodes(0, 1, kDownlinkRate);
  mesh.run_for(2s);
  EXPECT_GT(mesh.get_controller(0).get_deadline_advance(0), initial_advance + 900ms);
  mesh.run_for(10s);
  EXPECT_EQ(mesh.get_controller(0).get_deadline_advance(0), initial_advance);
}

TEST_F(PriceControllerTest, NewFlowIsPlannedToADownlinkWithinOneRoundPeriod) {
  mesh.get_default_settings().round_period = 2s;
  build_torus(kSatelliteCount);
  mesh.run_for(20s);
  mesh.add_flow(31, "light", 1000);
  mesh.run_for(2500ms);
  mesh.add_flow(8, "heavy", kLargeBacklog);
  mesh.run_for(800ms);
  expect_full_downlinks();
}

TEST_F(PriceControllerTest, NewFlowSpreadsThroughItsNeighborsBeforeAPlanArrives) {
  build_torus(kSatelliteCount);
  mesh.run_for(20s);
  mesh.get_node(0).is_paused = true;
  mesh.add_flow(20, "heavy", kLargeBacklog);
  mesh.run_for(150ms);
  for (const auto& [from, to] : {std::pair(21, 22), {19, 18}, {8, 44}, {32, 44}})
    EXPECT_GT(mesh.get_planned_rate(from, to), 0.1 * kCrosslinkRate) << "from " << from;
}

// A falling price causes no surge, so only the early reports and rounds carry it.
TEST_F(PriceControllerTest, NewDownlinkRaisesAShareAcrossFourBordersWithinTwoRoundPeriods) {
  constexpr NodeId kGateway = 4;
  mesh.get_default_settings().round_period = 2s;
  for (NodeId id = 0; id <= kGateway; ++id) mesh.add_satellite("domain-" + std::to_string(id));
  for (NodeId id = 0; id < kGateway; ++id) mesh.connect_nodes(id, id + 1, kCrosslinkRate);
  mesh.connect_nodes(kGateway, mesh.add_station(), kDownlinkRate);
  mesh.add_flow(0, "heavy", kLargeBacklog);
  mesh.run_for(120s);
  ASSERT_NEAR(get_share(0) / kDownlinkRate, 1, 0.02);
  mesh.connect_nodes(kGateway, mesh.add_station(), kCrosslinkRate);
  mesh.run_for(4s);
  EXPECT_GT(get_share(0) / kDownlinkRate, 1.1);
}

constexpr NodeId kLongRingSize = 30;
constexpr NodeId kFleetSize = 20 * kLongRingSize;

// A large torus has laps that outlast a hold-down.
void build_large_torus(PriceMesh& mesh) {
  for (NodeId id = 0; id < kFleetSize; ++id) mesh.add_satellite("domain-" + std::to_string(id / kLongRingSize));
  Random random(1);
  for (NodeId id = 0; id < kFleetSize; ++id) {
    for (const NodeId peer : {id - id % kLongRingSize + (id + 1) % kLongRingSize, (id + kLongRingSize) % kFleetSize}) {
      if (random.draw_below(10) > 0)
        mesh.connect_nodes(id, peer, kCrosslinkRate, from_seconds(0.01 * random.draw_fraction()));
    }
  }
}

TEST(SurgeTest, SharesStayNearTheCapacityOfALargeFleetWithFewDownlinks) {
  PriceMesh mesh;
  build_large_torus(mesh);
  for (const NodeId gateway : {100, 237, 374, 511}) mesh.connect_nodes(gateway, mesh.add_station(), kDownlinkRate);
  mesh.run_for(3s);
  mesh.add_flow(0, "far", kLargeBacklog);
  mesh.add_flow(100, "near", kLargeBacklog);
  mesh.run_for(5s);
  for (int second = 0; second < 10; ++second) {
    mesh.run_for(1s);
    const BytesPerSecond total_share = mesh.get_controller(0).get_share(0) + mesh.get_controller(100).get_share(0);
    ASSERT_NEAR(total_share / (4 * kDownlinkRate), 1, 0.4) << "second " << second;
  }
}

TEST(FleetRootTest, FractionsFollowWithinSecondsOfTheLossOfTheRoot) {
  PriceMesh mesh;
  build_large_torus(mesh);
  mesh.connect_nodes(100, mesh.add_station(), kDownlinkRate);
  const std::size_t split = mesh.add_flow(100, "split", kLargeBacklog);
  const std::size_t whole = mesh.add_flow(100, "whole", kLargeBacklog);
  const auto get_fraction = [&] {
    return mesh.get_controller(100).get_share(split) / mesh.get_controller(100).get_share(whole);
  };
  for (NodeId root = 0; root < 6; ++root) {
    mesh.add_flow(root, "split", kLargeBacklog);
    mesh.run_for(5s);
    ASSERT_NEAR(get_fraction(), 0.5, 0.02) << "root " << root;
    mesh.isolate_node(root);
    mesh.run_for(5s);
    ASSERT_NEAR(get_fraction(), 1, 0.02) << "root " << root;
  }
}

// Known defect: with some patterns of message loss, this takes longer than 1300 ms (journal/prices-switch.md).
TEST(FleetRootTest, DISABLED_TheNextRootIsElectedDuringTheHoldDown) {
  for (const NodeId lost_count : {60, 180}) {
    PriceMesh mesh;
    build_large_torus(mesh);
    mesh.connect_nodes(400, mesh.add_station(), kDownlinkRate);
    const std::size_t split = mesh.add_flow(400, "split", kLargeBacklog);
    const std::size_t whole = mesh.add_flow(400, "whole", kLargeBacklog);
    mesh.add_flow(0, "split", kLargeBacklog);
    mesh.run_for(8s);
    const PriceController& controller = mesh.get_controller(400);
    ASSERT_NEAR(controller.get_share(split) / controller.get_share(whole), 0.5, 0.02);
    for (NodeId id = 0; id < lost_count; ++id) mesh.isolate_node(id);
    mesh.run_for(1300ms);
    EXPECT_NEAR(controller.get_share(split) / controller.get_share(whole), 1, 0.02) << "lost_count " << lost_count;
  }
}

TEST_F(PriceControllerTest, RepeatsStateAfterRefusedMessages) {
  build_torus();
  for (const NodeId id : {0, 5, 8, 49}) mesh.get_node(id).refuses_messages = true;
  start_competing_flows(2s);
  for (const NodeId id : {0, 5, 8, 49}) mesh.get_node(id).refuses_messages = false;
  mesh.run_for(10s);
  expect_full_downlinks();
  expect_weighted_shares();
}

TEST_F(PriceControllerTest, ConvergesOverLinksWithLongDelay) {
  delay = 250ms;
  build_torus();
  start_competing_flows(120s);
  expect_full_downlinks();
  expect_weighted_shares();
}

TEST_F(PriceControllerTest, ConvergesWhenCrosslinksAreFarFasterThanDownlinks) {
  crosslink_rate = 1000 * kDownlinkRate;
  build_torus();
  start_competing_flows();
  expect_full_downlinks();
  expect_weighted_shares();
}

TEST_F(PriceControllerTest, BecomesAlmostSilentAfterTheLastFlowEnds) {
  build_torus();
  start_competing_flows();
  for (const NodeId id : {8, 40}) mesh.get_node(id).demands[0].unsent_bytes = 0;
  mesh.run_for(60s);
  EXPECT_LT(count_during(&ControlCounters::sent_messages, 60s), 60 * kSatelliteCount);
}

}  // namespace
}  // namespace crossflow::prices
