// The shares of tenants with many small files while one of several stores is down.
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

TEST(StoreOutageShareTest, OutageOfOneStoreCostsNoShare) {
  TestScenario scenario = make_chain_scenario();
  scenario.duration_s = 70;
  scenario.drain_s = 0;
  scenario.must_drain = false;
  for (const char* tenant : {"alpha", "beta", "gamma"}) {
    for (int index = 0; index < 200; ++index) scenario.add_file(0, 500'000, 0, tenant);
  }
  SimulationSetup setup = make_simulation_setup(scenario, {}, /*has_payload=*/false);
  setup.store_count = 3;
  Simulation simulation(scenario, std::move(setup));
  const std::unique_ptr<FileSystem> disk = simulation.get_store_disk().mount_observer();
  simulation.run_until(10);
  ASSERT_TRUE(disk->rename_path(get_simulated_store_directory(1), "unmounted"));
  simulation.run_until(50);
  ASSERT_TRUE(disk->rename_path("unmounted", get_simulated_store_directory(1)));
  EXPECT_GE(simulation.finish_run().scores.worst_window.value().ratio, 0.8);
}

}  // namespace
}  // namespace crossflow
