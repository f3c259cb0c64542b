// Seeds of `simulate-faults` that once failed. A change of the nodes' I/O shifts a seed's random draws, so each cause
// also has a deterministic test beside its code.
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

}  // namespace
}  // namespace crossflow
