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

}  // namespace
}  // namespace crossflow
