// Whole fleets with one slow ground node of three.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "node/common/node.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

constexpr double kDurationSeconds = 40;

/// One satellite submits 10 files of 200 kB a second, which is 0.4 of its downlink.
TestScenario make_steady_scenario() {
  TestScenario scenario(1, 1, 3);
  scenario.duration_s = kDurationSeconds;
  scenario.add_link(0, scenario.get_station(0), {40_mbps, 5ms, 0.01});
  for (int index = 0; index < 10 * kDurationSeconds; ++index) scenario.add_file(0, 200'000, 0.1 * index);
  return scenario;
}

SimulationSetup make_setup(const Scenario& scenario) {
  SimulationSetup setup = make_simulation_setup(scenario, {}, /*has_payload=*/false);
  setup.description.checks_fairness = false;
  return setup;
}

/// Returns the fraction of the files from `start_s` on whose receipt took over a second.
double measure_late_fraction(const RunRecord& record, double start_s) {
  double count = 0;
  double late_count = 0;
  for (std::size_t row = 0; row < record.deliveries.size(); ++row) {
    const double submission_s = record.scenario.transfers[row].start_s;
    if (submission_s < start_s) continue;
    ++count;
    late_count += record.deliveries[row].acknowledged_s.value_or(1e9) > submission_s + 1 ? 1 : 0;
  }
  return late_count / count;
}

std::vector<ComponentFault> list_station_faults(Simulation& simulation, const TestScenario& scenario) {
  return simulation.get_hosts()[scenario.get_station(0)].get_node()->get_statistics().faults;
}

TEST(SlowGroundNodeTest, FilesAvoidANodeWithSlowWritesAndTheStationNamesIt) {
  const TestScenario scenario = make_steady_scenario();
  SimulationSetup setup = make_setup(scenario);
  setup.hosts[scenario.get_ground_node(0)].max_job_delay = 20s;
  Simulation simulation(scenario, std::move(setup));
  simulation.run_until(kDurationSeconds - 1);
  const std::vector<ComponentFault> faults = list_station_faults(simulation, scenario);
  ASSERT_EQ(faults.size(), 1U);
  EXPECT_TRUE(faults[0].message.starts_with(scenario.nodes[scenario.get_ground_node(0)].name));
  const RunRecord record = simulation.finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(measure_late_fraction(record, /*start_s=*/5), 0.03);
}

TEST(SlowGroundNodeTest, StoreThatIsSlowForAllNodesIsNoFaultOfANode) {
  TestScenario scenario = make_steady_scenario();
  scenario.store_speed = {.sync_latency = 200ms};
  Simulation simulation(scenario, make_setup(scenario));
  for (double time_s = 1; time_s < kDurationSeconds; ++time_s) {
    simulation.run_until(time_s);
    ASSERT_TRUE(list_station_faults(simulation, scenario).empty()) << time_s;
  }
}

/// Three large files go to one store, whose syncs take `sync_latency` for all three nodes.
TestScenario make_slow_store_scenario(Duration sync_latency, Rate rate = 100_mbps,
                                      std::uint64_t file_bytes = 100'000'000) {
  TestScenario scenario(1, 1, 3);
  scenario.seed = 1;
  scenario.duration_s = 100;
  scenario.store_speed = {.sync_latency = sync_latency};
  scenario.add_link(0, scenario.get_station(0), {rate, 5ms});
  for (int index = 0; index < 3; ++index) scenario.add_file(0, file_bytes);
  return scenario;
}

/// Returns for how many of the first 60 seconds the station reports a slow ground node.
int count_slow_node_seconds(const TestScenario& scenario) {
  Simulation simulation(scenario, make_setup(scenario));
  int second_count = 0;
  for (double time_s = 1; time_s <= 60; ++time_s) {
    simulation.run_until(time_s);
    if (std::ranges::count(list_station_faults(simulation, scenario), "ground node", &ComponentFault::component) > 0)
      ++second_count;
  }
  return second_count;
}

TEST(SlowGroundNodeTest, CommitOfALargeFileIsNoFaultOfItsNode) {
  EXPECT_EQ(count_slow_node_seconds(make_slow_store_scenario(200ms)), 0);
}

TEST(SlowGroundNodeTest, FirstAndLastWritesThatOverlapAreNoFaultOfTheirNode) {
  int fault_seconds = 0;
  for (const Rate rate : {200_mbps, 400_mbps}) {
    for (const Duration sync_latency : {500ms, 1000ms})
      fault_seconds += count_slow_node_seconds(make_slow_store_scenario(sync_latency, rate, 250'000'000));
  }
  EXPECT_EQ(fault_seconds, 0);
}

TEST(SlowGroundNodeTest, StationReportsANodeWithSlowSyncsUnderOnlyLargeFiles) {
  for (const std::uint64_t file_bytes : {12'000'000, 100'000'000}) {
    TestScenario scenario = make_slow_store_scenario(5ms, 400_mbps, file_bytes);
    for (std::uint64_t offset = 0; offset < 1'500'000'000; offset += file_bytes)
      scenario.add_file(0, file_bytes, to_seconds(offset / 300_mbps));
    scenario.slow_faults = {{0, 1000, /*is_store=*/false, scenario.get_ground_node(0), {.sync_latency = 300ms}}};
    EXPECT_GT(count_slow_node_seconds(scenario), 20) << file_bytes;
  }
}

/// The files start at `start_s`, and the ground nodes at 0.
std::uint64_t count_repair_symbols_with_slow_store(std::uint64_t seed, double start_s) {
  TestScenario scenario = make_slow_store_scenario(1500ms);
  scenario.seed = seed;
  for (auto& transfer : scenario.transfers) transfer.start_s = start_s;
  scenario.duration_s += start_s;
  scenario.relay_buffer_bytes = 2 << 20;
  SimulationSetup setup = make_setup(scenario);
  for (HostSettings& host : setup.hosts) host.node.max_store_backlog_bytes = 32 << 20;
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();
  EXPECT_TRUE(has_kept_promises(record));
  return list_statistics(record, 0).back().sender.repair_symbols;
}

TEST(SlowGroundNodeTest, BacklogOfAStoreThatIsSlowForAllNodesIsNotSentAgain) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed)
    EXPECT_EQ(count_repair_symbols_with_slow_store(seed, /*start_s=*/30), 0U) << seed;
}

TEST(SlowGroundNodeTest, BacklogIsNotSentAgainWhileASlowCatalogIsCreated) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed)
    EXPECT_EQ(count_repair_symbols_with_slow_store(seed, /*start_s=*/0), 0U) << seed;
}

TEST(SlowGroundNodeTest, SlowUplinkOfTheStationMovesNoStartedStreamAndIsNoFaultOfANode) {
  for (const Rate rate : {0.5_mbps, 4_mbps}) {
    TestScenario scenario(1, 1, 2);
    scenario.duration_s = 200;
    scenario.add_link(0, scenario.get_station(0), {20_mbps, 5ms});
    for (int index = 0; index < 8; ++index) scenario.add_file(0, rate * 10s);
    SimulationSetup setup = make_setup(scenario);
    for (SimulatedPort& port : std::span(setup.hosts[scenario.get_station(0)].ports).last(2)) {
      for (LinkInterval& interval : port.intervals) interval.conditions.rate = rate;
    }
    Simulation simulation(scenario, std::move(setup));
    for (double time_s = 1; time_s < 80; ++time_s) {
      simulation.run_until(time_s);
      ASSERT_TRUE(list_station_faults(simulation, scenario).empty()) << time_s;
    }
    for (const Delivery& delivery : simulation.finish_run().deliveries)
      EXPECT_LT(delivery.acknowledged_s.value(), 80 / 0.8) << rate / 1_mbps;
  }
}

TEST(SlowGroundNodeTest, UplinkThatSeveralNodesFillTogetherIsNoFaultOfANode) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    TestScenario scenario(1, 1, 4);
    scenario.seed = seed;
    scenario.backhaul_rate = 200_mbps;
    scenario.relay_buffer_bytes = 64 << 20;
    scenario.add_link(0, scenario.get_station(0), {200_mbps, 1ms});
    for (int index = 0; index < 8; ++index) scenario.add_file(0, 130'000'000, 0, fmt::format("t{}", index));
    SimulationSetup setup = make_setup(scenario);
    for (SimulatedPort& port : std::span(setup.hosts[scenario.get_station(0)].ports).last(4)) {
      for (LinkInterval& interval : port.intervals) interval.conditions.rate = 50_mbps;
    }
    Simulation simulation(scenario, std::move(setup));
    for (double time_s = 1; time_s < 40; ++time_s) {
      simulation.run_until(time_s);
      ASSERT_TRUE(list_station_faults(simulation, scenario).empty()) << "seed " << seed << " at " << time_s << " s";
    }
  }
}

TEST(SlowGroundNodeTest, RestartedSatelliteFindsTheSegmentsThatItHadSteered) {
  TestScenario scenario(1, 1, 3);
  scenario.add_link(0, scenario.get_station(0), {40_mbps, 5ms, 0.01});
  // Each tenant's file is half sent at the restart.
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 4'000'000, /*start_s=*/5, fmt::format("t{}", index));
  for (int index = 0; index < 50; ++index) scenario.add_file(0, 1000, 0.1 * index);
  scenario.faults = {{10, 0, FaultAction::Kill, 1}};
  SimulationSetup setup = make_setup(scenario);
  setup.hosts[scenario.get_ground_node(0)].max_job_delay = 60s;
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  std::uint64_t sent_symbols = 0;
  for (const NodeStatistics& process : list_statistics(record, 0))
    sent_symbols += process.sender.original_symbols + process.sender.repair_symbols;
  EXPECT_LT(static_cast<double>(sent_symbols * SymbolFormat().get_symbol_bytes()), 1.05 * 48e6);
}

TEST(SlowGroundNodeTest, SmallFilesThatWaitForASlowReceiverMoveBeforeTheStationBypassesIt) {
  TestScenario scenario = make_steady_scenario();
  scenario.transfers.resize(30);
  scenario.relay_buffer_bytes = 64 << 20;
  scenario.slow_faults = {{0, 1000, /*is_store=*/false, scenario.get_ground_node(0), {.receive_rate = 1_mbps}}};
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 300'000);
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  for (const Delivery& delivery : record.deliveries) EXPECT_LT(delivery.acknowledged_s.value(), 4);
}

TEST(SlowGroundNodeTest, StartedStreamsOfASlowReceiverDoNotBlockTheStation) {
  TestScenario scenario = make_steady_scenario();
  scenario.relay_buffer_bytes = 2 << 20;
  for (int index = 0; index < 6; ++index) scenario.add_file(0, 8'000'000, /*start_s=*/4, fmt::format("t{}", index));
  scenario.slow_faults = {{5, 1000, /*is_store=*/false, scenario.get_ground_node(0), {.receive_rate = 1_mbps}}};
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  // The downlink needs 17 s for the large files beside the small ones.
  for (std::size_t row = record.deliveries.size() - 6; row < record.deliveries.size(); ++row)
    EXPECT_LT(record.deliveries[row].acknowledged_s.value(), 4 + 17 + 5);
}

TEST(SlowGroundNodeTest, StationsThatBypassANodeAtDifferentTimesCauseFewRepairs) {
  TestScenario scenario(1, 3, 3);
  scenario.duration_s = kDurationSeconds;
  scenario.relay_buffer_bytes = 2 << 20;
  for (const std::size_t index : {0, 1, 2}) scenario.add_link(0, scenario.get_station(index), {40_mbps / 3, 5ms, 0.01});
  for (int index = 0; index < 10 * kDurationSeconds; ++index) scenario.add_file(0, 200'000, 0.1 * index);
  for (int index = 0; index < 6; ++index) scenario.add_file(0, 8'000'000, /*start_s=*/4, fmt::format("t{}", index));
  scenario.slow_faults = {{5, 1000, /*is_store=*/false, scenario.get_ground_node(0), {.receive_rate = 1_mbps}}};
  std::uint64_t repair_count = 0;
  for (scenario.seed = 21; scenario.seed <= 22; ++scenario.seed) {
    const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
    ASSERT_TRUE(has_kept_promises(record));
    repair_count += list_statistics(record, 0).back().sender.repair_symbols;
  }
  // It is 3,000 if all ground nodes demote the slow one, and 11,000 if each decides by its own queue.
  EXPECT_LT(repair_count, 6000U);
}

TEST(SlowGroundNodeTest, CongestionThatLeavesTheBufferFreeCausesNoBypass) {
  TestScenario scenario(1, 1, 4);
  scenario.add_link(0, scenario.get_station(0), {40_mbps, 5ms});
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 8'000'000, 0, fmt::format("t{}", index));
  scenario.relay_buffer_bytes = 128 << 20;
  scenario.slow_faults = {{2, 8, /*is_store=*/false, scenario.get_ground_node(0), {.receive_rate = 1_mbps}}};
  SimulationSetup setup = make_setup(scenario);
  setup.hosts[0].node.express_file_bytes = 0;
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  // Only the source's timeouts cause repairs.
  EXPECT_LT(list_statistics(record, 0).back().sender.repair_symbols, 1500U);
}

TEST(SlowGroundNodeTest, SegmentsLeaveTheBacklogOfANodeWithSlowWrites) {
  TestScenario scenario = make_slow_store_scenario(5ms, 1000_mbps);
  scenario.slow_faults = {{0, 1000, /*is_store=*/false, scenario.get_ground_node(0), {.write_rate = 8_mbps}}};
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  // The backhaul needs 25 s, and the slow node a second for each MB that it keeps.
  for (const Delivery& delivery : record.deliveries) EXPECT_LT(delivery.acknowledged_s.value(), 35);
}

}  // namespace
}  // namespace crossflow
