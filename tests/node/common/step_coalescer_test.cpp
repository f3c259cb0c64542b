#include "node/common/step_coalescer.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

/// Returns the interval that a node with a steady rate settles on. Each step starts 100 us late.
Duration get_steady_interval(std::size_t datagrams_per_ms, Duration poll_interval, bool tolerates_late_steps) {
  StepCoalescer coalescer(poll_interval);
  TimePoint now(1h);
  Duration interval = poll_interval;
  for (int step = 0; step < 10; ++step, now += interval) {
    coalescer.record_step(now + 100us, datagrams_per_ms * interval / 1ms, tolerates_late_steps);
    interval = coalescer.get_end_time() - now;
  }
  return interval;
}

TEST(StepCoalescerTest, NeverDelaysANodeWithFewDatagrams) {
  StepCoalescer coalescer(1ms);
  const TimePoint now(-5s);  // The simulator's warm-up has negative times.
  coalescer.record_step(now, 7, /*tolerates_late_steps=*/true);
  EXPECT_LT(coalescer.get_end_time(), now);
  coalescer.record_step(now + 1s, 8, /*tolerates_late_steps=*/true);
  EXPECT_EQ(coalescer.get_end_time(), now + 1s + 3ms);
}

TEST(StepCoalescerTest, ShortensTheIntervalAsTheRateRises) {
  EXPECT_EQ(get_steady_interval(40, 1ms, true), 3ms);
  EXPECT_EQ(get_steady_interval(100, 1ms, true), 2ms);
  EXPECT_EQ(get_steady_interval(1000, 1ms, true), 1ms);
}

TEST(StepCoalescerTest, KeepsALongOrRequiredPollInterval) {
  EXPECT_EQ(get_steady_interval(40, 1ms, false), 1ms);
  EXPECT_EQ(get_steady_interval(10, 2ms, true), 2ms);
  EXPECT_EQ(get_steady_interval(10, 10ms, true), 10ms);
}

}  // namespace
}  // namespace crossflow
