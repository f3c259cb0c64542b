// The finite CPU time of simulated nodes.
#include <gtest/gtest-spi.h>

#include "tests/testbed/scenario/sample_scenario.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

/// One core then handles 1 MB/s.
constexpr double kSlowSecondsPerGigabyte = 1000;

/// 10 MB, which the links deliver in 2 s. Only the test's own costs are significant.
TestScenario make_fast_scenario() {
  TestScenario scenario = make_chain_scenario({.rate = 50_mbps, .delay = 5ms});
  scenario.processors = {.step_time = 0us, .hop_s_per_gb = 0.01, .source_s_per_gb = 0, .ground_s_per_gb = 0.01};
  for (int index = 0; index < 10; ++index) scenario.add_file(0, 1'000'000);
  return scenario;
}

void set_core_count(Scenario& scenario, Role role, double core_count) {
  scenario.processors.core_counts[static_cast<std::size_t>(role)] = core_count;
}

double measure_last_receipt_s(const Scenario& scenario, bool has_payload = false) {
  const RunRecord record = Simulation(scenario, make_simulation_setup(scenario, {}, has_payload)).finish_run();
  EXPECT_TRUE(has_kept_promises(record));
  return record.scores.last_receipt_s.value();
}

TEST(ProcessorTest, ScenarioStatesCoresAndCosts) {
  const SampleScenario sample{.settings = "duration_s = 9\nstation_cores = 0.5\nstep_cpu_us = 7\nhop_cpu_s_per_gb = 4"};
  const ProcessorCosts costs = require_value(sample.read_files({.scale = 0.5})).processors;
  EXPECT_EQ(costs.core_counts, (std::array<std::optional<double>, 3>{std::nullopt, 0.5, std::nullopt}));
  EXPECT_EQ(costs.step_time, 7us);
  EXPECT_EQ(costs.hop_s_per_gb, 4);
  EXPECT_EQ(costs.ground_s_per_gb, ProcessorCosts().ground_s_per_gb);
  EXPECT_FALSE(SampleScenario{.settings = "duration_s = 9\nground_cores = 0"}.read_files({}));
}

TEST(ProcessorTest, CostsWithoutCoreCountsDelayNothing) {
  TestScenario scenario = make_fast_scenario();
  const double unlimited_s = measure_last_receipt_s(scenario);
  EXPECT_LT(unlimited_s, 2.5);
  scenario.processors.hop_s_per_gb = kSlowSecondsPerGigabyte;
  EXPECT_EQ(measure_last_receipt_s(scenario), unlimited_s);
}

TEST(ProcessorTest, RateOfARelayFollowsItsCoresWithAndWithoutPayload) {
  TestScenario scenario = make_fast_scenario();
  scenario.processors.hop_s_per_gb = kSlowSecondsPerGigabyte;
  set_core_count(scenario, Role::Satellite, 1);
  for (const bool has_payload : {true, false}) EXPECT_NEAR(measure_last_receipt_s(scenario, has_payload), 11.5, 1);
  set_core_count(scenario, Role::Satellite, 2);
  EXPECT_NEAR(measure_last_receipt_s(scenario), 5.8, 0.6);
}

TEST(ProcessorTest, SourceAndGroundPayTheirOwnCosts) {
  for (const Role role : {Role::Satellite, Role::Ground}) {
    TestScenario scenario = make_fast_scenario();
    set_core_count(scenario, role, 2);
    (role == Role::Ground ? scenario.processors.ground_s_per_gb : scenario.processors.source_s_per_gb) =
        kSlowSecondsPerGigabyte;
    EXPECT_NEAR(measure_last_receipt_s(scenario), 5.8, 0.8) << to_string(role);
  }
}

TEST(ProcessorTest, SourceRateIsACapacityForTheNodesAndTheScores) {
  TestScenario scenario = make_chain_scenario({.rate = 8_mbps, .delay = 5ms});
  scenario.duration_s = 10;
  scenario.drain_s = 0;
  scenario.must_drain = false;
  scenario.source_rate = 6_mbps;
  scenario.add_file(0, 100'000'000, /*start_s=*/0, "alpha");
  scenario.add_file(1, 100'000'000, /*start_s=*/0, "beta");
  scenario.policy["alpha"].fleet_terms.weight = 100;
  const RunRecord record = Simulation(scenario, make_simulation_setup(scenario, {}, false)).finish_run();
  double decoded_bytes = 0;
  for (const std::vector<TenantSecond>& tenants : record.scores.seconds) {
    EXPECT_NEAR(tenants.at(0).share, 750'000, 1000);
    decoded_bytes += tenants.at(0).decoded;
  }
  EXPECT_NEAR(decoded_bytes, 7'500'000, 500'000);
}

TEST(ProcessorTest, SourceExceedsItsRateOnAnIdleLink) {
  TestScenario scenario = make_fast_scenario();
  scenario.source_rate = 5_mbps;
  EXPECT_LT(measure_last_receipt_s(scenario), 2.5);
}

/// All ground nodes together have the cores for 0.68 of the eight downlinks.
double measure_overloaded_ground_efficiency(std::size_t ground_node_count) {
  constexpr NodeIndex kSatelliteCount = 8;
  TestScenario scenario(kSatelliteCount, kSatelliteCount, ground_node_count);
  scenario.scale = 0.01;
  scenario.relay_buffer_bytes = 1'340'000;
  scenario.drain_s = 0;
  scenario.must_drain = false;
  set_core_count(scenario, Role::Ground, 5.1 / static_cast<double>(ground_node_count));
  for (NodeIndex satellite = 0; satellite < kSatelliteCount; ++satellite) {
    scenario.add_link(satellite, scenario.get_station(satellite), {.rate = 25_mbps, .delay = 5ms, .loss = 0.02});
    for (int index = 0; index < 60; ++index) scenario.add_file(satellite, 2'000'000);
  }
  const RunRecord record = Simulation(scenario, make_simulation_setup(scenario, {}, false)).finish_run();
  EXPECT_TRUE(has_kept_promises(record));
  const double efficiency = record.scores.efficiency.value();
  testing::Test::RecordProperty(fmt::format("efficiency_{}", ground_node_count), std::to_string(efficiency));
  return efficiency;
}

// Each bypass of a node adds its load to the other nodes, which the stations then bypass too.
TEST(ProcessorTest, OverloadedGroundNodesKeepTheRateOfTheirCores) {
  EXPECT_GT(measure_overloaded_ground_efficiency(1), 0.6);
  const double efficiency = measure_overloaded_ground_efficiency(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(efficiency, 0.6), "efficiency");
}

TEST(ProcessorTest, ScaledByteCostsAsMuchAsTheBytesThatItRepresents) {
  Scenario scenario{.scale = 0.01, .processors = {.core_counts = {4}, .step_time = 4ms, .hop_s_per_gb = 2}};
  Processor processor(scenario, Role::Satellite, /*poll_interval=*/1ms);
  processor.charge_step({.received_bytes = 1'000'000, .sent_bytes = 1'000'000}, to_virtual_time(1));
  EXPECT_DOUBLE_EQ(processor.get_charged_seconds(), 0.204);
  EXPECT_NEAR(to_run_seconds(processor.get_next_step_time()), 1.05, 1e-6);
}

}  // namespace
}  // namespace crossflow
