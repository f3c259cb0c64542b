// A file that the spool has stored, although a failed sync has prevented its confirmation.
#include "node/satellite/satellite_node.hpp"
#include "satellite/spool/pack_store.hpp"
#include "testbed/scenario/generated_content.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

/// Submits row 0 under sync errors until the spool has its record. Returns nullopt if that submission has succeeded.
std::optional<SpoolRecord> store_unconfirmed_file(SimulatedHost& host, const Scenario& scenario) {
  SatelliteNode& satellite = *host.get_satellite();
  const auto read_clock = [] { return kSimulatedWallClock.to_wall_time(to_virtual_time(0)); };
  host.get_disk().set_faults({.sync_failure_probability = 0.3});
  std::optional<SpoolRecord> record;
  while (!record) {
    GeneratedContentReader reader(scenario, 0);
    if (satellite.get_intake().accept_file(scenario.make_submit_request(0), reader, read_clock)) break;
    record = satellite.get_spool().find_record(scenario.get_file_key(0)).value();
  }
  host.get_disk().set_faults({});
  return record;
}

TEST(UnconfirmedFileTest, RetryReplacesADamagedCopyWithoutARestart) {
  int unconfirmed_count = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    TestScenario scenario = make_chain_scenario();
    scenario.seed = seed;
    scenario.add_file(0, 300'000, /*start_s=*/1);
    Simulation simulation(scenario, make_audited_setup(scenario));
    simulation.run_until(0.5);
    SimulatedHost& host = simulation.get_hosts()[0];
    const std::optional<SpoolRecord> unconfirmed = store_unconfirmed_file(host, scenario);
    if (!unconfirmed) continue;
    ++unconfirmed_count;
    ASSERT_TRUE(host.get_disk().flip_bit("state/spool/content/" + format_spool_name(unconfirmed->handle.content_file)));
    const RunRecord record = simulation.finish_run();
    EXPECT_TRUE(has_kept_promises(record));
    EXPECT_TRUE(record.deliveries[0].acknowledged_s);
  }
  EXPECT_GT(unconfirmed_count, 0);
}

}  // namespace
}  // namespace crossflow
