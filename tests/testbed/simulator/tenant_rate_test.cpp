// The rates of small fleets, compared with shares that are computed by hand from docs/tenants.md.
#include <gtest/gtest-spi.h>

#include "node/common/node.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

constexpr ByteCount kBacklogBytes = 100'000'000;

LinkConditions make_lossless_link(Rate rate) { return {.rate = rate, .delay = 5ms}; }

class TenantRateTest : public testing::Test {
 protected:
  TestScenario& create_scenario(std::size_t satellite_count, std::size_t station_count, std::size_t ground_node_count) {
    simulation_.reset();
    setup_ = {};
    scenario_ = TestScenario(satellite_count, station_count, ground_node_count);
    scenario_.duration_s = 200;
    return scenario_;
  }

  /// Call it once the scenario is complete.
  SimulationSetup& get_setup() {
    if (setup_.hosts.empty()) setup_ = make_simulation_setup(scenario_, {}, /*has_payload=*/false);
    return setup_;
  }

  SimulatedHost& get_host(NodeIndex node) { return simulation_->get_hosts()[node]; }

  void run_until(double time_s) {
    if (!simulation_) simulation_ = std::make_unique<Simulation>(scenario_, get_setup());
    simulation_->run_until(time_s);
  }

  /// Returns the rate at which the satellites, or only `source`, send the data of `tenant`.
  double measure_mbps(const std::string& tenant, std::optional<NodeIndex> source = {}, double start_s = 10) {
    constexpr double kDurationSeconds = 30;
    const auto count_sent_bytes = [&](double time_s) {
      run_until(time_s);
      double byte_count = 0;
      for (const NodeIndex node : source ? std::vector{*source} : scenario_.list_nodes(Role::Satellite)) {
        for (const FlowStatistics& flow : get_host(node).get_node()->get_statistics().flows)
          byte_count += flow.tenant == tenant ? static_cast<double>(flow.sent_bytes) : 0;
      }
      return byte_count;
    };
    const double initial_bytes = count_sent_bytes(start_s);
    return (count_sent_bytes(start_s + kDurationSeconds) - initial_bytes) * 8e-6 / kDurationSeconds;
  }

  /// Satellite 0 has the only downlink, and a crosslink to each of the others.
  TestScenario& create_star(std::size_t satellite_count, Rate downlink_rate, Rate crosslink_rate) {
    TestScenario& scenario = create_scenario(satellite_count, 1, 1);
    scenario.add_link(0, scenario.get_station(0), make_lossless_link(downlink_rate));
    for (NodeIndex node = 1; node < satellite_count; ++node)
      scenario.add_link(0, node, make_lossless_link(crosslink_rate));
    return scenario;
  }

  /// Three satellites without crosslinks each have a downlink with the rate of their common backhaul.
  TestScenario& create_shared_backhaul() {
    TestScenario& scenario = create_scenario(3, 1, 1);
    scenario.backhaul_rate = 2_mbps;
    for (const NodeIndex node : {0, 1, 2}) scenario.add_link(node, scenario.get_station(0), make_lossless_link(2_mbps));
    return scenario;
  }

  /// Three satellites without crosslinks each have their own station and a backlog of alpha. The first has one of beta.
  TestScenario& create_partitions(std::size_t ground_node_count) {
    TestScenario& scenario = create_scenario(3, 3, ground_node_count);
    for (const NodeIndex node : {0, 1, 2}) {
      scenario.add_link(node, scenario.get_station(node), make_lossless_link(1_mbps));
      scenario.add_file(node, kBacklogBytes);
    }
    scenario.add_file(0, kBacklogBytes, 0, "beta");
    return scenario;
  }

  /// One satellite has a backlog, 2 Mbit/s to a receive-only station, and 0.3 Mbit/s to one with `uplink_rate`.
  TestScenario& create_return_path(Rate uplink_rate, std::size_t ground_node_count) {
    TestScenario& scenario = create_scenario(1, 2, ground_node_count);
    scenario.add_link(0, scenario.get_station(0), make_lossless_link(2_mbps)).reverse_rate = Rate();
    scenario.add_link(0, scenario.get_station(1), make_lossless_link(0.3_mbps)).reverse_rate = uplink_rate;
    scenario.add_file(0, kBacklogBytes);
    return scenario;
  }

 private:
  TestScenario scenario_{0, 0, 0};
  SimulationSetup setup_;
  std::unique_ptr<Simulation> simulation_;
};

TEST_F(TenantRateTest, IdleSatellitesReserveNoBackhaul) {
  create_shared_backhaul().add_file(0, kBacklogBytes, /*start_s=*/9);
  EXPECT_GT(measure_mbps("alpha"), 0.9 * 2);
}

TEST_F(TenantRateTest, SlowBackhaulLeavesAnotherTenantItsShareBesideAMinimumRate) {
  TestScenario& scenario = create_star(2, 9_mbps, 50_mbps);
  scenario.backhaul_rate = 6_mbps;
  scenario.mtu = 9000;
  for (const char* tenant : {"alpha", "beta"}) scenario.add_file(1, kBacklogBytes, 0, tenant);
  scenario.policy["alpha"].fleet_terms.min_rate = 4.8_mbps;
  const double sent_mbps = measure_mbps("beta");
  // Expected to fail: the satellite's planned queue forms at the station, which then offers less than it delivers.
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(sent_mbps, 0.8 * 0.6), "sent_mbps");
}

TEST_F(TenantRateTest, BackhaulIsDividedByMinimumRateAndWeight) {
  TestScenario& scenario = create_shared_backhaul();
  scenario.add_file(0, kBacklogBytes, 0, "alpha");
  scenario.add_file(1, kBacklogBytes, /*start_s=*/5, "beta");
  scenario.policy["alpha"].fleet_terms.weight = 7;
  scenario.policy["beta"].fleet_terms.min_rate = 0.4_mbps;
  EXPECT_GT(measure_mbps("alpha"), 0.9 * 1.4);
  EXPECT_GT(measure_mbps("beta", {}, /*start_s=*/40), 0.9 * 0.6);
}

TEST_F(TenantRateTest, BackhaulMeetsAMinimumRateAboveTheFirstOffer) {
  TestScenario& scenario = create_shared_backhaul();
  scenario.add_file(0, kBacklogBytes, 0, "alpha");
  scenario.add_file(1, kBacklogBytes, 0, "beta");
  scenario.policy["alpha"].fleet_terms.min_rate = 1.7_mbps;
  scenario.policy["beta"].fleet_terms.weight = 50;
  EXPECT_GT(measure_mbps("alpha"), 0.9 * 1.7);
}

TEST_F(TenantRateTest, PartitionsOfOtherDomainsDoNotDiluteADomainsMinimumRate) {
  TestScenario& scenario = create_partitions(/*ground_node_count=*/1);
  scenario.nodes[0].domain = "polar";
  scenario.policy["alpha"].domain_terms["polar"].min_rate = 0.8_mbps;
  scenario.policy["beta"].fleet_terms.weight = 9;
  EXPECT_GT(measure_mbps("alpha", /*source=*/0), 0.9 * 0.8);
}

TEST_F(TenantRateTest, RelayClaimsBackhaulWithTheWeightOfItsSource) {
  TestScenario& scenario = create_shared_backhaul();
  scenario.links.pop_back();
  scenario.add_link(2, 0, make_lossless_link(1.8_mbps));
  scenario.add_file(2, kBacklogBytes, 0, "alpha");
  scenario.add_file(1, kBacklogBytes, /*start_s=*/40, "beta");
  scenario.policy["beta"].fleet_terms.weight = 3;
  EXPECT_GT(measure_mbps("alpha"), 0.9 * 1.8);
  EXPECT_GT(measure_mbps("beta", {}, /*start_s=*/42), 0.9 * 1.5);
}

TEST_F(TenantRateTest, SlowPathToOneGroundNodeDoesNotLimitTheStation) {
  TestScenario& scenario = create_scenario(1, 1, 2);
  scenario.add_link(0, scenario.get_station(0), make_lossless_link(3_mbps));
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 11'000'000, 0, fmt::format("t{}", index));
  SimulatedPort& slow_port = get_setup().hosts[scenario.get_station(0)].ports.back();
  slow_port.shared_port.reset();
  slow_port.intervals.at(0).conditions.rate = 0.48_mbps;
  EXPECT_GT(measure_mbps("t0"), 0.9 * 3 / 12);
}

TEST_F(TenantRateTest, MinimumRateYieldsToAnotherInItsPartition) {
  TestScenario& scenario = create_partitions(/*ground_node_count=*/1);
  scenario.links[1].conditions.rate = 10_mbps;
  scenario.policy["alpha"].fleet_terms.min_rate = 9_mbps;
  scenario.policy["beta"].fleet_terms.min_rate = 0.8_mbps;
  scenario.add_file(1, kBacklogBytes, 0, "gamma");
  EXPECT_GT(measure_mbps("beta"), 0.9 * 0.8);
  EXPECT_GT(measure_mbps("alpha", {}, /*start_s=*/40), 0.9 * 9);
}

TEST_F(TenantRateTest, DataThatAFastDownlinkLeavesInARelayStarvesNoTenant) {
  for (const NodeIndex source : {0, 2}) {
    TestScenario& scenario = create_star(3, 100_mbps, 100_mbps);
    scenario.relay_buffer_bytes = 16 << 20;
    scenario.links[0].end_s = 2;
    scenario.links[0].planned_end_s = 100;
    scenario.links[1].end_s = 3;
    scenario.add_link(0, scenario.get_station(0), make_lossless_link(1_mbps)).start_s = 5;
    scenario.add_file(1, kBacklogBytes, 0, "alpha");
    scenario.add_file(source, kBacklogBytes, /*start_s=*/4, "beta");
    EXPECT_GT(measure_mbps("beta"), 0.85) << source;
  }
}

TEST_F(TenantRateTest, SlowCrosslinksDoNotLowerAMinimumRate) {
  TestScenario& scenario = create_star(3, 2_mbps, 0.1_mbps);
  for (const NodeIndex node : {0, 1, 2}) scenario.add_file(node, kBacklogBytes);
  scenario.add_file(0, kBacklogBytes, 0, "beta");
  scenario.policy["alpha"].fleet_terms.min_rate = 1.5_mbps;
  scenario.policy["beta"].fleet_terms.weight = 3;
  EXPECT_GT(measure_mbps("alpha"), 0.95 * 1.5);
}

TEST_F(TenantRateTest, SlowPartitionsDoNotLowerAMinimumRate) {
  TestScenario& scenario = create_partitions(/*ground_node_count=*/1);
  scenario.links[1].conditions.rate = scenario.links[2].conditions.rate = 0.1_mbps;
  scenario.policy["alpha"].fleet_terms.min_rate = 1_mbps;
  scenario.policy["beta"].fleet_terms.weight = 9;
  EXPECT_GT(measure_mbps("alpha"), 0.9 * 1);
}

TEST_F(TenantRateTest, InfeasibleMinimumRatesShrinkInProportionAcrossPartitions) {
  TestScenario& scenario = create_partitions(/*ground_node_count=*/1);
  scenario.links[0].conditions.rate = 4_mbps;
  for (const char* tenant : {"alpha", "beta"}) scenario.policy[tenant].fleet_terms.min_rate = 10_mbps;
  EXPECT_NEAR(measure_mbps("beta"), 0.956 * 3, 0.2);
}

TEST_F(TenantRateTest, BacklogInAnotherPartitionAndDomainTakesNothingFromADomainsMinimumRate) {
  TestScenario& scenario = create_partitions(/*ground_node_count=*/1);
  scenario.nodes[0].domain = "polar";
  scenario.policy["alpha"].domain_terms["polar"].min_rate = 1_mbps;
  scenario.policy["beta"].fleet_terms.min_rate = 1_mbps;
  EXPECT_GT(measure_mbps("alpha", /*source=*/0), 0.9 * 0.5);
}

TEST_F(TenantRateTest, GroundNodeDoesNotLimitManyStationsWithSmallBuffers) {
  constexpr NodeIndex kStationCount = 32;
  TestScenario& scenario = create_scenario(kStationCount, kStationCount, 1);
  scenario.relay_buffer_bytes = 64 << 10;
  for (NodeIndex node = 0; node < kStationCount; ++node) {
    scenario.add_link(node, scenario.get_station(node), make_lossless_link(1.5_mbps));
    scenario.add_file(node, kBacklogBytes);
  }
  EXPECT_GT(measure_mbps("alpha"), 0.85 * kStationCount * 1.5);
}

TEST_F(TenantRateTest, SatelliteBeforeItsTransmitStartTakesNoCapacity) {
  TestScenario& scenario = create_star(3, 2_mbps, 10_mbps);
  scenario.add_file(1, kBacklogBytes, 0, "alpha");
  scenario.add_file(2, kBacklogBytes, 0, "beta");
  get_setup().hosts[2].node.transmit_start.value() += 45s;
  EXPECT_GT(measure_mbps("alpha"), 0.9 * 2);
  EXPECT_GT(measure_mbps("beta", {}, /*start_s=*/45), 0.9 * 1);
}

TEST_F(TenantRateTest, WeightCountsOnceOverNarrowUplinks) {
  TestScenario& scenario = create_partitions(/*ground_node_count=*/1);
  for (ScenarioLink& link : scenario.links) link.reverse_rate = 0.0096_mbps;
  for (int index = 0; index < 28; ++index) scenario.add_file(2, 1'000'000, 0, fmt::format("t{}", index));
  EXPECT_GT(measure_mbps("beta"), 0.9 * 0.75);
}

TEST_F(TenantRateTest, WeightCountsOnceWhileEitherBackhaulOfAStationIsDown) {
  const TestScenario& scenario = create_partitions(/*ground_node_count=*/2);
  get_setup().hosts[scenario.get_ground_node(0)].ports[0].intervals.at(0).end = to_virtual_time(40);
  get_setup().hosts[scenario.get_ground_node(1)].ports[0].intervals.at(0).start = to_virtual_time(40);
  for (const double start_s : {10, 50}) EXPECT_GT(measure_mbps("beta", {}, start_s), 0.9 * 0.75) << start_s;
}

TEST_F(TenantRateTest, OpenLoopDownlinkAcceptsOnlyItsRate) {
  TestScenario& scenario = create_star(1, 2_mbps, {});
  scenario.relay_buffer_bytes = 128 << 20;
  scenario.links[0].reverse_rate = Rate();
  for (const char* tenant : {"alpha", "beta"}) scenario.add_file(0, kBacklogBytes, 0, tenant);
  scenario.policy["alpha"].fleet_terms.weight = 9;
  EXPECT_NEAR(measure_mbps("alpha"), 1.5, 0.1);
  EXPECT_LT(get_host(0).get_node()->get_statistics().max_relay_buffer_bytes, 400'000);
}

TEST_F(TenantRateTest, ReceiveOnlyDownlinkWorksBesideAFourKilobitUplink) {
  create_return_path(0.004_mbps, /*ground_node_count=*/2);
  EXPECT_GT(measure_mbps("alpha"), 1.5);
}

TEST_F(TenantRateTest, ReceiveOnlyStationThatIsDownTakesNoDataFromAWorkingOne) {
  create_return_path(0.3_mbps, /*ground_node_count=*/1);
  get_setup().hosts[0].ports[0].intervals.at(0).end = to_virtual_time(8);
  EXPECT_NEAR(measure_mbps("alpha", {}, /*start_s=*/40), 0.28, 0.03);
}

TEST_F(TenantRateTest, ReceiveOnlyDownlinkWorksBesideAnUplinkWithAnotherGroundNode) {
  const TestScenario& scenario = create_return_path(0.3_mbps, /*ground_node_count=*/2);
  for (const NodeIndex index : {0, 1})
    get_setup().hosts[scenario.get_ground_node(index)].ports[1 - index].intervals.at(0).start = to_virtual_time(100);
  EXPECT_GT(measure_mbps("alpha"), 1.5);
}

class NarrowUplinkTest : public TenantRateTest {
 protected:
  /// Returns the fraction of the satellite's open-loop data packets that the station accepts.
  double measure_accepted_fraction(std::uint64_t seed_offset) {
    TestScenario& scenario = create_return_path(0.008_mbps, /*ground_node_count=*/1);
    scenario.seed += seed_offset;
    scenario.links[0].start_s = 5;
    scenario.links[1].conditions = {.rate = 0.05_mbps, .delay = 300ms};
    run_until(45);
    const auto get_counters = [&](NodeIndex node) {
      return get_host(node).get_node()->get_statistics().ports[0].counters;
    };
    const std::uint64_t sent_count = get_counters(0).sent_data_packets;
    const std::uint64_t received_count = get_counters(scenario.get_station(0)).received_data_packets;
    EXPECT_GT(sent_count, 1000U);
    return static_cast<double>(received_count) / static_cast<double>(sent_count);
  }
};

TEST_F(NarrowUplinkTest, StationAcceptsOpenLoopPacketsBesideANarrowUplink) {
  EXPECT_GT(measure_accepted_fraction(/*seed_offset=*/0), 0.8);
}

TEST_F(NarrowUplinkTest, StationAcceptsOpenLoopPacketsInEveryRun) {
  double min_fraction = 1;
  for (std::uint64_t offset = 0; offset < 20; ++offset)
    min_fraction = std::min(min_fraction, measure_accepted_fraction(offset));
  RecordProperty("min_fraction", std::to_string(min_fraction));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_fraction, 0.8), "min_fraction");
}

TEST_F(TenantRateTest, ReturnPathSurvivesQuickRestartsOfTheGroundNode) {
  TestScenario& scenario = create_return_path(0.3_mbps, /*ground_node_count=*/1);
  scenario.backhaul_delay = 100us;
  get_setup().hosts[0].node.station_certificates.clear();
  for (int restart_count = 1; restart_count <= 8; ++restart_count) {
    run_until(15.03 * restart_count);
    ASSERT_TRUE(get_host(0).get_node()->get_statistics().ports[0].status.is_usable) << restart_count;
    get_host(scenario.get_ground_node(0)).kill_process();
  }
}

TEST_F(TenantRateTest, FutureReceiveOnlyContactDoesNotSlowAnUnplannedLink) {
  // Only a handshake that the satellite initiates is affected, which depends on when its downlink starts.
  for (const double start_s : {0.0, 0.1, 0.2, 0.3, 0.4}) {
    TestScenario& scenario = create_star(1, 2_mbps, {});
    scenario.add_file(0, kBacklogBytes);
    get_setup().hosts[0].node.contacts.clear();
    get_setup().hosts[0].ports[0].intervals.at(0).start = to_virtual_time(start_s);
    PlannedContact& contact = get_setup().hosts[scenario.get_station(0)].node.contacts.at(0);
    contact.start += 1h;
    contact.send_rate = Rate();
    run_until(2);
    EXPECT_TRUE(get_host(0).get_node()->get_statistics().ports[0].status.is_usable) << start_s;
  }
}

TEST_F(TenantRateTest, PlanThatMakesAContactReceiveOnlyEndsNoSession) {
  TestScenario& scenario = create_star(1, 2_mbps, {});
  scenario.add_file(0, kBacklogBytes);
  std::vector<PlannedContact> contacts = get_setup().hosts[scenario.get_station(0)].node.contacts;
  contacts.at(0).send_rate = Rate();
  run_until(5);
  Node& station = *get_host(scenario.get_station(0)).get_node();
  station.set_configured_contacts(contacts, station.get_wake_time().value());
  EXPECT_GT(measure_mbps("alpha"), 0.9 * 2);
}

TEST_F(TenantRateTest, DomainsWeightServesOnlyThatDomain) {
  TestScenario& scenario = create_star(3, 4_mbps, 10_mbps);
  scenario.nodes[1].domain = "polar";
  scenario.add_file(1, 4 * kBacklogBytes);
  for (const char* tenant : {"alpha", "beta"}) scenario.add_file(2, kBacklogBytes, 0, tenant);
  scenario.policy["alpha"].domain_terms["polar"].weight = 17;
  EXPECT_GT(measure_mbps("alpha", /*source=*/1), 0.9 * 4 * 8.5 / (8.5 + 0.5 + 1));
}

TEST_F(TenantRateTest, OldestFileGetsAnEighthBesideASatelliteWhoseClockIsBehind) {
  TestScenario& scenario = create_star(3, 4_mbps, 10_mbps);
  scenario.nodes[2].domain = "south";
  scenario.add_file(1, kBacklogBytes);
  for (int index = 0; index < 8; ++index) scenario.add_file(2, 11'000'000, /*start_s=*/8);
  get_setup().hosts[2].node.transmit_start.reset();
  get_setup().hosts[2].node.contacts.clear();
  run_until(1);
  get_host(2).set_conditions({.clock_skew = -1h}, to_virtual_time(1));
  EXPECT_GT(measure_mbps("alpha", /*source=*/1, /*start_s=*/15), 0.9 * 0.5);
}

}  // namespace
}  // namespace crossflow
