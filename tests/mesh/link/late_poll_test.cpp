// A sender whose host stalls for longer than the poll interval.
#include <gtest/gtest.h>

#include "mesh/link/pacer.hpp"
#include "tests/mesh/link/link_pair.hpp"

namespace crossflow {
namespace {

TEST(LatePollTest, LinkStaysFullWhileItsSenderStallsForAThirdOfTheTime) {
  for (const Role receiver_role : {Role::Satellite, Role::Station}) {
    LinkPair pair({.settings = {.symbol_format = {.has_payload = false}, .poll_interval = 1ms},
                   .conditions = {100_mbps, 5ms, 0.05},
                   .receiver_role = receiver_role});
    pair.measure_efficiency(2s);
    constexpr int kStallCount = 100;
    double efficiency = 0;
    for (int stall = 0; stall < kStallCount; ++stall) {
      pair.sender.is_paused = true;
      efficiency += pair.measure_efficiency(15ms) / 3 / kStallCount;
      pair.sender.is_paused = false;
      efficiency += pair.measure_efficiency(30ms) * 2 / 3 / kStallCount;
    }
    EXPECT_GT(efficiency, 0.97);
    EXPECT_NEAR(pair.sender.get_status().loss, 0.05, 0.01);
  }
}

TEST(LatePollTest, PunctualPollsAndIdleTimeKeepTheMinimumTarget) {
  AdaptiveQueueTarget target(1ms, kStartTime);
  EXPECT_EQ(target.update_target(kStartTime + 10s, 500_mbps, kStartTime), select_queue_target(1ms));
  // The requested wake time is in the past, which is not the driver's delay.
  EXPECT_EQ(target.update_target(TimePoint::min(), 500_mbps, kStartTime + 10s + 1ms), select_queue_target(1ms));
  EXPECT_EQ(target.update_target(TimePoint::max(), 500_mbps, kStartTime + 10s + 2ms), select_queue_target(1ms));
  EXPECT_EQ(target.update_target(TimePoint::max(), 500_mbps, kStartTime + 1h), select_queue_target(1ms));
}

TEST(LatePollTest, TargetIsLimitedAndReturnsToItsMinimum) {
  AdaptiveQueueTarget target(1ms, kStartTime);
  EXPECT_EQ(target.update_target(TimePoint::max(), 500_mbps, kStartTime + 1s), kMaxQueueTarget);
  EXPECT_EQ(target.update_target(TimePoint::max(), 500_mbps, kStartTime + 3s), kMaxQueueTarget - 10ms);
  EXPECT_EQ(target.update_target(TimePoint::max(), 500_mbps, kStartTime + 9s), select_queue_target(1ms));
}

TEST(LatePollTest, FastLinkKeepsItsShortBursts) {
  AdaptiveQueueTarget target(1ms, kStartTime);
  EXPECT_EQ(target.update_target(TimePoint::max(), 10'000_mbps, kStartTime + 1s), select_queue_target(1ms));
}

}  // namespace
}  // namespace crossflow
