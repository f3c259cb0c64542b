// The simulator itself: determinism, the scenario format's faults, the auditors and the fixed fault seeds.
#include <gmock/gmock.h>

#include "node/ground/ground_node.hpp"
#include "testbed/fault_trials/fault_trial.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

using testing::Contains;
using testing::Field;

/// Returns every event time and every node's byte count.
std::vector<double> trace_grid_run(std::uint64_t seed, std::size_t thread_count) {
  TestScenario scenario = make_grid_scenario(800'000);
  scenario.seed = seed;
  scenario.faults = {{1, 7, FaultAction::PowerLoss, 1}, {1.5, scenario.get_ground_node(1), FaultAction::Wipe, 1}};
  SimulationSetup setup = make_simulation_setup(scenario);
  setup.thread_count = thread_count;
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();
  EXPECT_TRUE(has_kept_promises(record));
  std::vector<double> trace;
  for (const Delivery& delivery : record.deliveries) {
    trace.insert(trace.end(), {delivery.released_s.value_or(-1), delivery.acknowledged_s.value_or(-1)});
  }
  for (const NodeReport& report : record.observations.reports) trace.push_back(report.network.sent_bytes);
  return trace;
}

TEST(SimulationTest, ResultDependsOnTheSeedAndNotOnTheThreadCount) {
  const std::vector<double> expected = trace_grid_run(/*seed=*/1, /*thread_count=*/1);
  EXPECT_EQ(trace_grid_run(1, 3), expected);
  EXPECT_NE(trace_grid_run(2, 1), expected);
}

TEST(SimulationTest, EachOutageDelaysAFileUntilItEnds) {
  using enum FaultAction;
  for (const FaultAction action : {Kill, Pause, Isolate, Wipe, PowerLoss}) {
    for (NodeIndex node = action == Wipe ? 2 : 0; node < 4; ++node) {
      SCOPED_TRACE(fmt::format("{} of node {}", to_string(action), node));
      TestScenario scenario = make_chain_scenario();
      scenario.add_file(0, 1'000'000);
      scenario.faults = {{0.3, node, action, 5}, {2, node, action, 8}};
      const RunRecord record = Simulation(scenario, make_audited_setup(scenario)).finish_run();
      ASSERT_TRUE(has_kept_promises(record));
      EXPECT_GT(record.deliveries[0].released_s, 10);
      EXPECT_EQ(list_statistics(record, node).size(), action == Pause || action == Isolate ? 1U : 2U);
    }
  }
}

TEST(SimulationTest, FullDiskCausesRefusalsUntilItEnds) {
  TestScenario scenario = make_chain_scenario();
  scenario.add_file(0, 1'000'000, /*start_s=*/0);
  scenario.add_file(0, 1'000'000, /*start_s=*/1);
  scenario.faults = {{0.1, 0, FaultAction::DiskFull, 9.9}};
  const RunRecord record = Simulation(scenario, make_audited_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(record.deliveries[0].released_s, 10);
  EXPECT_GT(record.deliveries[1].refusal_count, 0U);
  EXPECT_GE(record.deliveries[1].accepted_s, 10);
}

TEST(SimulationTest, ClientRepeatsARefusedSubmissionAfterTheScenariosInterval) {
  TestScenario scenario = make_chain_scenario();
  scenario.refusal_retry_interval = 20s;
  scenario.add_file(0, 1'000'000, /*start_s=*/1);
  scenario.faults = {{0.1, 0, FaultAction::DiskFull, 9.9}};
  const RunRecord record = Simulation(scenario, make_audited_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_EQ(record.deliveries[0].refusal_count, 1U);
  EXPECT_NEAR(record.deliveries[0].accepted_s.value(), 21, 0.1);
}

TEST(SimulationTest, ClockSkewDoesNotStopAContactThatSeemsToHaveEnded) {
  TestScenario scenario = make_chain_scenario();
  scenario.links[1].end_s = 20;
  scenario.add_file(0, 5'000'000);
  scenario.faults = {{1, 1, FaultAction::ClockSkew, 100}};
  EXPECT_TRUE(has_kept_promises(Simulation(scenario, make_audited_setup(scenario)).finish_run()));
}

TEST(SimulationTest, GroundReportsACloneWhoseOnlyNeighborIsItsOriginal) {
  TestScenario scenario = make_chain_scenario();
  scenario.add_file(1, 1000, /*start_s=*/3);
  SimulationSetup setup = make_audited_setup(scenario);
  setup.hosts[0].identity = setup.hosts[1].identity;
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();
  EXPECT_THAT(list_statistics(record, scenario.get_ground_node(0)).back().faults,
              Contains(Field(&ComponentFault::component, "identity")));
}

/// Returns the longest time from the start of a clone to its report, over the phases of the original's announcements.
double measure_max_clone_report_delay_s(bool restarts_ground_node) {
  TestScenario scenario(/*satellite_count=*/2, /*station_count=*/1, /*ground_node_count=*/1);
  scenario.duration_s = 400;
  for (const NodeIndex satellite : {0, 1}) scenario.add_link(satellite, scenario.get_station(0));
  double max_delay_s = 0;
  for (int start_s = 130; start_s < 190; start_s += 10) {
    Simulation simulation(scenario, make_simulation_setup(scenario));
    while (simulation.get_time_s() < start_s) simulation.run_step();
    SimulatedHost& ground_host = simulation.get_hosts()[scenario.get_ground_node(0)];
    if (restarts_ground_node) ground_host.kill_process();
    simulation.get_hosts()[0].kill_process();
    simulation.get_hosts()[0].set_identity(scenario.get_identity(1));
    const auto has_identity_fault = [&] {
      return ground_host.get_node() != nullptr && std::ranges::count(ground_host.get_node()->get_statistics().faults,
                                                                     "identity", &ComponentFault::component) > 0;
    };
    while (!has_identity_fault() && simulation.get_time_s() < scenario.duration_s) simulation.run_step();
    EXPECT_TRUE(has_identity_fault()) << "start_s " << start_s;
    max_delay_s = std::max(max_delay_s, simulation.get_time_s() - start_s);
  }
  return max_delay_s;
}

TEST(SimulationTest, RestartOfTheGroundNodeDelaysNoReportOfAClone) {
  constexpr double kMaxDelaySeconds = 70;  // One announcement interval, and the setup of the sessions.
  EXPECT_LT(measure_max_clone_report_delay_s(/*restarts_ground_node=*/false), kMaxDelaySeconds);
  const double delay_s = measure_max_clone_report_delay_s(/*restarts_ground_node=*/true);
  EXPECT_LT(delay_s, kMaxDelaySeconds);
}

TEST(AuditorTest, ReportsAFileLostByASpoolDiskThatIgnoresSyncs) {
  TestScenario scenario = make_chain_scenario();
  for (int index = 0; index < 10; ++index) scenario.add_file(0, 500'000, /*start_s=*/1);
  scenario.faults = {{1.1, 0, FaultAction::PowerLoss, 1}};
  Simulation simulation(scenario, make_audited_setup(scenario));
  simulation.run_until(0);
  simulation.get_hosts()[0].get_disk().set_faults({.ignores_sync = true});
  EXPECT_THAT(simulation.finish_run().violations, Contains(Field(&Violation::promise, Promise::NoLoss)));
}

TEST(AuditorTest, ReportsAnAcknowledgementFromAStoreDiskThatIgnoresSyncs) {
  TestScenario scenario = make_chain_scenario();
  for (int index = 0; index < 10; ++index) scenario.add_file(0, 1000);
  Simulation simulation(scenario, make_audited_setup(scenario));
  simulation.get_store_disk().set_faults({.ignores_sync = true});
  EXPECT_THAT(simulation.finish_run().violations, Contains(Field(&Violation::promise, Promise::VerifiedDelivery)));
}

TEST(FaultTrialTest, SeedReproducesTheTrial) {
  const TrialResult expected = run_fault_trial(7);
  EXPECT_NE(run_fault_trial(8).log, expected.log);
  const TrialResult repeated = run_fault_trial(7);
  EXPECT_EQ(repeated.log, expected.log);
  EXPECT_EQ(repeated.counts, expected.counts);
}

TEST(FaultTrialTest, FixedSeedsPassAndEveryFaultTakesEffect) {
  FaultCounts totals;
  FaultCounts operator_error_totals;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    const TrialResult result = run_fault_trial(seed);
    EXPECT_TRUE(result.violations.empty()) << format_reproduction(seed) << result.violations.front().message;
    for (const auto& [name, count] : result.counts) totals[name] += count;
    for (const auto& [name, count] : result.operator_error_counts) operator_error_totals[name] += count;
  }
  EXPECT_GT(totals.size(), kFaultKindCount + kLinkFaultKindCount);
  for (const auto& [name, count] : totals) EXPECT_GE(count, 10U) << name;
  EXPECT_FALSE(operator_error_totals.empty());
  for (const auto& [name, count] : operator_error_totals) EXPECT_GE(count, 3U) << name;
}

}  // namespace
}  // namespace crossflow
