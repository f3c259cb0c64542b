// The finite speed of simulated spools and stores.
#include "tests/testbed/scenario/sample_scenario.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

TEST(StorageSpeedTest, StatedRatesScaleAndDefaultsFollowTheLinks) {
  const SampleScenario stated{.settings =
                                  "duration_s = 9\nintake_rate_mbps = 80\nstore_rate_mbps = 40\nstore_sync_ms = 10"};
  const Scenario scaled = require_value(stated.read_files({.scale = 0.5}));
  EXPECT_EQ(scaled.spool_speed.value().rate, 40_mbps);
  EXPECT_EQ(scaled.store_speed.value().rate, 20_mbps);
  EXPECT_EQ(scaled.store_speed.value().sync_latency, 10ms);

  EXPECT_EQ(load_scenario({}).store_speed.value().rate, StorageSpeed().rate);
  const Scenario fast = load_scenario({.links = "0,9,near,4,gs,0,1e5,,5,0\n0,9,far,4,gs,1,1e5,,5,0"});
  EXPECT_EQ(fast.spool_speed.value().rate, 1'000'000_mbps);
  EXPECT_EQ(fast.store_speed.value().rate, 400'000_mbps);
}

TEST(StorageSpeedTest, ConcurrentSubmissionsShareTheIntakeAndOnboardFilesNeedNone) {
  TestScenario scenario = make_chain_scenario();
  scenario.spool_speed = {.rate = 0.8_mbps};
  scenario.add_file(0, 1'000'000, /*start_s=*/0);
  scenario.add_file(0, 300'000, /*start_s=*/1);
  scenario.add_file(0, 50'000, /*start_s=*/2);
  const RunRecord record = Simulation(scenario, make_simulation_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(record.deliveries[0].accepted_s.value(), 0);
  EXPECT_NEAR(record.deliveries[1].accepted_s.value(), 4.5, 0.05);
  EXPECT_NEAR(record.deliveries[2].accepted_s.value(), 3, 0.05);
}

TEST(StorageSpeedTest, StoreRateDelaysTheReceiptWithAndWithoutPayload) {
  TestScenario scenario = make_chain_scenario();
  scenario.store_speed = {.rate = 0.4_mbps};
  scenario.add_file(0, 200'000);
  for (const bool has_payload : {true, false}) {
    const RunRecord record = Simulation(scenario, make_simulation_setup(scenario, {}, has_payload)).finish_run();
    ASSERT_TRUE(has_kept_promises(record));
    EXPECT_NEAR(record.deliveries[0].acknowledged_s.value(), 4.5, 0.5);
  }
}

TEST(StorageSpeedTest, SyncsDelayTheAcceptanceAndTheReceipt) {
  TestScenario scenario = make_chain_scenario();
  scenario.spool_speed = scenario.store_speed = {.sync_latency = 1s};
  scenario.add_file(0, 1000, /*start_s=*/1);
  const RunRecord record = Simulation(scenario, make_simulation_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  const Delivery& delivery = record.deliveries[0];
  EXPECT_GE(delivery.accepted_s.value(), 2);
  EXPECT_GE(delivery.acknowledged_s.value(), delivery.accepted_s.value() + 2);
}

/// 40 files of 50 kB, which the links deliver within a second.
TestScenario make_fast_scenario() {
  TestScenario scenario(1, 1, 3);
  scenario.add_link(0, scenario.get_station(0), {.rate = 50_mbps, .delay = 5ms});
  for (int index = 0; index < 40; ++index) scenario.add_file(0, 50'000);
  return scenario;
}

double measure_last_receipt_s(const Scenario& scenario, bool has_payload = false) {
  const RunRecord record = Simulation(scenario, make_simulation_setup(scenario, {}, has_payload)).finish_run();
  EXPECT_TRUE(has_kept_promises(record));
  return record.scores.last_receipt_s.value();
}

TEST(StorageSpeedTest, GroundNodesShareTheRateOfAStore) {
  TestScenario scenario = make_fast_scenario();
  EXPECT_LT(measure_last_receipt_s(scenario), 1.5);
  scenario.stores = {{"only", {.write_rate = 2_mbps}}};
  for (const bool has_payload : {true, false}) EXPECT_NEAR(measure_last_receipt_s(scenario, has_payload), 8.5, 0.5);
  scenario.stores.push_back({"second", {.write_rate = 2_mbps}});
  EXPECT_NEAR(measure_last_receipt_s(scenario), 5, 1);
}

TEST(StorageSpeedTest, BusyStoreIsNotSlowBecauseOfTheScale) {
  const auto count_restarted_segments = [](double scale) {
    TestScenario scenario(1, 1, 2);
    scenario.add_link(0, scenario.get_station(0), {.rate = 20_mbps, .delay = 5ms});
    scenario.stores = {{"first", {.write_rate = 4_mbps}}, {"second", {.write_rate = 4_mbps}}};
    scenario.add_file(0, 20'000'000);
    for (int second = 0; second < 20; ++second) scenario.add_file(0, 1000, second);
    scenario.scale = 0.01;
    SimulationSetup setup = make_simulation_setup(scenario, {}, /*has_payload=*/false);
    scenario.scale = scale;  // Both runs have the same node settings.
    const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();
    return list_statistics(record, 0).back().sender.restarted_segments;
  };
  EXPECT_GT(count_restarted_segments(1), 0U);
  EXPECT_EQ(count_restarted_segments(0.01), 0U);
}

TEST(StorageSpeedTest, SlowFaultEndsForWritesThatAreWaiting) {
  for (const bool is_store : {true, false}) {
    TestScenario scenario = make_fast_scenario();
    for (std::size_t index = 0; index < (is_store ? 1 : 3); ++index)
      scenario.slow_faults.push_back(
          {0, 6, is_store, is_store ? index : scenario.get_ground_node(index), {.write_rate = 0.01_mbps}});
    EXPECT_NEAR(measure_last_receipt_s(scenario), 6.5, 0.5);
  }
}

TEST(StorageSpeedTest, SlowReceiverLimitsTheRateWithAndWithoutPayload) {
  TestScenario scenario = make_fast_scenario();
  scenario.slow_faults = {{0, 100, /*is_store=*/false, scenario.get_station(0), {.receive_rate = 4_mbps}}};
  for (const bool has_payload : {true, false}) EXPECT_GT(measure_last_receipt_s(scenario, has_payload), 4);
}

}  // namespace
}  // namespace crossflow
