// Fleets in which the mesh is known to miss a promise. Each test states the right result, and is expected to fail.
#include <gtest/gtest-spi.h>

#include "node/common/node.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

TEST(ShareLimitsTest, SmallRelayBuffersLeaveEachTenantItsShare) {
  TestScenario scenario = make_grid_scenario(100'000'000);
  scenario.relay_buffer_bytes = 64 << 10;
  scenario.duration_s = 62;
  scenario.drain_s = 0;
  scenario.must_drain = false;
  const RunRecord record =
      Simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false)).finish_run();
  const double ratio = record.scores.worst_window.value().ratio;
  RecordProperty("ratio", fmt::format("{:.3f}", ratio));
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(ratio, 0.8), "ratio");
}

TEST(ShareLimitsTest, FileThatArrivesBeforeTheLastSecondOfAWindowCostsNoShare) {
  TestScenario scenario(4, 1, 1);
  scenario.add_link(0, scenario.get_station(0), {40_mbps, 10ms});
  for (const NodeIndex node : {1, 2, 3}) scenario.add_link(0, node, {node == 1 ? 0.5_mbps : 100_mbps, 150ms});
  scenario.add_file(3, 1'000'000'000, /*start_s=*/0, "alpha");
  // The first file is a backlog for over half of the window. The second one is owed more than that in one second.
  scenario.add_file(1, 2'200'000, /*start_s=*/5, "beta");
  scenario.add_file(2, 100'000'000, /*start_s=*/60.95, "beta");
  scenario.duration_s = 62;
  scenario.drain_s = 3;
  scenario.must_drain = false;
  const RunRecord record =
      Simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false)).finish_run();
  const double ratio = record.scores.worst_window.value().ratio;
  RecordProperty("ratio", fmt::format("{:.3f}", ratio));
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(ratio, 0.8), "ratio");
}

TEST(ShareLimitsTest, RetransmissionsOnALossyChainCauseNoElection) {
  constexpr NodeIndex kSatelliteCount = 16;
  TestScenario scenario(kSatelliteCount, 1, 1);
  const LinkConditions conditions{.rate = 2_mbps, .delay = 1ms, .loss = 0.2};
  for (NodeIndex node = 0; node < kSatelliteCount; ++node) scenario.add_link(node, node + 1, conditions);
  scenario.add_file(0, 100'000'000);
  std::uint64_t change_count = 0;
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed) {
    Simulation simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false));
    const auto count_changes = [&](double time_s) {
      simulation.run_until(time_s);
      return simulation.get_hosts()[kSatelliteCount - 1].get_node()->get_statistics().control.coordinator_changes;
    };
    const std::uint64_t initial_count = count_changes(10);
    change_count += count_changes(50) - initial_count;
  }
  EXPECT_LE(change_count, 52U);  // Over 50 sets of four seeds, the mean is 22 and the maximum 38.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(change_count, 0U), "change_count");
}

TEST(ShareLimitsTest, StationsWithOneCommonGroundNodeCauseNoRepair) {
  TestScenario scenario(1, 2, 3);
  for (const std::size_t index : {0, 1}) scenario.add_link(0, scenario.get_station(index));
  for (int index = 0; index < 12; ++index) scenario.add_file(0, 2'500'000);
  SimulationSetup setup = make_simulation_setup(scenario);
  setup.hosts[0].node.express_file_bytes = 0;
  for (const std::size_t index : {0, 1}) setup.hosts[scenario.get_ground_node(index)].ports[index].intervals.clear();
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();

  ASSERT_TRUE(has_kept_promises(record));
  const std::uint64_t repair_symbols = list_statistics(record, 0).at(0).sender.repair_symbols;
  EXPECT_EQ(repair_symbols, 0U);
}

TEST(ShareLimitsTest, StationsWithoutACommonGroundNodeCauseNoRepair) {
  TestScenario scenario(1, 2, 2);
  for (const std::size_t index : {0, 1}) scenario.add_link(0, scenario.get_station(index));
  scenario.add_file(0, 11'000'000);
  SimulationSetup setup = make_simulation_setup(scenario, {}, /*has_payload=*/false);
  for (const std::size_t index : {0, 1}) setup.hosts[scenario.get_ground_node(index)].ports[index].intervals.clear();
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();
  const std::uint64_t repair_symbols = list_statistics(record, 0).at(0).sender.repair_symbols;
  RecordProperty("repair_symbols", std::to_string(repair_symbols));
  EXPECT_EQ(repair_symbols, 0U);
}

}  // namespace
}  // namespace crossflow
