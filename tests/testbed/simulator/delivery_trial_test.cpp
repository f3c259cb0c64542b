#include "testbed/fault_trials/delivery_trial.hpp"

#include <gtest/gtest.h>

#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

void expect_no_violation(std::uint64_t seed_count, double pause_probability) {
  for (std::uint64_t seed = 1; seed <= get_seed_count(seed_count); ++seed) {
    TrialResult result;
    run_delivery_trial(seed, result, pause_probability);
    EXPECT_TRUE(result.violations.empty()) << "seed " << seed << ": " << result.violations.front().message << "\n"
                                           << result.log;
  }
}

TEST(DeliveryTrialTest, FixedSeedsPass) { expect_no_violation(1000, /*pause_probability=*/0); }

TEST(DeliveryTrialTest, PausedProcessRepeatsNoDeliveryOfAnother) {
  expect_no_violation(300, /*pause_probability=*/0.01);
}

}  // namespace
}  // namespace crossflow
