// The routing mode `prices` on whole nodes.
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow::prices {
namespace {

RunRecord run_prices(const Scenario& scenario, bool has_payload) {
  return Simulation(scenario, make_simulation_setup(scenario, {RoutingMode::Prices}, has_payload)).finish_run();
}

TEST(PriceDeliveryTest, DeliversEveryFileAfterARelayRestarts) {
  TestScenario scenario = make_grid_scenario(400'000);
  scenario.faults = {{0.5, 8, FaultAction::Kill, 2}};
  EXPECT_TRUE(has_kept_promises(run_prices(scenario, /*has_payload=*/true)));
}

// Without price messages, only the source's own downlink would carry data, for an efficiency of at most 0.5.
TEST(PriceDeliveryTest, UsesADistantStation) {
  TestScenario scenario(4, 2, 1);
  scenario.duration_s = 10;
  scenario.drain_s = 0;
  scenario.must_drain = false;
  for (NodeIndex node = 0; node < 3; ++node) scenario.add_link(node, node + 1);
  scenario.add_link(0, scenario.get_station(0));
  scenario.add_link(3, scenario.get_station(1));
  scenario.add_file(0, 100'000'000, 0, "tenant");
  EXPECT_GT(run_prices(scenario, /*has_payload=*/false).scores.efficiency, 0.8);
}

}  // namespace
}  // namespace crossflow::prices
