// Random fleets that are known to miss promise 4. Each test states the right result, and is expected to fail.
#include <gtest/gtest-spi.h>

#include "testbed/fleet_trials/fleet_trial.hpp"
#include "testbed/simulator/simulation.hpp"

namespace crossflow {
namespace {

/// Any change of the product shifts which packets are lost, so a miss is looked for in this many runs.
constexpr int kMaxRunCount = 6;

RunRecord simulate_scenario(const Scenario& scenario) {
  return Simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false)).finish_run();
}

/// Returns the first share ratio under 0.8, or else that of the last run.
double find_missed_ratio(std::uint64_t seed, int max_run_count) {
  Scenario scenario = make_random_fleet(seed).scenario;
  double ratio = 1;
  for (int run = 0; run < max_run_count && ratio >= 0.8; ++run, ++scenario.seed)
    ratio = simulate_scenario(scenario).scores.worst_window.value().ratio;
  testing::Test::RecordProperty("ratio", std::to_string(ratio));
  return ratio;
}

void expect_missed_share(std::uint64_t seed, int max_run_count = kMaxRunCount) {
  const double ratio = find_missed_ratio(seed, max_run_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(ratio, 0.8), "ratio");
}

// Other tenants' minimum rates end the share after about a second, so no later round can repay the wait for a grant.
TEST(KnownMissTest, ShareThatLastsOneSecondIsMet) { expect_missed_share(50028); }

// A downlink falls to a tenth of its rate, and the relays' queues then precede all grants for 5 s.
TEST(KnownMissTest, QueuesBehindASlowerDownlinkCostNoShare) { expect_missed_share(70155); }

// Contacts that end early count as fades, so the rounds plan queues of 0.5 s, which delay each rise of a share.
TEST(KnownMissTest, ContactsOfTenSecondsCostNoShare) { expect_missed_share(50024); }

// The last bytes of a file wait in the relays' queues for 5 s.
TEST(KnownMissTest, EndOfAFileBehindLongQueuesCostsNoShare) { expect_missed_share(50217); }

// A contact outlasts its plan at 418 Mbit/s, while the satellite obeys the 37 Mbit/s of the next planned one.
TEST(KnownMissTest, LinkThatIsFasterThanItsPlanCostsNoShare) { expect_missed_share(110749); }

// A chain of 34 satellites splits or merges about every second, and each change costs its rounds 1 to 5 s.
TEST(KnownMissTest, FrequentPartitionsCostNoShare) { expect_missed_share(80020); }

// The same on a lossy chain, in about one run of six.
TEST(KnownMissTest, FrequentPartitionsOfALossyChainCostNoShare) { expect_missed_share(75, 8 * kMaxRunCount); }

// This one must pass.
TEST(KnownMissTest, LossyChainPassesTheOtherChecksAndKeepsItsShareOnAverage) {
  constexpr int kRunCount = 8;
  RandomFleet fleet = make_random_fleet(75);
  FleetResult result = run_fleet_trial(fleet).value();
  result.checks.erase(kShareCheck);
  EXPECT_EQ(result.format_failures(), "") << result.log;
  double ratio_sum = 0;
  for (int run = 0; run < kRunCount; ++run, ++fleet.scenario.seed) {
    const double ratio = simulate_scenario(fleet.scenario).scores.worst_window.value().ratio;
    EXPECT_GE(ratio, 0.75) << "seed " << fleet.scenario.seed;
    ratio_sum += ratio;
  }
  RecordProperty("mean_ratio", std::to_string(ratio_sum / kRunCount));
  EXPECT_GE(ratio_sum / kRunCount, 0.8);
}

/// The parameter is the index of the run.
using SimilarCapacitiesTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, SimilarCapacitiesTest, testing::Range(0, 5 * kMaxRunCount));

// This one must pass. A share is the difference of two capacities, so errors of 2% halve it. One run in ten missed it.
TEST_P(SimilarCapacitiesTest, ShareBetweenTwoSimilarCapacitiesIsMet) {
  Scenario scenario = make_random_fleet(90127).scenario;
  scenario.seed += GetParam();
  EXPECT_GE(simulate_scenario(scenario).scores.worst_window.value().ratio, 0.8);
}

// This one must pass. A share falls, and the debt of the old one is repaid from the new one.
TEST(KnownMissTest, DebtOfAnEarlierShareCostsNoLaterShare) { EXPECT_GE(find_missed_ratio(80151, kMaxRunCount), 0.8); }

// Messages round the weights, so scaled ones give another run, and this fleet's ratio varies widely between runs.
TEST(KnownMissTest, ScalingAllWeightsChangesNoShare) {
  RandomFleet fleet = make_random_fleet(80020);
  std::optional<std::string> violation;
  for (int run = 0; run < 5 * kMaxRunCount && !violation; ++run, ++fleet.scenario.seed) {
    const PropertyCase test_case = make_property_case(fleet, FleetProperty::ScaledWeights);
    violation =
        find_property_violation(test_case, simulate_scenario(fleet.scenario), simulate_scenario(test_case.variant));
  }
  RecordProperty("violation", violation.value_or(""));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, std::nullopt), "violation");
}

// This one must pass.
TEST(KnownMissTest, ScalingAllWeightsChangesNoShareBehindAFailingDownlink) {
  const RandomFleet fleet = make_random_fleet(70026);
  const PropertyCase test_case = make_property_case(fleet, FleetProperty::ScaledWeights);
  EXPECT_EQ(find_property_violation(test_case, simulate_scenario(fleet.scenario), simulate_scenario(test_case.variant)),
            std::nullopt);
}

// The same fleet misses the promise itself in about half of its runs.
TEST(KnownMissTest, FailingDownlinkCostsNoShare) { expect_missed_share(70026, 5 * kMaxRunCount); }

}  // namespace
}  // namespace crossflow
