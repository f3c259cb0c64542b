#include <gtest/gtest.h>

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

TEST_F(LocalRoundsTest, AFastSolverEndsThem) {
  EXPECT_GT(mesh.get_node(4).round.plan_delay, mesh.solver_time);
  mesh.solver_time = {};
  mesh.run_for(40s);
  EXPECT_EQ(mesh.get_node(4).round.plan_delay, 0s);
  EXPECT_NEAR(get_granted_ratio(4), 1, 0.05);
}

}  // namespace
}  // namespace crossflow
