// Whole fleets whose stream keys rotate once in kPeriodSeconds, which stands for a day.
#include "node/common/node.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

constexpr int kPeriodSeconds = 4;

SimulationSetup make_setup(const Scenario& scenario) {
  SimulationSetup setup = make_simulation_setup(scenario, {.poll_interval = 10ms}, /*has_payload=*/false);
  setup.description.checks_fairness = false;
  for (HostSettings& host : setup.hosts) host.node.stream_key_period = kPeriodSeconds * 1s;
  return setup;
}

std::uint64_t count_unknown_key_segments(const RunRecord& record) {
  std::uint64_t count = 0;
  for (const NodeReport& report : record.observations.reports) count += report.node.receiver.unknown_key_segments;
  return count;
}

TEST(StreamKeyRotationTest, NoSegmentIsSentAgain) {
  TestScenario scenario(1, 2, 3);
  scenario.duration_s = 10 * kPeriodSeconds;
  for (const std::size_t station : {0, 1}) scenario.add_link(0, scenario.get_station(station));
  for (int index = 0; index < 10 * scenario.duration_s; ++index) scenario.add_file(0, 50'000, 0.1 * index);
  const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_EQ(list_statistics(record, 0).at(0).fleet.stream_key, StreamKeyKind::Daily);
  EXPECT_EQ(list_statistics(record, 0).at(0).sender.restarted_segments, 0);
}

TEST(StreamKeyRotationTest, ReceiveOnlyPassWorksAfterAMonthAndATwoWayContactAfterAnyTime) {
  for (const int absent_period_count : {31, 100}) {
    const double pass_s = absent_period_count * kPeriodSeconds;
    TestScenario scenario(1, 3, 2);
    scenario.duration_s = pass_s + 30;
    scenario.add_link(0, scenario.get_station(0)).end_s = 2;
    ScenarioLink& downlink = scenario.add_link(0, scenario.get_station(1));
    downlink.reverse_rate = Rate();
    downlink.start_s = pass_s;
    downlink.end_s = pass_s + 10;
    scenario.add_link(0, scenario.get_station(2)).start_s = pass_s + 20;
    scenario.add_file(0, 100'000, /*start_s=*/3);  // Its stream opens under the daily key.
    const RunRecord record = Simulation(scenario, make_setup(scenario)).finish_run();
    ASSERT_TRUE(has_kept_promises(record));
    const bool has_reserve_key = absent_period_count < 40;
    EXPECT_EQ(record.deliveries[0].released_s.value() < pass_s + 10, has_reserve_key);
    EXPECT_EQ(count_unknown_key_segments(record), has_reserve_key ? 0 : 1);
    EXPECT_LT(record.deliveries[0].acknowledged_s.value(), pass_s + 30);
  }
}

TEST(StreamKeyRotationTest, SatelliteThatHasNeverHadAnUplinkUsesTheInstallationKey) {
  TestScenario scenario(1, 2, 1);
  scenario.add_link(0, scenario.get_station(0)).reverse_rate = Rate();
  scenario.add_link(0, scenario.get_station(1)).start_s = 20;
  scenario.add_file(0, 100'000, /*start_s=*/5);
  Simulation simulation(scenario, make_setup(scenario));
  simulation.run_until(19);
  EXPECT_EQ(simulation.get_hosts()[0].get_report()->node.fleet.stream_key, StreamKeyKind::Installation);
  const RunRecord record = simulation.finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(record.deliveries[0].released_s.value(), 6);
}

}  // namespace
}  // namespace crossflow
