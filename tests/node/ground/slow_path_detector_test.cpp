#include "node/ground/slow_path_detector.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

constexpr ByteCount kQueuedBytes = 1'000'000;

class SlowPathDetectorTest : public testing::Test {
 protected:
  bool run_second(Rate capacity, ByteCount queued_bytes) {
    now_ += 1s;
    return detector_.update_verdict(capacity, /*equal_part=*/8_mbps, queued_bytes, now_);
  }

  /// Queues data for a path of 1 Mbit/s until it is avoided, and returns the seconds until its retry.
  int measure_avoided_seconds() {
    for (int second = 0; second < 3; ++second) EXPECT_FALSE(run_second(1_mbps, kQueuedBytes)) << second;
    EXPECT_TRUE(run_second(1_mbps, kQueuedBytes));
    int second_count = 1;
    while (second_count < 1000 && run_second(1_mbps, 0)) ++second_count;
    return second_count;
  }

 private:
  SlowPathDetector detector_;
  TimePoint now_;
};

TEST_F(SlowPathDetectorTest, RetryDelayGrowsWhileThePathStaysSlow) {
  for (const int expected_seconds : {10, 40, 160, 300, 300}) EXPECT_EQ(measure_avoided_seconds(), expected_seconds);
}

TEST_F(SlowPathDetectorTest, RetryDelayIsResetAfterFiveMinutesWithoutAVerdict) {
  measure_avoided_seconds();
  for (int second = 0; second < 290; ++second) ASSERT_FALSE(run_second(16_mbps, kQueuedBytes));
  EXPECT_EQ(measure_avoided_seconds(), 40);
  for (int second = 0; second < 300; ++second) ASSERT_FALSE(run_second(16_mbps, kQueuedBytes));
  EXPECT_EQ(measure_avoided_seconds(), 10);
}

TEST_F(SlowPathDetectorTest, IdlePathGetsTimeToCorrectItsEstimate) {
  for (int second = 0; second < 60; ++second) ASSERT_FALSE(run_second(1_mbps, 0));
  for (const Rate capacity : {1_mbps, 2_mbps, 4_mbps, 8_mbps}) EXPECT_FALSE(run_second(capacity, kQueuedBytes));
}

}  // namespace
}  // namespace crossflow
