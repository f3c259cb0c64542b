// The backpressure baseline on whole nodes.
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

RunRecord run_backpressure(const Scenario& scenario, bool has_payload) {
  return Simulation(scenario, make_simulation_setup(scenario, {RoutingMode::Backpressure}, has_payload)).finish_run();
}

TEST(BackpressureTest, FillsDistantStationsAndDividesThemByWeight) {
  TestScenario scenario(4, 2, 1);
  scenario.duration_s = 10;
  scenario.drain_s = 0;
  scenario.must_drain = false;
  LinkConditions crosslink = kTestLink;
  crosslink.rate *= 3;
  for (NodeIndex node = 0; node < 3; ++node) scenario.add_link(node, node + 1, crosslink);
  scenario.add_link(0, scenario.get_station(0));
  scenario.add_link(3, scenario.get_station(1));
  // The lighter tenant has more satellites, which must gain it nothing.
  scenario.add_file(0, 100'000'000, 0, "heavy");
  for (const NodeIndex node : {0, 1}) scenario.add_file(node, 100'000'000, 0, "light");
  scenario.policy["heavy"].fleet_terms.weight = 3;

  const RunRecord record = run_backpressure(scenario, /*has_payload=*/false);
  EXPECT_GT(record.scores.efficiency, 0.9);
  double decoded_bytes[2] = {};
  for (const FlowProgress& progress : record.scores.progress)
    decoded_bytes[progress.tenant_index] += progress.decoded_bytes;
  EXPECT_NEAR(decoded_bytes[0] / decoded_bytes[1], 3, 0.3);
}

TEST(BackpressureTest, DeliversEveryFileAfterARelayRestarts) {
  TestScenario scenario = make_grid_scenario(400'000);
  scenario.faults = {{0.5, 8, FaultAction::Kill, 2}};
  EXPECT_TRUE(has_kept_promises(run_backpressure(scenario, /*has_payload=*/true)));
}

}  // namespace
}  // namespace crossflow
