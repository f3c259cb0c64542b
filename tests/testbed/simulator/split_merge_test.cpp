// Promise 4 in small fleets that split and merge. journal/splits-and-merges.md has the fault that each one shows.
#include "testbed/scenario/scenario_reader.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

class SplitMergeTest : public testing::TestWithParam<std::string> {};

TEST_P(SplitMergeTest, EveryTenantGetsItsPromisedShare) {
  const Scenario scenario = read_scenario(std::filesystem::path(SCENARIO_DIRECTORY) / GetParam()).value();
  const RunRecord record =
      Simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false)).finish_run();
  EXPECT_TRUE(has_kept_promises(record));
  ASSERT_TRUE(record.scores.worst_window.has_value());
  EXPECT_GE(record.scores.worst_window.value().ratio, 0.8);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, SplitMergeTest,
                         testing::Values("usage_counted_twice", "election_after_split", "deposed_coordinator",
                                         "distant_domain", "credit_after_link_failure", "fallback_overload"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace crossflow
