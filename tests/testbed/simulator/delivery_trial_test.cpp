#include "testbed/fault_trials/delivery_trial.hpp"

#include <gtest/gtest.h>

#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

TEST(DeliveryTrialTest, FixedSeedsPass) {
  for (std::uint64_t seed = 1; seed <= get_seed_count(1000); ++seed) {
    TrialResult result;
    run_delivery_trial(seed, result);
    EXPECT_TRUE(result.violations.empty()) << "seed " << seed << ": " << result.violations.front().message << "\n"
                                           << result.log;
  }
}

}  // namespace
}  // namespace crossflow
