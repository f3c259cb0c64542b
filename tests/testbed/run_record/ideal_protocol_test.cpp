#include "testbed/run_record/ideal_protocol.hpp"

#include <gtest/gtest.h>

#include "tests/testbed/scenario/sample_scenario.hpp"

namespace crossflow {
namespace {

IdealScores score_sample(const SampleScenario& sample, double setup_time_s = 0) {
  return score_ideal_protocol(load_scenario(sample), /*path_delay_s=*/0, setup_time_s);
}

TEST(IdealProtocolTest, LosesOnlyHeadersOnAStandingBacklog) {
  const IdealScores scores = score_sample({.transfers = "0,far,a,1e9\n0,near,b,1e9"});
  EXPECT_NEAR(scores.efficiency.value(), 1408.0 / 1472, 0.003);
  EXPECT_NEAR(scores.min_share_ratio.value(), 1408.0 / 1472, 0.006);
  EXPECT_NEAR(scores.saturated_fraction, 1, 1e-9);
}

TEST(IdealProtocolTest, FilesThatFitInASecondAreNoStandingBacklog) {
  EXPECT_EQ(score_sample({.transfers = "0,far,a,1e5\n7,near,b,9e5"}).saturated_fraction, 0);
}

TEST(IdealProtocolTest, FailsOnAShareOfFewPacketsAndOnAContactNearItsSetupTime) {
  EXPECT_LT(score_sample({.tenants = "a,1\nb,400", .transfers = "0,far,a,1e9\n0,near,b,1e9"}).min_share_ratio.value(),
            0.6);
  const SampleScenario contact{.links = "10,14,near,4,gs,0,8,1,5,0", .transfers = "0,near,a,1e9"};
  EXPECT_NEAR(score_sample(contact, /*setup_time_s=*/1).min_share_ratio.value(), 0.75 * 1408 / 1472, 0.003);
}

TEST(IdealProtocolTest, PathDelayIsThatOfTheFarthestConnectedSatellite) {
  // A packet takes 1.2 ms on the downlink and 0.15 ms on the crosslink. Their delays are 5 ms, and the backhaul's 20
  // ms.
  EXPECT_NEAR(compute_path_delay_s(load_scenario({})), 0.03135, 1e-6);
  const SampleScenario short_crosslink{.links = "0,10,far,0,near,1,80,,5,0\n0,30,near,4,gs,0,10,1,5,0"};
  EXPECT_NEAR(compute_path_delay_s(load_scenario(short_crosslink)), 0.0262, 1e-6);
  EXPECT_EQ(compute_path_delay_s(load_scenario({.links = "0,100,far,0,near,1,80,,5,0"})), 0);
}

}  // namespace
}  // namespace crossflow
