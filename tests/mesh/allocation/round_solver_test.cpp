#include "mesh/allocation/round_solver.hpp"

#include <gtest/gtest.h>

#include "mesh/allocation/name_hash.hpp"

namespace crossflow {
namespace {

constexpr BytesPerSecond kDownlinkRate = 1e6;
constexpr DemandClass kLargeFile{kRanksPerPriority + 60, 1e9};

/// A chain 0 - 1 - 2, in which satellite 0 has a downlink with its target queue.
class RoundSolverTest : public testing::Test {
 protected:
  RoundSolverTest() {
    input.satellites = {
        {0, {{0, std::nullopt, kDownlinkRate}, {2, 1, 1e7}}}, {1, {{1, 0, 1e7}, {2, 2, 1e7}}}, {2, {{1, 1, 1e7}}}};
  }

  FlowState& add_flow(std::size_t satellite, TenantKey tenant, DemandClass demand = kLargeFile) {
    return input.satellites[satellite].flows.emplace_back(FlowState{.tenant = tenant, .classes = {demand}});
  }
  void run_round() {
    output = solve_round(input);
    input.accounts = output.accounts;
  }
  [[nodiscard]] double get_granted_ratio(std::size_t satellite) const {
    Rate rate;
    for (const Grant& grant : output.satellites[satellite].grants)
      rate += grant.next_file_rate + grant.oldest_file_rate;
    return rate.to_bytes_per_second() / kDownlinkRate;
  }

  RoundInput input{.period = 200ms, .activation_delay = 100ms};
  RoundOutput output;
};

TEST_F(RoundSolverTest, PriorityMovesATenantsShareBetweenItsSatellitesOnly) {
  add_flow(0, 7, {kRanksPerPriority + 40, 1e6});
  add_flow(1, 8);
  add_flow(2, 7, {60, 1e9});
  run_round();
  EXPECT_EQ(get_granted_ratio(0), 0);
  EXPECT_NEAR(get_granted_ratio(1), 0.5, 0.001);
  EXPECT_NEAR(get_granted_ratio(2), 0.5, 0.001);
}

TEST_F(RoundSolverTest, TheOldestFileGetsAnEighthBesideShorterOnes) {
  add_flow(1, 7, {kRanksPerPriority + 30, 1e9}).oldest_file_time = 1001;
  add_flow(2, 7).oldest_file_time = 1000;
  run_round();
  EXPECT_NEAR(output.satellites[2].grants.at(0).oldest_file_rate.to_bytes_per_second(), kDownlinkRate / 8, 10);
}

TEST_F(RoundSolverTest, TheOldestFileLeavesHalfOfASlowSatellitesLinksToItsShorterFiles) {
  input.satellites[2].links[0].capacity = kDownlinkRate / 10;
  add_flow(1, 7);
  FlowState& flow = add_flow(2, 7, {kRanksPerPriority + 30, 1e5});
  flow.classes.push_back(kLargeFile);
  flow.oldest_file_time = 1000;
  run_round();
  const Grant& grant = output.satellites[2].grants.at(0);
  EXPECT_NEAR(grant.oldest_file_rate.to_bytes_per_second(), kDownlinkRate / 20, 10);
  EXPECT_NEAR(grant.next_file_rate.to_bytes_per_second(), kDownlinkRate / 20, 10);
}

TEST_F(RoundSolverTest, AShorterFileGoesFirstHoweverLongItsPathIs) {
  for (MemberId id = 3; id < 100; ++id) {
    input.satellites.back().links.push_back({2, id, 1e7});
    input.satellites.push_back({id, {{1, id - 1, 1e7}}});
  }
  add_flow(0, 7);
  add_flow(99, 7, {kLargeFile.rank - 1, 7e8});
  run_round();
  EXPECT_EQ(get_granted_ratio(0), 0);
  EXPECT_NEAR(get_granted_ratio(99), 1, 0.001);
}

/// Satellite 2 has a file of 10 MB, and a link of a fifth of the downlink's rate. That takes 50 s.
class LinkLimitedFlowTest : public RoundSolverTest {
 protected:
  static DemandClass make_demand(double file_bytes, double total_bytes, std::uint32_t priority_rank = 1) {
    return {priority_rank * kRanksPerPriority + compute_size_rank(file_bytes), total_bytes};
  }
  double get_early_ratio(DemandClass other_demand, BytesPerSecond link_rate = kDownlinkRate / 5) {
    input.satellites[2].links[0].capacity = link_rate;
    input.satellites[1].flows = {{.tenant = 7, .classes = {other_demand}}};
    input.satellites[2].flows = {{.tenant = 7, .classes = {make_demand(1e7, 1e7)}}};
    output = solve_round(input);
    return get_granted_ratio(2);
  }
};

TEST_F(LinkLimitedFlowTest, StartsOnceItsTenantWouldOtherwiseFinishFirst) {
  EXPECT_EQ(get_early_ratio(make_demand(1e6, 2e8)), 0);
  EXPECT_NEAR(get_early_ratio(make_demand(1e6, 4e7)), 0.2, 0.001);
  EXPECT_NEAR(get_granted_ratio(1), 0.8, 0.001);
}

TEST_F(LinkLimitedFlowTest, WaitsIfItsLinkCanCarryTheWholeShare) {
  EXPECT_EQ(get_early_ratio(make_demand(1e6, 2e6), kDownlinkRate), 0);
}

TEST_F(LinkLimitedFlowTest, WaitsForSmallAndUrgentFiles) {
  EXPECT_EQ(get_early_ratio(make_demand(2e4, 4e7)), 0);
  EXPECT_EQ(get_early_ratio(make_demand(4e7, 4e7, /*priority_rank=*/0)), 0);
}

TEST_F(LinkLimitedFlowTest, TakesAtMostHalfOfItsTenantsShareAndNothingOfAnother) {
  add_flow(0, 8, make_demand(1e7, 1e7));
  EXPECT_NEAR(get_early_ratio(make_demand(1e6, 4e6), 0.4 * kDownlinkRate), 0.25, 0.001);
  EXPECT_NEAR(get_granted_ratio(0), 0.5, 0.001);
}

/// Tenant 7 has short files on satellite 0, and long ones on the satellites 1 and 2. Tenant 8 has half of the downlink.
class UrgentFlowTest : public RoundSolverTest {
 protected:
  void run_urgent_round(FlowUrgency first, FlowUrgency second, std::uint32_t short_rank = kRanksPerPriority + 30) {
    for (SatelliteState& satellite : input.satellites) satellite.flows.clear();
    add_flow(0, 7, {short_rank, 1e9});
    add_flow(0, 8);
    add_flow(1, 7).urgency = first;
    add_flow(2, 7).urgency = second;
    output = solve_round(input);
    EXPECT_NEAR(output.satellites[0].grants.back().next_file_rate.to_bytes_per_second(), kDownlinkRate / 2, 1000);
  }
};

TEST_F(UrgentFlowTest, ADistantDeadlineTakesLittleOfTheShare) {
  run_urgent_round({}, {.deadline_rate = kDownlinkRate / 100, .deadline_seconds = 1000});
  EXPECT_NEAR(get_granted_ratio(2), 0.04, 0.001);
}

TEST_F(UrgentFlowTest, TheEarliestDeadlineMayTakeTheWholeShare) {
  run_urgent_round({.deadline_rate = kDownlinkRate, .deadline_seconds = 11, .spool_pressure = 1},
                   {.deadline_rate = kDownlinkRate, .deadline_seconds = 10});
  EXPECT_NEAR(get_granted_ratio(2), 0.5, 0.001);
}

TEST_F(UrgentFlowTest, TheFullestSpoolGetsHalfOfTheShareBeforeAnOverdueFile) {
  run_urgent_round({.has_overdue_file = true, .spool_pressure = 0.5}, {.spool_pressure = 0.6});
  EXPECT_EQ(get_granted_ratio(1), 0);
  EXPECT_NEAR(get_granted_ratio(2), 0.25, 0.001);
  run_urgent_round({.has_overdue_file = true}, {});
  EXPECT_NEAR(get_granted_ratio(1), 0.25, 0.001);
}

TEST_F(UrgentFlowTest, WaitsForAHigherPriority) {
  run_urgent_round({.spool_pressure = 1}, {.deadline_rate = kDownlinkRate, .deadline_seconds = 1}, /*short_rank=*/60);
  EXPECT_EQ(get_granted_ratio(1) + get_granted_ratio(2), 0);
}

TEST_F(UrgentFlowTest, IsIgnoredBesideACoordinatorThatCannotOrderIt) {
  input.has_strict_order = false;
  run_urgent_round({.spool_pressure = 1}, {.deadline_rate = kDownlinkRate, .deadline_seconds = 1});
  EXPECT_EQ(get_granted_ratio(1) + get_granted_ratio(2), 0);
}

TEST_F(RoundSolverTest, RepaysTheTransitTimeOfOneBacklogDuringTheNextOne) {
  const auto get_ratio_after_transit = [&](double pending_bytes) {
    input.accounts.clear();
    input.satellites[2].flows = {{.tenant = 8, .pending_bytes = pending_bytes}};
    for (int round = 0; round < 10; ++round) run_round();
    input.satellites[2].flows.clear();
    for (int round = 0; round < 25; ++round) run_round();
    add_flow(2, 8);
    run_round();
    return get_granted_ratio(2);
  };
  add_flow(1, 7);
  const double ratio_without_credit = get_ratio_after_transit(0);
  EXPECT_GT(get_ratio_after_transit(kDownlinkRate), ratio_without_credit + 0.05);
}

TEST_F(RoundSolverTest, ACreditTakesLittleOfANarrowCutButOvertakesQueues) {
  input.satellites[1].links[0].capacity = 0.05 * kDownlinkRate;
  input.accounts[8] = {.credit_bytes = kDownlinkRate, .recent_share = kDownlinkRate / 40};
  add_flow(1, 7);
  add_flow(2, 8);
  run_round();
  EXPECT_GT(get_granted_ratio(1), 0.85 * 0.025);
  EXPECT_GT(get_granted_ratio(2), 1.1 * 0.025);
  EXPECT_EQ(output.satellites[1].grants.at(0).deadline_advance, 0s);
  EXPECT_EQ(output.satellites[2].grants.at(0).deadline_advance, kMaxDeadlineAdvance);
}

TEST_F(RoundSolverTest, ATenantStopsRepayingACreditThatNeverEnds) {
  add_flow(1, 7);
  add_flow(2, 8);
  const auto measure_minute = [&] {
    input.accounts.clear();
    double ratio_sum = 0;
    for (int round = 0; round < 300; ++round) {
      input.accounts[8].credit_bytes = 5 * kDownlinkRate;
      run_round();
      ratio_sum += get_granted_ratio(1);
    }
    return ratio_sum / 300 / 0.5;
  };
  EXPECT_GT(measure_minute(), 0.88);
  input.has_strict_order = false;  // A coordinator of version 0.3.0 has no such floor, and all must solve alike.
  EXPECT_LT(measure_minute(), 0.5);
}

TEST_F(RoundSolverTest, ADebtDoesNotDelayTheLastBytesOfABacklog) {
  input.accounts[8] = {.credit_bytes = -kDownlinkRate, .recent_share = kDownlinkRate / 2};
  add_flow(1, 7);
  add_flow(2, 8, {kRanksPerPriority + 26, 0.01 * kDownlinkRate});
  run_round();
  EXPECT_NEAR(get_granted_ratio(2), 0.05, 0.001);
}

TEST_F(RoundSolverTest, OffersOnlyUnallocatedCapacityAsSpare) {
  input.satellites[2].links.push_back({4, std::nullopt, kDownlinkRate});
  add_flow(0, 7, {0, 0.2 * kDownlinkRate});
  run_round();
  EXPECT_EQ(output.satellites[1].spare_port, 2U);
  add_flow(1, 8);
  run_round();
  EXPECT_EQ(output.satellites[1].spare_port, std::nullopt);
}

TEST_F(RoundSolverTest, StartRoutesPassTheNearestDownlinkAndFitTheirCommonLink) {
  input.satellites[1].links.push_back({4, std::nullopt, kDownlinkRate});
  input.satellites[2].links[0].capacity = 1.5 * kDownlinkRate;
  run_round();
  const std::vector<StartRoute> routes = output.satellites[2].start_routes;
  ASSERT_EQ(routes.size(), 2);
  EXPECT_EQ(routes[0].rate.to_bytes_per_second(), kDownlinkRate);
  EXPECT_EQ(routes[1].rate.to_bytes_per_second(), kDownlinkRate / 2);
  EXPECT_LT(routes[0].delay, routes[1].delay);
  EXPECT_EQ(output.satellites[1].label_ports.at(routes[0].label), std::nullopt);
  EXPECT_EQ(output.satellites[1].label_ports.at(routes[1].label), 1U);
  add_flow(1, 7);
  run_round();
  EXPECT_TRUE(output.satellites[2].start_routes.empty());
}

TEST_F(RoundSolverTest, AQueueAboveItsTargetLowersTheGrantsAndOneBelowItRaisesThem) {
  add_flow(2, 7);
  input.satellites[0].max_queue_bytes = 1e5;
  run_round();
  EXPECT_GT(get_granted_ratio(2), 1.05);
  input.satellites[0].queued_bytes = 2e5;
  run_round();
  EXPECT_LT(get_granted_ratio(2), 0.95);
}

TEST_F(RoundSolverTest, IgnoresALinkThatOnlyOneEndReports) {
  add_flow(2, 7);
  input.satellites[1].links.pop_back();
  run_round();
  EXPECT_FALSE(output.satellites[2].has_path);
  EXPECT_EQ(get_granted_ratio(2), 0);
}

TEST_F(RoundSolverTest, AnExpressBurstBlocksFurtherOnesAndCostsAtMostATenthOfAnyMinute) {
  add_flow(1, 7).express_bytes = 1e8;
  add_flow(2, 8);
  run_round();
  EXPECT_FALSE(output.shares.at(0).may_send_express);
  EXPECT_TRUE(output.shares.at(1).may_send_express);
  input.satellites[1].flows[0].express_bytes = 0;
  double ratio_sum = 0;
  for (int round = 0; round < 300; ++round) {
    run_round();
    ratio_sum += get_granted_ratio(1) / 0.5;
  }
  EXPECT_LT(ratio_sum / 300, 0.99);
  EXPECT_GT(ratio_sum / 300, 0.9);
  EXPECT_TRUE(output.shares.at(0).may_send_express);
}

TEST_F(RoundSolverTest, ATenantKeepsFourFifthsOfItsShareWhileItRepaysAnExpressBurst) {
  add_flow(1, 7).express_bytes = 2 * 0.01 * kDownlinkRate;
  add_flow(2, 8).weight = 99;
  run_round();
  input.satellites[1].flows[0].express_bytes = 0;
  for (int round = 0; round < 15; ++round) {
    run_round();
    ASSERT_GT(get_granted_ratio(1) / 0.01, 0.8) << round;
  }
}

TEST_F(RoundSolverTest, SatellitesWithoutAPathDivideTheNextOneByWeight) {
  input.satellites[0].links.erase(input.satellites[0].links.begin());
  add_flow(1, 7).weight = 9;
  add_flow(2, 8);
  run_round();
  EXPECT_EQ(output.satellites[1].fallback_fraction, 1);
  EXPECT_NEAR(output.satellites[2].fallback_fraction, 0.2, 0.001);
}

TEST(TenantKeyTest, SeparatesTenantsWhoseNamesHaveTheSameHash) {
  const FleetPolicy policy{{"plumless", {}}, {"buckeroo", {}}};
  ASSERT_EQ(hash_name("plumless"), hash_name("buckeroo"));
  EXPECT_NE(compute_tenant_key(policy, "plumless"), compute_tenant_key(policy, "buckeroo"));
}

}  // namespace
}  // namespace crossflow
