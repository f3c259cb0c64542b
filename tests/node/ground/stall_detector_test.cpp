#include "node/ground/stall_detector.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

class StallDetectorTest : public testing::Test {
 protected:
  bool is_stalled_after(Duration duration) {
    detector_.update_state(counters_, now_ += duration);
    return detector_.get_state() == StoreState::Stalled;
  }

  StallDetector detector_;
  ReceiverCounters counters_;
  TimePoint now_;
};

TEST_F(StallDetectorTest, BacklogIsStalledOnlyWithoutProgress) {
  counters_.store_backlog_bytes = 1;
  for (int index = 0; index < 5; ++index) {
    ++counters_.stored_segments;
    EXPECT_FALSE(is_stalled_after(14s));
  }
  EXPECT_FALSE(is_stalled_after(14s));
  EXPECT_TRUE(is_stalled_after(1s));
  ++counters_.stored_segments;
  EXPECT_FALSE(is_stalled_after(0s));
}

TEST_F(StallDetectorTest, StallExpiresAndReturnsWhileQueriesFail) {
  counters_.is_store_down = true;
  EXPECT_FALSE(is_stalled_after(1h));
  EXPECT_TRUE(is_stalled_after(15s));
  EXPECT_FALSE(is_stalled_after(5min));
  EXPECT_TRUE(is_stalled_after(15s));
  counters_.is_store_down = false;
  EXPECT_FALSE(is_stalled_after(0s));
  EXPECT_EQ(detector_.get_wake_time(), std::nullopt);
}

TEST_F(StallDetectorTest, OneFailedStoreOfSeveralStallsUntilItsRecoveryDespiteProgress) {
  counters_ = {.failed_stores = 1, .is_store_down = true};
  EXPECT_FALSE(is_stalled_after(0s));
  ++counters_.stored_segments;
  EXPECT_TRUE(is_stalled_after(15s));
  EXPECT_TRUE(is_stalled_after(5min));
  counters_ = {.stored_segments = counters_.stored_segments};
  EXPECT_FALSE(is_stalled_after(0s));
}

}  // namespace
}  // namespace crossflow
