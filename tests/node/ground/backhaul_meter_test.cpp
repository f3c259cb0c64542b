#include "node/ground/backhaul_meter.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace crossflow {
namespace {

TEST(BackhaulMeterTest, QueueDrainsWithoutIdlingTheBackhaulWhenLimitsApplyLate) {
  constexpr Rate kCapacity = 1_mbps;
  constexpr Duration kStep = 100ms;
  for (const Duration delay : {500ms, 4000ms}) {
    BackhaulMeter meter;
    std::deque<Rate> limits(delay / kStep, kCapacity);
    ByteCount queued_bytes = kCapacity * 1500ms;
    ByteCount sent_bytes = 0;
    for (TimePoint now(1h); now < TimePoint(1h + 20s); now += kStep, limits.pop_front()) {
      queued_bytes += limits.front() * kStep;
      const ByteCount step_bytes = std::min(queued_bytes, kCapacity * kStep);
      queued_bytes -= step_bytes;
      sent_bytes += step_bytes;
      meter.update_limit(queued_bytes, sent_bytes, kCapacity, delay, now);
      limits.push_back(meter.get_capacity(kCapacity));
    }
    EXPECT_GT(sent_bytes, 0.99 * kCapacity * 20s) << delay / 1ms;
  }
}

}  // namespace
}  // namespace crossflow
