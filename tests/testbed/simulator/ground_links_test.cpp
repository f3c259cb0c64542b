// Whole fleets whose ground nodes are linked with each other.
#include "node/common/node.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

/// Station 0 and ground node 0 are in one region, and station 1 and the other ground nodes in another.
TestScenario make_two_regions(std::size_t satellite_count, std::size_t ground_node_count) {
  TestScenario scenario(satellite_count, 2, ground_node_count);
  for (const Role role : {Role::Station, Role::Ground}) {
    const std::vector<NodeIndex> nodes = scenario.list_nodes(role);
    for (const NodeIndex node : nodes) scenario.nodes[node].region = node == nodes.front() ? "east" : "west";
  }
  return scenario;
}

SimulationSetup make_setup(const Scenario& scenario, bool has_payload = false) {
  SimulationSetup setup = make_simulation_setup(scenario, {}, has_payload);
  setup.description.checks_fairness = false;
  setup.hosts[0].node.express_file_bytes = 0;
  return setup;
}

double get_last_receipt_s(const RunRecord& record) {
  double last_s = 0;
  for (const Delivery& delivery : record.deliveries) last_s = std::max(last_s, delivery.acknowledged_s.value_or(1e9));
  return last_s;
}

double get_forwarded_fraction(const RunRecord& record) {
  double forwarded_count = 0;
  double received_count = 0;
  for (const NodeIndex node : record.scenario.list_nodes(Role::Ground)) {
    forwarded_count += static_cast<double>(list_statistics(record, node).at(0).redirected_symbols);
    received_count += static_cast<double>(list_statistics(record, node).at(0).receiver.received_symbols);
  }
  return forwarded_count / received_count;
}

TEST(GroundLinksTest, FilesUseTheDownlinksOfTwoRegionsAsFastAsThoseOfOne) {
  TestScenario scenario = make_two_regions(1, 3);
  for (const std::size_t index : {0, 1}) scenario.add_link(0, scenario.get_station(index));
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 2'500'000);
  const RunRecord regions = Simulation(scenario, make_setup(scenario, /*has_payload=*/true)).finish_run();
  ASSERT_TRUE(has_kept_promises(regions));
  EXPECT_EQ(list_statistics(regions, 0).at(0).sender.repair_symbols, 0U);
  EXPECT_GT(get_forwarded_fraction(regions), 0.3);

  for (ScenarioNode& node : scenario.nodes) node.region.clear();
  const RunRecord one_region = Simulation(scenario, make_setup(scenario)).finish_run();
  EXPECT_LT(get_last_receipt_s(regions), 1.03 * get_last_receipt_s(one_region));
  EXPECT_EQ(get_forwarded_fraction(one_region), 0);
}

TEST(GroundLinksTest, SourcePrefersTheGroundNodesOfItsStation) {
  TestScenario scenario = make_two_regions(1, 3);
  scenario.add_link(0, scenario.get_station(0));
  for (int index = 0; index < 40; ++index) scenario.add_file(0, 300'000);
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(get_forwarded_fraction(record), 0.1);
}

TEST(GroundLinksTest, StartedStreamsAvoidASlowPathWithoutRepair) {
  TestScenario scenario(1, 1, 2);
  scenario.add_link(0, scenario.get_station(0), {20_mbps, 5ms});
  scenario.backhaul_rules.push_back({.end_a = "station-0", .end_b = "ground-0", .rate = 0.5_mbps, .start_s = 2});
  for (int index = 0; index < 8; ++index) scenario.add_file(0, 6'000'000, 0, fmt::format("t{}", index));
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_EQ(list_statistics(record, 0).at(0).sender.repair_symbols, 0U);
  EXPECT_LT(get_last_receipt_s(record), to_seconds(ByteCount{48'000'000} / 20_mbps) / 0.85);
}

TEST(GroundLinksTest, DetourDeliversFilesBeforeTheStationWouldBypassTheirPath) {
  TestScenario scenario(1, 1, 2);
  scenario.relay_buffer_bytes = 64 << 20;
  scenario.add_link(0, scenario.get_station(0), {20_mbps, 5ms});
  scenario.backhaul_rules.push_back({.end_a = "station-0", .end_b = "ground-0", .rate = 1_mbps});
  for (int index = 0; index < 8; ++index) scenario.add_file(0, 500'000, 0, fmt::format("t{}", index));
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(get_last_receipt_s(record), 3);
}

TEST(GroundLinksTest, NodeThatIsSlowForSeveralStationsGetsNoDetours) {
  TestScenario scenario(1, 3, 4);
  scenario.relay_buffer_bytes = 64 << 20;
  for (const std::size_t index : {0, 1, 2}) scenario.add_link(0, scenario.get_station(index), {20_mbps, 5ms});
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 4'000'000, 0, fmt::format("t{}", index));
  scenario.slow_faults = {{1, 3, /*is_store=*/false, scenario.get_ground_node(0), {.receive_rate = 2_mbps}}};
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(get_forwarded_fraction(record), 0.005);
  EXPECT_EQ(list_statistics(record, 0).at(0).sender.repair_symbols, 0U);
}

TEST(GroundLinksTest, DetoursOfManyStationsUseDifferentNodes) {
  constexpr std::size_t kStationCount = 6;
  TestScenario scenario(kStationCount, kStationCount, 8);
  scenario.relay_buffer_bytes = 64 << 20;
  for (NodeIndex index = 0; index < kStationCount; ++index) {
    scenario.add_link(index, scenario.get_station(index), {20_mbps, 5ms});
    scenario.backhaul_rules.push_back(
        {.end_a = fmt::format("station-{}", index), .end_b = fmt::format("ground-{}", index + 2), .rate = 0.2_mbps});
    for (int file = 0; file < 24; ++file) scenario.add_file(index, 300'000, 0, fmt::format("t{}", file));
  }
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  std::uint64_t total_count = 0;
  std::uint64_t max_count = 0;
  for (const NodeIndex node : scenario.list_nodes(Role::Ground)) {
    total_count += list_statistics(record, node).at(0).redirected_symbols;
    max_count = std::max(max_count, list_statistics(record, node).at(0).redirected_symbols);
  }
  EXPECT_LT(3 * max_count, 2 * total_count);
}

/// Stations 0 and 1 bypass ground node 0 while station 2 gets small files. Returns that node's statistics.
NodeStatistics simulate_two_bypasses(std::size_t station_count) {
  TestScenario scenario(2, station_count, 3);
  scenario.relay_buffer_bytes = 2 << 20;
  for (const std::size_t index : {0, 1, 2}) scenario.add_link(index / 2, scenario.get_station(index), {20_mbps, 5ms});
  for (int index = 0; index < 40; ++index) scenario.add_file(1, 400'000, /*start_s=*/4 + 0.2 * index);
  for (const char* const station : {"station-0", "station-1"})
    scenario.backhaul_rules.push_back({.end_a = station, .end_b = "ground-0", .rate = 0.2_mbps});
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 6'000'000, 0, fmt::format("t{}", index));
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  EXPECT_TRUE(has_kept_promises(record));
  return list_statistics(record, scenario.get_ground_node(0)).at(0);
}

TEST(GroundLinksTest, StationSendsNothingThroughANodeThatOtherStationsHaveDemoted) {
  const NodeStatistics node = simulate_two_bypasses(/*station_count=*/3);
  EXPECT_LT(node.redirected_symbols, 500U);
  EXPECT_LT(node.receiver.received_symbols, 12000U);
}

TEST(GroundLinksTest, TwoStationsOfManyDemoteNoNode) {
  EXPECT_GT(simulate_two_bypasses(/*station_count=*/16).receiver.received_symbols, 20000U);
}

TEST(GroundLinksTest, FilesAreDeliveredAlthoughTheLinkBetweenTheRegionsIsSlow) {
  TestScenario scenario = make_two_regions(1, 2);
  scenario.add_link(0, scenario.get_station(0));
  scenario.backhaul_rules.push_back({.end_a = "ground-0", .end_b = "ground-1", .rate = 0.1_mbps});
  for (int index = 0; index < 8; ++index) scenario.add_file(0, 2'000'000, 0, fmt::format("t{}", index));
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(get_last_receipt_s(record), 1.5 * to_seconds(ByteCount{16'000'000} / kTestLink.rate));
}

TEST(GroundLinksTest, StationDeliversTheSumOfItsPaths) {
  TestScenario scenario(1, 1, 8);
  scenario.relay_buffer_bytes = 64 << 20;
  scenario.add_link(0, scenario.get_station(0), {60_mbps, 5ms});
  for (int index = 0; index < 8; ++index)
    scenario.backhaul_rules.push_back(
        {.end_a = "station-0", .end_b = fmt::format("ground-{}", index), .rate = 20_mbps});
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 25'000'000, 0, fmt::format("t{}", index % 4));
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(get_last_receipt_s(record), to_seconds(ByteCount{300'000'000} / 60_mbps) / 0.8);
}

TEST(GroundLinksTest, ReceiveOnlyDownlinkGetsFeedbackThroughAnotherRegion) {
  TestScenario scenario = make_two_regions(2, 2);
  ScenarioLink& downlink = scenario.add_link(0, scenario.get_station(0));
  downlink.reverse_rate = Rate();
  downlink.is_planned = false;
  scenario.add_link(0, 1);
  scenario.add_link(1, scenario.get_station(1), {0.25_mbps, 5ms});
  scenario.add_file(0, 10'000'000);
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(get_last_receipt_s(record), 1.5 * to_seconds(ByteCount{10'000'000} / kTestLink.rate));
}

}  // namespace
}  // namespace crossflow
