// How soon the rounds include satellites that join a group (journal/splits-and-merges.md).
#include <gtest/gtest.h>

#include "tests/mesh/control/control_mesh.hpp"

namespace crossflow {
namespace {

constexpr BytesPerSecond kLinkRate = 1e6;

/// Two chains each have a flow, and only the first has a downlink. Returns the time from the start of a link between
/// them to the first grant at the far end of the second, averaged over the phases of a round.
double measure_mean_merge_seconds(NodeId chain_size, const std::string& second_domain) {
  constexpr int kPhaseCount = 10;
  const NodeId source = 2 * chain_size - 1;
  Duration total{};
  for (int phase = 0; phase < kPhaseCount; ++phase) {
    ControlMesh mesh;
    for (NodeId id = 0; id <= source; ++id) {
      mesh.add_satellite(id < chain_size ? "first" : second_domain);
      if (id % chain_size > 0) mesh.connect_nodes(id - 1, id, kLinkRate);
    }
    mesh.connect_nodes(0, mesh.add_station(), kLinkRate);
    mesh.add_flow(0, /*tenant=*/1);
    mesh.add_flow(source, /*tenant=*/2);
    mesh.run_for(3s + phase * mesh.get_default_settings().round_period / kPhaseCount);
    mesh.connect_nodes(chain_size - 1, chain_size, kLinkRate);
    const TimePoint start = mesh.get_time();
    EXPECT_TRUE(mesh.run_until([&] { return mesh.get_granted_rate(source) > 0; }));
    total += mesh.get_time() - start;
  }
  return to_seconds(total) / kPhaseCount;
}

TEST(MergeTest, AJoiningMemberGetsAGrantWithoutWaitingForTheNextPeriod) {
  EXPECT_LT(measure_mean_merge_seconds(/*chain_size=*/1, "first"), 0.1);  // 0.14 s without an early round.
}

TEST(MergeTest, AJoiningDomainGetsAGrantWithoutWaitingForTheNextPeriod) {
  EXPECT_LT(measure_mean_merge_seconds(/*chain_size=*/3, "second"), 0.3);  // 0.38 s without an early round.
}

TEST(MergeTest, ADistantDomainSendsACompleteSummaryBeforeItHearsOfItsNewReader) {
  EXPECT_LT(measure_mean_merge_seconds(/*chain_size=*/6, "second"), 0.45);  // 0.47 s with deltas.
}

TEST(MergeTest, AJoiningSatelliteReplacesAnIdleCoordinatorThatIsLost) {
  for (const char* joining_domain : {"first", "second"}) {
    ControlMesh mesh;
    for (const char* domain : {"first", "first", joining_domain}) mesh.add_satellite(domain);
    mesh.connect_nodes(0, 1, kLinkRate);
    mesh.connect_nodes(1, 2, kLinkRate);
    mesh.connect_nodes(2, mesh.add_station(), kLinkRate);
    mesh.run_for(9s);
    mesh.isolate_node(1);
    mesh.connect_nodes(1, mesh.add_station(), kLinkRate);
    mesh.add_flow(1, /*tenant=*/1);
    mesh.run_for(3s);
    mesh.connect_nodes(1, 2, kLinkRate);
    mesh.run_for(2s);
    EXPECT_GT(mesh.get_planned_rate(2, 3), 0.9 * kLinkRate) << joining_domain;
  }
}

TEST(MergeTest, AnIdleCoordinatorThatReturnsDeposesItsSuccessor) {
  ControlMesh mesh;
  mesh.add_satellite();
  mesh.connect_nodes(0, mesh.add_satellite(), kLinkRate);
  for (const NodeId id : {0, 1}) mesh.connect_nodes(id, mesh.add_station(), kLinkRate);
  mesh.run_for(9s);
  mesh.disconnect_nodes(0, 1);
  mesh.add_flow(1, /*tenant=*/1);
  mesh.run_for(3s);
  mesh.connect_nodes(0, 1, kLinkRate);
  mesh.run_for(2s);
  EXPECT_GT(mesh.get_granted_rate(1), 1.9 * kLinkRate);
}

TEST(MergeTest, AMemberThatNoRoundCanIncludeDoesNotShortenEveryRound) {
  ControlMesh mesh;
  mesh.add_satellite("first");
  ++mesh.get_default_settings().solver_version;
  mesh.add_satellite("second");
  --mesh.get_default_settings().solver_version;
  mesh.add_satellite("first");
  mesh.connect_nodes(0, 1, kLinkRate);
  mesh.connect_nodes(1, 2, kLinkRate);
  mesh.connect_nodes(0, mesh.add_station(), kLinkRate);
  mesh.add_flow(2, /*tenant=*/1);
  mesh.run_for(3s);
  const std::uint64_t initial_count = mesh.get_controller(0).get_counters().coordinated_rounds;
  for (int step = 0; step < 100; ++step) {
    ++mesh.get_node(2).flows.front().weight;  // Each sample then causes a report.
    mesh.run_for(mesh.get_default_settings().round_period);
  }
  EXPECT_EQ(mesh.get_controller(0).get_counters().coordinated_rounds - initial_count, 100U);
}

}  // namespace
}  // namespace crossflow
