#include "testbed/fleet_trials/fleet_trial.hpp"

#include <gmock/gmock.h>

#include "testbed/random_trials/seed_runner.hpp"
#include "testbed/simulator/simulation.hpp"
#include "tests/testbed/scenario/sample_scenario.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;
using testing::Optional;

/// Two satellites in a chain, with one downlink of 1 Mbit/s and two tenants that have the weights 1 and 3.
RandomFleet make_small_fleet() {
  RandomFleet fleet{.ideal = {.saturated_fraction = 1}};
  fleet.scenario = load_scenario({.settings = "duration_s = 60\ndrain_s = 0\nground_nodes = 1\nmust_drain = false",
                                  .links = "0,99,far,0,near,1,4,,5,0\n0,99,near,4,gs,0,1,,5,0",
                                  .transfers = "0,far,a,1e8\n0,far,b,1e8"});
  fleet.parameters.min_downlink_mbps = fleet.parameters.downlink_mbps = 1;
  fleet.parameters.min_crosslink_mbps = fleet.parameters.crosslink_mbps = 4;
  return fleet;
}

RunRecord simulate_without_payload(const Scenario& scenario) {
  return Simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false)).finish_run();
}

TEST(FleetTrialTest, SmallFleetPassesEveryCheck) {
  const FleetResult result = require_value(run_fleet_trial(make_small_fleet()));
  EXPECT_EQ(result.checks.size(), 4);
  EXPECT_EQ(result.format_failures(), "");
}

TEST(FleetTrialTest, RoutingThatIgnoresWeightsFailsTheShareCheck) {
  const FleetResult result = require_value(run_fleet_trial(make_small_fleet(), {{.routing = RoutingMode::Ecmp}}));
  EXPECT_THAT(result.checks.at(kShareCheck), Optional(HasSubstr("tenant b got 0.6")));
  EXPECT_THAT(result.log, HasSubstr("far in outer (weight 3"));
}

TEST(FleetTrialTest, RoutingThatLeavesADownlinkIdleFailsTheEfficiencyCheck) {
  RandomFleet fleet = make_small_fleet();
  ScenarioLink downlink = fleet.scenario.links.back();
  downlink.a.node = 0;
  downlink.b.terminal = 1;
  fleet.scenario.links.push_back(downlink);
  const FleetResult result = require_value(run_fleet_trial(fleet, {{.routing = RoutingMode::ShortestPath}}));
  EXPECT_THAT(result.checks.at(kEfficiencyCheck), Optional(HasSubstr("0.4")));
}

// The satellite sends into an outage of its downlink for 8 s, and other satellites have joined it when the link
// returns.
TEST(FleetTrialTest, DataThatAFailedDownlinkReturnsStarvesNoTenant) {
  EXPECT_GE(simulate_without_payload(make_random_fleet(90021).scenario).scores.worst_window.value().ratio, 0.8);
}

class FleetPropertyTest : public testing::TestWithParam<FleetProperty> {};

TEST_P(FleetPropertyTest, AcceptsAnEqualRunAndReportsASlowerOne) {
  const RandomFleet fleet = make_small_fleet();
  PropertyCase test_case = make_property_case(fleet, GetParam());
  const RunRecord reference = simulate_without_payload(test_case.reference ? *test_case.reference : fleet.scenario);
  EXPECT_EQ(find_property_violation(test_case, reference, reference), std::nullopt);

  test_case.variant.faults.push_back({2, test_case.variant.list_nodes(Role::Station).front(), FaultAction::Pause, 15});
  const RunRecord slower = simulate_without_payload(test_case.variant);
  EXPECT_THAT(find_property_violation(test_case, reference, slower),
              Optional(HasSubstr(test_case.reference ? "the latency of" : "the decoded bytes of")));
  if (!test_case.reference) return;
  // Only one more byte must not make a file much faster either.
  EXPECT_EQ(find_property_violation(test_case, /*reference=*/slower, /*variant=*/reference).has_value(),
            GetParam() == FleetProperty::ExtraByte);
}

INSTANTIATE_TEST_SUITE_P(Properties, FleetPropertyTest, testing::ValuesIn(kFleetProperties),
                         [](const auto& test) { return std::string(to_string(test.param)); });

class FleetSampleTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FleetSampleTest, PassesEveryCheck) {
  const FleetResult result = require_value(run_fleet_trial(make_random_fleet(GetParam())));
  EXPECT_EQ(result.format_failures(), "") << format_reproduction("simulate-fleets", GetParam()) << result.log;
}

// Selected by cost and coverage, never by outcome: cheap seeds that together have every trait and every property.
// Seed 75 belongs to this sample, but is in known_miss_test.cpp, because some of its runs miss promise 4.
INSTANTIATE_TEST_SUITE_P(Seeds, FleetSampleTest,
                         testing::Values(2, 12, 14, 19, 20, 43, 67, 88, 108, 111, 115, 117, 362, 795),
                         testing::PrintToStringParamName());

// One large file fills a slow uplink, so its ground node has the only long queue. That must cause no bypass.
INSTANTIATE_TEST_SUITE_P(Regressions, FleetSampleTest, testing::Values(720084), testing::PrintToStringParamName());

}  // namespace
}  // namespace crossflow
