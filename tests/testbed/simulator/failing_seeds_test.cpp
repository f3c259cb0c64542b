// Seeds of `simulate-faults` that once failed. A change of the nodes' I/O shifts a seed's random draws, so each cause
// also has a deterministic test beside its code.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "testbed/fault_trials/fault_trial.hpp"

namespace crossflow {
namespace {

TEST(FailingSeedTest, StagedFileWithAFlippedBitIsNotReleased) {
  EXPECT_TRUE(run_fault_trial(116501).violations.empty());
}

TEST(FailingSeedTest, FailedDuplicateWriteLeavesTheReleaseDurable) {
  EXPECT_TRUE(run_fault_trial(2113288).violations.empty());
}

TEST(FailingSeedTest, QueuedFilesLeaveAfterTheLastFault) { EXPECT_TRUE(run_fault_trial(421116).violations.empty()); }

TEST(FailingSeedTest, EvictionBehindAnUnsyncedAcknowledgementIsJudgedInItsOwnStep) {
  EXPECT_TRUE(run_fault_trial(7125204).violations.empty());
}

TEST(FailingSeedTest, RefusedAttemptLeavesNoRecord) { EXPECT_TRUE(run_fault_trial(714862).violations.empty()); }

TEST(FailingSeedTest, RespooledDuplicateExplainsARefusal) { EXPECT_TRUE(run_fault_trial(209991).violations.empty()); }

TEST(FailingSeedTest, SecondCopyGivesNoReceiptForAnUnpublishedFile) {
  EXPECT_TRUE(run_fault_trial(7113004).violations.empty());
}

void expect_no_violation(std::uint64_t seed) {
  for (const Violation& violation : run_fault_trial(seed).violations) ADD_FAILURE() << violation.message;
}

// The causes of these two are unknown (docs/known-issues.md). If one passes after an unrelated change, find a new seed.
TEST(FailingSeedTest, CopyOfATakenFileIsRemoved) {
  EXPECT_NONFATAL_FAILURE(expect_no_violation(9109966), "is taken, but its copy remains");
}

TEST(FailingSeedTest, RepeatedStoreCommandSucceeds) {
  EXPECT_NONFATAL_FAILURE(expect_no_violation(9123424), "a command keeps failing");
}

}  // namespace
}  // namespace crossflow
