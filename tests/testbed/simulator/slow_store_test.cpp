// Whole fleets with one slow store of three.
#include "node/common/node.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kLargeFileCount = 6;
constexpr std::size_t kGroundNodeCount = 4;

/// The downlink needs 19 s for six large files, and the slow store 32 s for each. Small files arrive throughout.
class SlowStoreFleetTest : public testing::Test {
 protected:
  SlowStoreFleetTest() {
    scenario_.duration_s = 30;
    scenario_.drain_s = 200;
    scenario_.add_link(0, scenario_.get_station(0), {44_mbps, 5ms, 0.01});
    scenario_.stores = {{"slow", {.write_rate = 4_mbps}}, {"second", {}}, {"third", {}}};
    for (std::size_t index = 0; index < kLargeFileCount; ++index) scenario_.add_file(0, 16'000'000);
    for (int index = 0; index < 100; ++index) scenario_.add_file(0, 20'000, /*start_s=*/5 + 0.25 * index);
  }

  [[nodiscard]] SimulationSetup make_setup() const {
    SimulationSetup setup = make_simulation_setup(scenario_, {}, /*has_payload=*/false);
    setup.description.checks_fairness = false;
    for (HostSettings& host : setup.hosts) {
      host.node.min_segment_bytes = host.node.express_file_bytes = 128 << 10;
      host.node.striped_file_bytes = 1'000'000;
      host.node.max_store_backlog_bytes = 1'000'000;
    }
    return setup;
  }

  TestScenario scenario_{1, 1, kGroundNodeCount};
};

TEST_F(SlowStoreFleetTest, DownlinkStaysBusyAndSmallFilesAreAcknowledgedAtOnce) {
  Simulation simulation(scenario_, make_setup());
  simulation.run_until(28);
  std::set<std::string> fault_components;
  std::uint64_t received_symbols = 0;
  for (std::size_t index = 0; index < kGroundNodeCount; ++index) {
    const NodeStatistics statistics =
        simulation.get_hosts()[scenario_.get_ground_node(index)].get_node()->get_statistics();
    for (const ComponentFault& fault : statistics.faults) fault_components.insert(fault.component);
    received_symbols += statistics.receiver.received_symbols;
  }
  EXPECT_EQ(fault_components, std::set<std::string>{"slow store 0"});
  EXPECT_GT(received_symbols * SymbolFormat().get_symbol_bytes(), kLargeFileCount * 16'000'000);
  EXPECT_TRUE(simulation.get_hosts()[scenario_.get_station(0)].get_node()->get_statistics().faults.empty());

  const RunRecord record = simulation.finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_EQ(list_statistics(record, 0).at(0).sender.repair_symbols, 0);
  for (std::size_t row = kLargeFileCount; row < record.deliveries.size(); ++row)
    EXPECT_LT(record.deliveries[row].acknowledged_s.value() - scenario_.transfers[row].start_s, 1) << row;
}

TEST(StalledStoreTest, FilesMoveToAnotherStoreAndLaterOnesAvoidIt) {
  for (const std::uint64_t striped_file_bytes : {1'000'000, 100'000'000}) {
    TestScenario scenario(1, 1, kGroundNodeCount);
    scenario.duration_s = 100;
    scenario.add_link(0, scenario.get_station(0), {44_mbps, 5ms, 0.01});
    scenario.stores = {{"stalled", {}}, {"second", {}}, {"third", {}}};
    scenario.slow_faults.push_back({3, 90, /*is_store=*/true, 0, {.write_rate = 0.001_mbps}});
    for (int index = 0; index < 15; ++index) scenario.add_file(0, 8'000'000, /*start_s=*/2 * index);
    SimulationSetup setup = make_simulation_setup(scenario);
    setup.description.checks_fairness = false;
    for (HostSettings& host : setup.hosts) {
      host.node.min_segment_bytes = host.node.express_file_bytes = 128 << 10;
      host.node.striped_file_bytes = striped_file_bytes;
    }
    const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();
    ASSERT_TRUE(has_kept_promises(record));
    std::vector<double> durations_s;
    for (std::size_t row = 0; row < record.deliveries.size(); ++row)
      durations_s.push_back(record.deliveries[row].acknowledged_s.value() - scenario.transfers[row].start_s);
    const auto delayed_count = std::ranges::count_if(durations_s, [](double seconds) { return seconds > 5; });
    EXPECT_GE(delayed_count, 1) << testing::PrintToString(durations_s);
    EXPECT_LE(delayed_count, 2) << testing::PrintToString(durations_s);
    EXPECT_LT(std::ranges::max(durations_s), 12) << testing::PrintToString(durations_s);
  }
}

}  // namespace
}  // namespace crossflow
