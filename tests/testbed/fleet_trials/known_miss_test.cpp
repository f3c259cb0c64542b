// Random fleets that are known to miss promise 4. Each test states the right result, and is expected to fail.
#include <gtest/gtest-spi.h>

#include "testbed/fleet_trials/fleet_trial.hpp"

namespace crossflow {
namespace {

void expect_missed_share(std::uint64_t seed) {
  const double ratio = run_fleet_trial(make_random_fleet(seed)).value().min_share_ratio.value();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(ratio, 0.8), "ratio");
}

// Other tenants' minimum rates end the share after about a second, so no later round can repay the wait for a grant.
TEST(KnownMissTest, ShareThatLastsOneSecondIsMet) { expect_missed_share(50028); }

// The accounts charge a tenant for allocations that never reached its satellite.
TEST(KnownMissTest, LostAllocationsCostNoShare) { expect_missed_share(50217); }

}  // namespace
}  // namespace crossflow
