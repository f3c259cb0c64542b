// Whole nodes on thin uplinks, long links and an incomplete backhaul.
#include <algorithm>

#include "node/common/node.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

RunRecord run_without_payload(const Scenario& scenario) {
  SimulationSetup setup = make_simulation_setup(scenario, {}, /*has_payload=*/false);
  setup.description.checks_fairness = false;
  return Simulation(scenario, std::move(setup)).finish_run();
}

/// Returns the fraction of the link's capacity at which the first file was released.
double get_release_efficiency(const RunRecord& record, const LinkConditions& link) {
  const double ideal_s = to_seconds(record.scenario.transfers[0].size_bytes / (link.rate * (1 - link.loss)));
  return ideal_s / record.deliveries[0].released_s.value_or(1e9);
}

/// Returns when the last of `file_count` small files, submitted over `duration_s`, is acknowledged over 64 kbit/s.
double measure_last_receipt_s(int file_count, double duration_s) {
  TestScenario scenario(1, 1, 3);
  scenario.add_link(0, scenario.get_station(0), {100_mbps, 5ms, 0.02}).reverse_rate = 0.064_mbps;
  for (int index = 0; index < file_count; ++index) scenario.add_file(0, 2000, duration_s * index / file_count);
  const RunRecord record = run_without_payload(scenario);
  EXPECT_TRUE(has_kept_promises(record));
  double last_s = 0;
  for (const auto& delivery : record.deliveries) last_s = std::max(last_s, delivery.acknowledged_s.value_or(1e9));
  return last_s;
}

TEST(LinkCasesTest, FleetWithoutFilesEntersStandbyAndLeavesItForTheNextFile) {
  TestScenario scenario = make_chain_scenario({8_mbps, 10ms});
  scenario.duration_s = 310;
  scenario.add_file(0, 100'000, /*start_s=*/300.7);
  const RunRecord record = run_without_payload(scenario);
  EXPECT_LT(record.deliveries[0].released_s.value(), 300.7 + 0.3);
  // Without standby, the keepalives alone would be 600.
  EXPECT_LT(list_statistics(record, 1).at(0).ports.at(0).counters.sent_packets, 400);
}

TEST(LinkCasesTest, ThinUplinkCarries150ReceiptsASecondAlsoUnderOverload) {
  for (const double duration_s : {8.0, 2.0}) EXPECT_LT(measure_last_receipt_s(1200, duration_s), 8 + 1.5);
}

TEST(LinkCasesTest, DownlinkStaysFullOverAFourKilobitUplink) {
  const LinkConditions link{100_mbps, 5ms};
  TestScenario scenario(1, 1, 3);
  scenario.relay_buffer_bytes = 128 << 20;
  scenario.backhaul_rate = 1000_mbps;
  scenario.add_link(0, scenario.get_station(0), link).reverse_rate = 0.004_mbps;
  scenario.add_file(0, 300'000'000);
  const RunRecord record = run_without_payload(scenario);
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_GT(get_release_efficiency(record, link), 0.90);
}

TEST(LinkCasesTest, OnlyDownlinkOfASatelliteSendsThroughEveryFade) {
  const LinkConditions link{20_mbps, 5ms, /*loss=*/0.2, /*mean_fade=*/500ms};
  TestScenario scenario(1, 1, 3);
  scenario.relay_buffer_bytes = 128 << 20;
  scenario.add_link(0, scenario.get_station(0), link);
  scenario.add_file(0, 80'000'000);
  const RunRecord record = run_without_payload(scenario);
  ASSERT_TRUE(has_kept_promises(record));
  const ByteCount sent_bytes = list_statistics(record, 0).at(0).ports.at(0).counters.sent_bytes;
  EXPECT_GT(to_seconds(sent_bytes / link.rate) / record.deliveries[0].released_s.value(), 0.95);
}

TEST(LinkCasesTest, StatusSaysWhileTheRelayBufferLimitsThroughput) {
  for (const ByteCount buffer_bytes : {1 << 20, 8 << 20}) {
    TestScenario scenario(1, 1, 1);
    scenario.relay_buffer_bytes = buffer_bytes;
    scenario.add_link(0, scenario.get_station(0), {20_mbps, 250ms, 0.05});
    scenario.add_file(0, 20'000'000);
    scenario.add_file(0, 1, /*start_s=*/29);
    Simulation simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false));
    simulation.run_until(6);
    const NodeStatistics busy = simulation.get_hosts()[0].get_report()->node;
    EXPECT_EQ(busy.faults.size(), buffer_bytes == 1 << 20 ? 1 : 0) << busy.required_relay_buffer_bytes;
    simulation.run_until(28);
    EXPECT_TRUE(simulation.get_hosts()[0].get_report()->node.faults.empty());
  }
}

TEST(LinkCasesTest, StationsThatEachMissAGroundNodeLoseNoGoodput) {
  TestScenario scenario(1, 3, 3);
  for (std::size_t index = 0; index < 3; ++index) scenario.add_link(0, scenario.get_station(index));
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 2'500'000);
  SimulationSetup setup = make_simulation_setup(scenario);
  setup.hosts[0].node.express_file_bytes = 0;
  for (std::size_t index = 0; index < 3; ++index)
    setup.hosts[scenario.get_ground_node(index)].ports[index].intervals.clear();
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();

  ASSERT_TRUE(has_kept_promises(record));
  const double ideal_s = to_seconds(ByteCount{30'000'000} / (3 * kTestLink.rate * (1 - kTestLink.loss)));
  for (const auto& delivery : record.deliveries) EXPECT_LT(delivery.acknowledged_s, ideal_s / 0.88);
  EXPECT_EQ(list_statistics(record, 0).at(0).sender.repair_symbols, 0U);
  EXPECT_GT(list_statistics(record, scenario.get_ground_node(0)).at(0).redirected_symbols, 0U);
}

TEST(LinkCasesTest, ChainOfThreeStationsCausesNoRepair) {
  TestScenario scenario(1, 3, 4);
  for (const std::size_t index : {0, 1}) scenario.add_link(0, scenario.get_station(index));
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 2'500'000);
  SimulationSetup setup = make_simulation_setup(scenario, {}, /*has_payload=*/false);
  setup.hosts[0].node.express_file_bytes = 0;
  // The stations reach the ground nodes {0}, {0, 1} and {1, 2, 3}.
  for (const auto& [station, ground_node] : {std::pair(0, 1), {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 0}})
    setup.hosts[scenario.get_ground_node(ground_node)].ports[station].intervals.clear();
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();
  EXPECT_EQ(list_statistics(record, 0).at(0).sender.acknowledged_files, 12U);
  EXPECT_EQ(list_statistics(record, 0).at(0).sender.repair_symbols, 0U);
}

TEST(LinkCasesTest, SlowStationDoesNotLimitAnotherThatSharesAGroundNode) {
  TestScenario scenario(1, 2, 5);
  scenario.duration_s = 200;
  scenario.relay_buffer_bytes = 1 << 20;
  scenario.add_link(0, scenario.get_station(0), {.rate = 4_mbps, .delay = 5ms});
  for (int index = 0; index < 60; ++index) scenario.add_file(0, 1'000'000);
  SimulationSetup setup = make_simulation_setup(scenario, {}, /*has_payload=*/false);
  // The stations reach the ground nodes {0, 1, 2} and {2, 3, 4}.
  for (const auto& [station, ground_node] : {std::pair(0, 3), {0, 4}, {1, 0}, {1, 1}})
    setup.hosts[scenario.get_ground_node(ground_node)].ports[station].intervals.clear();
  for (SimulatedPort& port : setup.hosts[scenario.get_station(1)].ports) {
    for (LinkInterval& interval : port.intervals) interval.conditions.rate = 0.2_mbps;
  }
  Simulation simulation(scenario, std::move(setup));
  const auto count_acknowledged_bytes = [&](double time_s) {
    simulation.run_until(time_s);
    return static_cast<double>(simulation.get_hosts()[0].get_node()->get_statistics().sender.acknowledged_bytes);
  };
  const double initial_bytes = count_acknowledged_bytes(10);
  const double rate_mbps = (count_acknowledged_bytes(70) - initial_bytes) * 8e-6 / 60;
  EXPECT_GT(rate_mbps, 3);
}

TEST(ReceiveOnlyStationTest, FeedbackTakesACrosslinkAndAnotherStation) {
  const LinkConditions link{40_mbps, 5ms, 0.05};
  TestScenario scenario(2, 2, 2);
  scenario.relay_buffer_bytes = 16 << 20;
  ScenarioLink& downlink = scenario.add_link(0, scenario.get_station(0), link);
  downlink.reverse_rate = Rate();
  downlink.is_planned = false;
  scenario.add_link(0, 1);
  scenario.add_link(1, scenario.get_station(1), {0.25_mbps, 5ms, 0.05});
  scenario.add_file(0, 100'000'000);
  Simulation simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false));
  simulation.run_until(15);
  const LinkCounters station = simulation.get_hosts()[scenario.get_station(0)].get_report()->node.ports.at(0).counters;
  const Rate goodput =
      Rate::from_bytes_and_duration((station.received_data_packets - station.non_innovative_packets) * 1408, 15s);
  EXPECT_GT(goodput / (link.rate * (1 - link.loss)), 0.92);
  EXPECT_TRUE(has_kept_promises(simulation.finish_run()));
}

/// A receive-only pass until 15 s, and a contact with an uplink from 20 s.
TestScenario make_open_loop_scenario() {
  TestScenario scenario(1, 2, 2);
  ScenarioLink& downlink = scenario.add_link(0, scenario.get_station(0));
  downlink.reverse_rate = Rate();
  downlink.end_s = 15;
  scenario.add_link(0, scenario.get_station(1)).start_s = 20;
  for (int index = 0; index < 10; ++index) scenario.add_file(0, 1'210'000);  // 0.85 of the pass.
  return scenario;
}

TEST(ReceiveOnlyStationTest, SatelliteSendsByItsPlanAndCollectsReceiptsLater) {
  const TestScenario scenario = make_open_loop_scenario();
  for (const bool has_payload : {true, false}) {
    const RunRecord record = Simulation(scenario, make_simulation_setup(scenario, {}, has_payload)).finish_run();
    ASSERT_TRUE(has_kept_promises(record));
    EXPECT_GE(std::ranges::count_if(record.deliveries, [](const auto& delivery) { return delivery.released_s < 15; }),
              8);
    for (const auto& delivery : record.deliveries) EXPECT_GT(delivery.acknowledged_s, 20);
    EXPECT_LT(list_statistics(record, 0).at(0).ports.at(1).counters.sent_data_packets, 40U);
  }
}

TEST(ReceiveOnlyStationTest, RestartedStationJoinsThePassAgain) {
  TestScenario scenario = make_open_loop_scenario();
  scenario.faults.push_back(
      {.at_s = 2, .node = scenario.get_station(0), .action = FaultAction::Kill, .duration_s = 0.5});
  const RunRecord record = Simulation(scenario, make_audited_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_GT(list_statistics(record, scenario.get_station(0)).at(1).ports.at(0).counters.received_data_packets, 5000U);
}

}  // namespace
}  // namespace crossflow
