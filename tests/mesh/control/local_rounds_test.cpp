#include <gtest/gtest.h>

#include <cmath>

#include "tests/mesh/control/control_mesh.hpp"

namespace crossflow {
namespace {

constexpr BytesPerSecond kDownlinkRate = 1e6;

/// Two rings of three satellites, which are the domains, with the borders 1 - 4 and 2 - 5. Satellite 1 has the
/// downlink. Satellite 4 has a backlog of weight 19.
class LocalRoundsTest : public testing::Test {
 protected:
  LocalRoundsTest() {
    mesh.solver_time = 1500ms;
    for (NodeId id = 0; id < 6; ++id) mesh.add_satellite(id < 3 ? "near" : "far");
    for (NodeId id = 0; id < 6; ++id) mesh.connect_nodes(id, id / 3 * 3 + (id + 1) % 3, 10 * kDownlinkRate);
    for (const NodeId id : {1, 2}) mesh.connect_nodes(id, id + 3, 10 * kDownlinkRate);
    mesh.connect_nodes(1, mesh.add_station(), kDownlinkRate);
    mesh.add_flow(4, /*tenant=*/1, /*weight=*/19);
    mesh.run_for(30s);
  }

  double get_granted_ratio(NodeId id) { return mesh.get_granted_rate(id) / kDownlinkRate; }
  double measure_granted_ratio(NodeId id, Duration duration) {
    double sum = 0;
    for (Duration time{}; time < duration; time += 100ms) {
      mesh.run_for(100ms);
      sum += get_granted_ratio(id);
    }
    return sum / (duration / 100ms);
  }

  /// Adds `arrival_ratio` of the downlink's rate to the only flow of each of `ids`, and subtracts what it is granted.
  /// Returns the mean of their granted ratios' sum.
  double run_with_arrivals(std::initializer_list<NodeId> ids, double arrival_ratio, Duration duration) {
    constexpr Duration kStep = 50ms;
    double sum = 0;
    for (Duration time{}; time < duration; time += kStep) {
      for (const NodeId id : ids) {
        double& byte_count = mesh.get_node(id).flows.front().classes.front().bytes;
        byte_count =
            std::max(1.0, byte_count + (arrival_ratio - get_granted_ratio(id)) * kDownlinkRate * to_seconds(kStep));
        sum += get_granted_ratio(id);
      }
      mesh.run_for(kStep);
    }
    return sum / (duration / kStep);
  }
  void add_empty_flow(NodeId id, TenantKey tenant) {
    mesh.add_flow(id, tenant);
    mesh.get_node(id).flows.front().classes.front().bytes = 1;
  }

  ControlMesh mesh;
};

TEST_F(LocalRoundsTest, ANewBacklogStartsBeforeThePlanAndConvergesToItsShare) {
  mesh.add_flow(5, /*tenant=*/2);
  mesh.run_for(600ms);
  EXPECT_EQ(mesh.get_node(5).round.period, 200ms);
  EXPECT_GT(get_granted_ratio(5), 0.05);
  EXPECT_NEAR(get_granted_ratio(4) + get_granted_ratio(5), 1, 0.01);
  mesh.run_for(20s);
  EXPECT_NEAR(measure_granted_ratio(5, 20s), 0.05, 0.003);
}

TEST_F(LocalRoundsTest, AHeavyNewBacklogTakesLittleOfAnotherDomainsBottleneckBeforeThePlan) {
  mesh.add_flow(2, /*tenant=*/2, /*weight=*/1000);
  mesh.add_flow(5, /*tenant=*/3, /*weight=*/1000);
  mesh.run_for(600ms);
  EXPECT_NEAR(get_granted_ratio(5), 0.15, 0.01);
  EXPECT_LE(get_granted_ratio(2), 0.16);
}

TEST_F(LocalRoundsTest, ManyNewBacklogsTogetherTakeLittleOfAnotherDomainsBottleneckBeforeThePlan) {
  for (TenantKey tenant = 2; tenant < 20; ++tenant) mesh.add_flow(5, tenant);
  mesh.run_for(600ms);
  EXPECT_NEAR(get_granted_ratio(5), 0.15, 0.01);
}

TEST_F(LocalRoundsTest, ThePlansPeriodFollowsAJumpOfTheSolversTimeWithinThreePlans) {
  mesh.solver_time = 0ms;
  mesh.run_for(60s);
  mesh.solver_time = 1500ms;
  mesh.run_for(4 * mesh.solver_time + 500ms);
  // It is two periods plus the activation delay.
  EXPECT_GT(mesh.get_node(5).round.plan_delay, 2 * mesh.solver_time);
}

// The members elect another coordinator meanwhile, and then return to the first one.
TEST_F(LocalRoundsTest, TheFirstSlowSolutionAppliesAlthoughItsAnnouncementHasExpired) {
  mesh.solver_time = 0ms;
  mesh.run_for(60s);
  mesh.solver_time = 700ms;
  mesh.run_for(300ms);
  const std::uint64_t applied_count = mesh.sum_counter(&ControlCounters::applied_plans);
  mesh.run_for(750ms);
  EXPECT_EQ(mesh.sum_counter(&ControlCounters::applied_plans) - applied_count, 6U);
}

// Each domain could start these arrivals anew under every plan, which therefore never saw a backlog.
TEST_F(LocalRoundsTest, ASteadyArrivalInEveryDomainGetsOnlyItsShare) {
  for (const NodeId id : {2, 5}) add_empty_flow(id, /*tenant=*/2);
  for (const double arrival_ratio : {0.02, 0.04, 0.06}) run_with_arrivals({2, 5}, arrival_ratio, 20s);
  EXPECT_NEAR(run_with_arrivals({2, 5}, /*arrival_ratio=*/0.06, 60s), 0.05, 0.005);
}

TEST_F(LocalRoundsTest, AnArrivalBelowTheShareNeverWaitsForAPlan) {
  for (const NodeId id : {2, 5}) add_empty_flow(id, /*tenant=*/2);
  for (int second = 0; second < 60; ++second) {
    run_with_arrivals({2, 5}, /*arrival_ratio=*/0.02, 1s);
    EXPECT_LT(mesh.get_node(5).flows.front().get_demand_bytes(), 0.02 * kDownlinkRate) << second;
  }
}

TEST_F(LocalRoundsTest, DeadlinesAndAFullSpoolTakeNothingFromAnotherTenant) {
  mesh.add_flow(5, /*tenant=*/2, /*weight=*/19);
  mesh.get_node(5).flows.front().urgency = {1e9, 1, /*has_overdue_file=*/true, /*spool_pressure=*/1};
  for (const Duration solver_time : {1500ms, 0ms}) {
    mesh.solver_time = solver_time;
    mesh.run_for(40s);
    EXPECT_NEAR(measure_granted_ratio(4, 30s), 0.5, 0.01);
  }
}

TEST_F(LocalRoundsTest, RepeatedBurstsInEveryDomainGetOnlyTheirShare) {
  for (const NodeId id : {0, 5}) add_empty_flow(id, /*tenant=*/2);
  double sum = 0;
  constexpr int kCycleCount = 30;
  for (int cycle = 0; cycle < kCycleCount; ++cycle) {
    sum += run_with_arrivals({0, 5}, /*arrival_ratio=*/0.07, 3s);
    sum += run_with_arrivals({0, 5}, /*arrival_ratio=*/0, 3s);
  }
  EXPECT_LT(sum / (2 * kCycleCount), 0.056);
}

TEST_F(LocalRoundsTest, OutputsStayFiniteUnderExtremeReportsAndRecover) {
  Random random(1);
  const auto draw_value = [&] { return std::array{0.0, 0x1p-64, 1.0, 1e6, 0x1p64}[random.draw_below(5)]; };
  const std::vector<FlowState> flows = mesh.get_node(4).flows;
  for (int iteration = 0; iteration < 1000; ++iteration) {
    mesh.get_node(static_cast<NodeId>(random.draw_below(6))).flows = {
        {.tenant = static_cast<TenantKey>(random.draw_below(3)),
         .weight = draw_value(),
         .min_rate = draw_value(),
         .classes = {{static_cast<std::uint32_t>(random.draw_below(500)), draw_value()}, {0, draw_value()}},
         .oldest_file_time = static_cast<std::uint32_t>(random()),
         .express_bytes = draw_value(),
         .unused_bytes = draw_value() - draw_value(),
         .pending_bytes = draw_value(),
         .urgency = {draw_value(), draw_value(), draw_value() > 1, draw_value()},
         .start_bytes = draw_value(),
         .max_rate = draw_value()}};
    mesh.run_for(300ms);
    for (NodeId id = 0; id < 6; ++id) ASSERT_TRUE(std::isfinite(get_granted_ratio(id))) << iteration;
    ASSERT_LE(mesh.get_planned_rate(1, 6), 1.01 * kDownlinkRate) << iteration;
  }
  EXPECT_EQ(mesh.sum_counter(&ControlCounters::malformed_messages), 0U);
  for (NodeId id = 0; id < 6; ++id) mesh.get_node(id).flows = id == 4 ? flows : std::vector<FlowState>();
  mesh.run_for(30s);
  EXPECT_NEAR(get_granted_ratio(4), 1, 0.05);
}

TEST_F(LocalRoundsTest, ADomainRoutesAroundItsOwnLinkBeforeThePlan) {
  mesh.get_node(4).flows.clear();
  mesh.add_flow(3, /*tenant=*/1);
  mesh.run_for(10s);
  ASSERT_GT(mesh.get_planned_rate(3, 4), 0.9 * kDownlinkRate);
  mesh.disconnect_nodes(3, 4);
  mesh.run_for(600ms);
  EXPECT_GT(mesh.get_planned_rate(5, 4), 0.9 * kDownlinkRate);
}

TEST_F(LocalRoundsTest, AMinimumRateHolds) {
  mesh.add_flow(2, /*tenant=*/2);
  mesh.get_node(2).flows.front().min_rate = 0.4 * kDownlinkRate;
  mesh.run_for(20s);
  EXPECT_NEAR(measure_granted_ratio(2, 20s), 0.4 + 0.6 / 20, 0.02);
}

TEST_F(LocalRoundsTest, AnotherCoordinatorDistributesThePlanUntilADeadOneIsReplaced) {
  const Duration repetition_time = mesh.get_node(4).round.plan_delay;
  mesh.isolate_node(3);
  Duration max_gap{};
  for (int step = 0; step < 200; ++step) {
    mesh.run_for(100ms);
    const ScheduledAllocation& round = mesh.get_node(4).round;
    max_gap = std::max(max_gap, mesh.get_time() - round.start - round.period);
  }
  EXPECT_LT(max_gap, repetition_time);
  EXPECT_EQ(mesh.get_node(4).round.period, 200ms);
  EXPECT_NEAR(get_granted_ratio(4), 1, 0.05);
}

TEST_F(LocalRoundsTest, ACutOffDomainGrantsNothingAndResumesAfterTheMerge) {
  for (const NodeId id : {1, 2}) mesh.disconnect_nodes(id, id + 3);
  mesh.run_for(600ms);
  EXPECT_FALSE(mesh.get_node(4).round.allocation.has_path);
  mesh.run_for(20s);
  mesh.connect_nodes(2, 5, 10 * kDownlinkRate);
  mesh.run_for(8s);
  EXPECT_NEAR(get_granted_ratio(4), 1, 0.05);
}

TEST_F(LocalRoundsTest, OneSlowCoordinatorSelectsThemForAllDomains) {
  mesh.add_flow(2, /*tenant=*/2, /*weight=*/19);
  for (const NodeId slow_id : {0, 3}) {
    mesh.get_node(slow_id).solver_time = 1500ms;
    mesh.get_node(3 - slow_id).solver_time = 0s;
    mesh.run_for(40s);
    for (const NodeId id : {2, 4}) {
      EXPECT_GT(mesh.get_node(id).round.plan_delay, 0s);
      EXPECT_NEAR(measure_granted_ratio(id, 20s), 0.5, 0.01);
    }
  }
}

TEST_F(LocalRoundsTest, TheyResumeAfterAnyPauseOfACoordinator) {
  mesh.add_flow(2, /*tenant=*/2, /*weight=*/19);
  for (const NodeId coordinator : {0, 3}) {
    for (const Duration pause : {1s, 3s, 6s, 9s, 30s}) {
      mesh.get_node(coordinator).is_paused = true;
      mesh.run_for(pause);
      mesh.get_node(coordinator).is_paused = false;
      mesh.run_for(10s);
      for (const NodeId id : {2, 4}) {
        EXPECT_EQ(mesh.get_node(id).round.period, 200ms) << coordinator << ", " << pause / 1s << " s";
        EXPECT_NEAR(measure_granted_ratio(id, 10s), 0.5, 0.05) << coordinator << ", " << pause / 1s << " s";
      }
    }
  }
}

TEST_F(LocalRoundsTest, AFastSolverEndsThem) {
  EXPECT_GT(mesh.get_node(4).round.plan_delay, mesh.solver_time);
  mesh.solver_time = {};
  mesh.run_for(40s);
  EXPECT_EQ(mesh.get_node(4).round.plan_delay, 0s);
  EXPECT_NEAR(get_granted_ratio(4), 1, 0.05);
}

// In one domain, such a solver lengthens the period only now and then.
TEST(LocalRoundSelectionTest, ASolverTimeNearTheThresholdSwitchesOnce) {
  ControlMesh mesh;
  for (NodeId id = 0; id < 8; ++id) mesh.add_satellite();
  for (NodeId id = 0; id < 8; ++id) mesh.connect_nodes(id, (id + 1) % 8, 10 * kDownlinkRate, 1ms);
  mesh.connect_nodes(1, mesh.add_station(), kDownlinkRate);
  mesh.add_flow(4, /*tenant=*/1);
  Random random(1);
  int switch_count = 0;
  for (int step = 0; step < 1200; ++step) {
    const bool was_local = mesh.get_node(4).round.plan_delay > 0s;
    mesh.solver_time = from_seconds(0.12 + 0.06 * random.draw_fraction());
    mesh.run_for(100ms);
    switch_count += was_local != (mesh.get_node(4).round.plan_delay > 0s) ? 1 : 0;
  }
  EXPECT_EQ(switch_count, 1);
}

}  // namespace
}  // namespace crossflow
