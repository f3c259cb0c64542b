// Seeds of `simulate-faults` that show known issues. A change of the nodes' I/O shifts a seed's random draws, so a seed
// that starts to pass proves no fix.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "testbed/fault_trials/fault_trial.hpp"

namespace crossflow {
namespace {

void expect_failing_seed(std::uint64_t seed) {
  const TrialResult result = run_fault_trial(seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result.violations.empty()), "violations");
}

TEST(FailingSeedTest, StagedFileWithAFlippedBitIsNotReleased) { expect_failing_seed(116501); }

TEST(FailingSeedTest, QueuedFilesLeaveAfterTheLastFault) { expect_failing_seed(421116); }

}  // namespace
}  // namespace crossflow
