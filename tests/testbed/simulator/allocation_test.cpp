// The allocation in whole simulated fleets, on workloads at the edges of its design.
#include <gtest/gtest-spi.h>

#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

LinkConditions make_link(Rate rate) { return {.rate = rate, .delay = 5ms, .loss = 0.02}; }

RunRecord run_without_payload(const Scenario& scenario) {
  return Simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false)).finish_run();
}

void expect_scores(TestScenario& scenario, double min_efficiency, double min_share_ratio) {
  scenario.duration_s = 62;
  scenario.drain_s = 0;
  scenario.must_drain = false;
  const RunRecord record = run_without_payload(scenario);
  EXPECT_TRUE(has_kept_promises(record));
  EXPECT_GT(record.scores.efficiency, min_efficiency);
  ASSERT_TRUE(record.scores.worst_window.has_value());
  EXPECT_GT(record.scores.worst_window.value().ratio, min_share_ratio);
}

/// Satellite 0 has a downlink of `direct_rate`, and a faster one through satellite 1.
TestScenario make_detour_scenario(Rate direct_rate) {
  TestScenario scenario(2, 2, 1);
  scenario.add_link(0, scenario.get_station(0), make_link(direct_rate));
  scenario.add_link(0, 1, make_link(50_mbps));
  scenario.add_link(1, scenario.get_station(1), make_link(16_mbps));
  return scenario;
}

TEST(AllocationTest, ABacklogOfSmallFilesUsesEveryDownlink) {
  TestScenario scenario = make_detour_scenario(4_mbps);
  for (int index = 0; index < 90; ++index) scenario.add_file(0, 2'000'000);
  expect_scores(scenario, 0.945, 0.94);
}

TEST(AllocationTest, ANearbySlowDownlinkDelaysNoFile) {
  for (const std::uint64_t size : {2'000'000, 20'000'000}) {
    TestScenario scenario = make_detour_scenario(0.25_mbps);
    scenario.add_file(0, size, /*start_s=*/2);
    EXPECT_LT(run_without_payload(scenario).deliveries[0].released_s.value(), 2 + 0.6 + to_seconds(size / 15_mbps));
  }
}

TEST(AllocationTest, AFileBehindASlowLinkEndsWithItsTenantsShorterFiles) {
  TestScenario scenario = make_chain_scenario(make_link(20_mbps));
  scenario.links.front().conditions.rate = 4_mbps;
  scenario.add_file(0, 4_mbps * 30s);
  for (int index = 0; index < 50; ++index) scenario.add_file(1, 16_mbps * 30s / 50);
  // The links need 32 s. The oldest file's eighth alone would end this one after 40 s.
  EXPECT_LT(run_without_payload(scenario).deliveries[0].released_s.value(), 36);
}

TEST(AllocationTest, AShareThatASlowDiskCannotUseMovesToAnotherSatellite) {
  for (const double max_read_delay_s : {1.0, 100.0}) {
    TestScenario scenario(3, 1, 1);
    for (const NodeIndex source : {0, 1}) scenario.add_link(source, 2, make_link(20_mbps));
    scenario.add_link(2, scenario.get_station(0), make_link(16_mbps));
    scenario.add_file(0, 70'000'000);
    for (const char* tenant : {"alpha", "beta"}) scenario.add_file(1, 140'000'000, 0, tenant);
    scenario.duration_s = 62;
    scenario.drain_s = 0;
    scenario.must_drain = false;
    SimulationSetup setup = make_simulation_setup(scenario, {}, /*has_payload=*/true);
    setup.faults.push_back({.kind = FaultKind::SlowDisk, .duration = 100s, .magnitude = max_read_delay_s});
    const RunScores scores = Simulation(scenario, std::move(setup)).finish_run().scores;
    EXPECT_GT(scores.efficiency, 0.92) << max_read_delay_s;
    EXPECT_GT(scores.worst_window.value().ratio, 0.9) << max_read_delay_s;
  }
}

TEST(AllocationTest, ATenantRegainsItsShareAfterItsDiskRecovers) {
  TestScenario scenario(3, 1, 1);
  for (const NodeIndex source : {0, 1}) scenario.add_link(source, 2, make_link(20_mbps));
  scenario.add_link(2, scenario.get_station(0), make_link(16_mbps));
  scenario.add_file(0, 70'000'000, 0, "alpha");
  scenario.add_file(1, 70'000'000, 0, "beta");
  scenario.drain_s = 0;
  scenario.must_drain = false;
  SimulationSetup setup = make_simulation_setup(scenario, {}, /*has_payload=*/true);
  setup.faults.push_back({.kind = FaultKind::SlowDisk, .duration = 15s, .magnitude = 3});
  const RunScores scores = Simulation(scenario, std::move(setup)).finish_run().scores;
  const auto compute_share_ratio = [&](std::size_t first_second) {
    double decoded_bytes = 0;
    for (const std::vector<TenantSecond>& tenants : std::span(scores.seconds).subspan(first_second, 10))
      decoded_bytes += tenants.at(0).decoded;
    return decoded_bytes / static_cast<double>(8_mbps * 10s);
  };
  EXPECT_LT(compute_share_ratio(5), 0.5);
  EXPECT_GT(compute_share_ratio(20), 0.9);
}

/// From second 2, the relay on the shorter of two paths reads its socket at `receive_rate`.
double measure_efficiency_with_slow_relay(Rate receive_rate, Rate downlink_rate) {
  TestScenario scenario(4, 1, 1);
  for (const auto& [from, to] : {std::pair<NodeIndex, NodeIndex>(0, 1), {1, 3}})
    scenario.add_link(from, to, make_link(2500_mbps));
  for (const auto& [from, to] : {std::pair<NodeIndex, NodeIndex>(0, 2), {2, 3}})
    scenario.add_link(from, to, {.rate = 2500_mbps, .delay = 20ms, .loss = 0.02});
  scenario.add_link(3, scenario.get_station(0), make_link(downlink_rate));
  scenario.backhaul_rate = 10'000_mbps;
  scenario.relay_buffer_bytes = 128 << 20;
  scenario.add_file(0, 4'000'000'000);
  scenario.slow_faults.push_back({.at_s = 2, .duration_s = 100, .index = 1, .limit = {.receive_rate = receive_rate}});
  scenario.duration_s = 20;
  scenario.drain_s = 0;
  scenario.must_drain = false;
  const double efficiency = run_without_payload(scenario).scores.efficiency.value();
  testing::Test::RecordProperty("efficiency", std::to_string(efficiency));
  return efficiency;
}

TEST(AllocationTest, DataTakesADetourAroundARelayThatReadsItsSocketSlowly) {
  EXPECT_GT(measure_efficiency_with_slow_relay(200_mbps, 1000_mbps), 0.8);
}

// The relay's allocations wait in its socket for 2.7 s, and the rounds reserve the downlink for its queue.
TEST(AllocationTest, RelayWithSecondsOfDataInItsSocketLeavesTheDownlinkToOthers) {
  const double efficiency = measure_efficiency_with_slow_relay(50_mbps, 500_mbps);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(efficiency, 0.8), "efficiency");
}

TEST(AllocationTest, ASlowCoreLengthensTheRounds) {
  const auto count_rounds = [](double core_slowdown) {
    TestScenario scenario = make_grid_scenario(/*bytes_per_flow=*/50'000'000);
    scenario.duration_s = 10;
    scenario.drain_s = 0;
    scenario.core_slowdown = core_slowdown;
    return list_statistics(run_without_payload(scenario), 0).at(0).control.coordinated_rounds;
  };
  EXPECT_LT(count_rounds(10'000), count_rounds(1) / 2);
}

TEST(AllocationTest, AHundredSlowTenantsGetTheirShares) {
  TestScenario scenario = make_chain_scenario(make_link(20_mbps));
  for (NodeIndex index = 0; index < 100; ++index)
    scenario.add_file(index % 2, 20'000'000, 0, fmt::format("t{}", index));
  expect_scores(scenario, 0.945, 0.93);
}

TEST(AllocationTest, SmallFilesOnEverySatelliteOfAnIdleFleetLeaveALaterTenantItsShare) {
  constexpr NodeIndex kSatelliteCount = 30;
  TestScenario scenario(kSatelliteCount, 1, 1);
  scenario.add_link(0, scenario.get_station(0), make_link(1_mbps));
  for (NodeIndex satellite = 1; satellite < kSatelliteCount; ++satellite) {
    scenario.add_link(satellite - 1, satellite, {.rate = 30_mbps, .delay = 1ms, .loss = 0.01});
    for (int index = 0; index < 20; ++index) scenario.add_file(satellite, 20'000, /*start_s=*/10, "alpha");
  }
  scenario.add_file(1, 100'000'000, /*start_s=*/12, "beta");
  expect_scores(scenario, 0.92, 0.85);
}

TEST(AllocationTest, AMinimumRateCountsUdpPayload) {
  TestScenario scenario = make_chain_scenario(make_link(10_mbps));
  for (const char* tenant : {"alpha", "beta"}) scenario.add_file(1, 100'000'000, 0, tenant);
  scenario.policy["alpha"].fleet_terms.min_rate = 9_mbps;
  expect_scores(scenario, 0.945, 0.85);
}

constexpr int kSeedsPerTest = 30;

/// The parameter is the first of kSeedsPerTest consecutive seeds.
class MinimumRateSeedsTest : public testing::TestWithParam<int> {};

TEST_P(MinimumRateSeedsTest, SmallShareBesideALargeMinimumRateIsMetInEveryRun) {
  TestScenario scenario = make_chain_scenario(make_link(10_mbps));
  for (const char* tenant : {"alpha", "beta"}) scenario.add_file(1, 100'000'000, 0, tenant);
  scenario.policy["alpha"].fleet_terms.min_rate = 9_mbps;
  scenario.duration_s = 62;
  scenario.must_drain = false;
  scenario.seed = static_cast<std::uint64_t>(GetParam());
  for (int run = 0; run < kSeedsPerTest; ++run, ++scenario.seed)
    EXPECT_GE(run_without_payload(scenario).scores.worst_window.value().ratio, 0.8) << "seed " << scenario.seed;
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, MinimumRateSeedsTest, testing::Range(1, 301, kSeedsPerTest),
                         testing::PrintToStringParamName());

TEST(AllocationTest, ATenantsWeightIsSplitBetweenUnconnectedSatellites) {
  TestScenario scenario(3, 3, 2);
  for (NodeIndex index = 0; index < 3; ++index) {
    scenario.add_link(index, scenario.get_station(index), make_link(4_mbps));
    scenario.add_file(index, 100'000'000, 0, "alpha");
  }
  scenario.add_file(0, 100'000'000, 0, "beta");
  expect_scores(scenario, 0.945, 0.92);
}

TEST(AllocationTest, ASlowBackhaulToManyGroundNodesIsSharedByWeight) {
  TestScenario scenario(2, 1, 8);
  scenario.backhaul_rate = 5_mbps;
  scenario.add_link(0, 1, make_link(50_mbps));
  scenario.add_link(1, scenario.get_station(0), make_link(20_mbps));
  for (NodeIndex index = 0; index < 8; ++index) {
    const std::string tenant = fmt::format("t{}", index);
    scenario.add_file(index % 2, 100'000'000, 0, tenant);
    scenario.policy[tenant].fleet_terms.weight = 1 + index;
  }
  expect_scores(scenario, 0.92, 0.88);
}

TEST(AllocationTest, AnUrgentFileTakesItsTenantsShareFromAnotherSatellite) {
  TestScenario scenario = make_chain_scenario(make_link(20_mbps));
  for (int index = 0; index < 3; ++index) scenario.add_file(1, 11'000'000);
  scenario.add_file(0, 12'000'000, /*start_s=*/2);
  scenario.transfers.back().priority = Priority::Urgent;
  EXPECT_LT(run_without_payload(scenario).deliveries[3].released_s.value(), 2 + 1 + to_seconds(12'000'000 / 18.7_mbps));
}

TEST(AllocationTest, ALargeFileGetsATenthBesideEndlessSmallFilesOnAnySatellite) {
  for (const NodeIndex flooded_satellite : {0, 1}) {
    TestScenario scenario = make_chain_scenario(make_link(20_mbps));
    scenario.add_file(0, 20_mbps * 60s / 10);
    for (int index = 0; index < 150; ++index) scenario.add_file(flooded_satellite, 1'000'000, 0.1 + index / 6.0);
    const RunRecord record = run_without_payload(scenario);
    EXPECT_LT(record.deliveries[0].released_s.value(), 60);
    EXPECT_GT(record.deliveries[0].released_s.value(), 40) << "the small files must keep most of the share";
  }
}

}  // namespace
}  // namespace crossflow
