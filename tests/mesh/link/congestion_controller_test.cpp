#include "mesh/link/congestion_controller.hpp"

#include <gtest/gtest.h>

#include <utility>

namespace crossflow {
namespace {

constexpr Duration kReportInterval = 10ms;
constexpr LossSample kLosslessSample{.sent_count = 10};

/// A backhaul's controller whose window has started at a given base round time.
class CongestedBackhaul {
 public:
  explicit CongestedBackhaul(Duration base_round_time) {
    add_report({.sent_count = 1000, .lost_count = 900, .gap_count = 100}, base_round_time);
  }

  void add_report(const LossSample& sample, Duration base_round_time) {
    const TimePoint previous_send_time = std::exchange(now_, now_ + kReportInterval);
    controller.add_report({.sample = sample,
                           .previous_send_time = previous_send_time,
                           .base_round_time = base_round_time,
                           .has_standing_queue = true,
                           .long_queue_start = std::nullopt,
                           .link_rate = Rate::from_bytes_per_second(1e8)},
                          now_);
  }

  CongestionController controller{/*packet_bytes=*/1000, /*poll_interval=*/1ms, /*is_backhaul=*/true, TimePoint()};

 private:
  TimePoint now_;
};

TEST(CongestionControllerTest, WindowExpiresInSecondsAfterTheBaseRoundTimeFalls) {
  for (const Duration initial_round_time : {40ms, 400ms, 4000ms, 40'000ms}) {
    CongestedBackhaul backhaul(initial_round_time);
    ASSERT_TRUE(backhaul.controller.get_capacity());
    for (Duration elapsed{}; elapsed < 10s; elapsed += kReportInterval) backhaul.add_report(kLosslessSample, 40ms);
    EXPECT_FALSE(backhaul.controller.get_capacity()) << initial_round_time / 1ms << " ms";
  }
}

TEST(CongestionControllerTest, LinksWithDifferentRoundTimesDoNotChangeTheCapacity) {
  CongestedBackhaul backhaul(200ms);
  const Rate initial_capacity = backhaul.controller.get_capacity().value();
  for (const Duration base_round_time : {100ms, 10ms, 200ms, 10ms}) {
    backhaul.add_report(kLosslessSample, base_round_time);
    EXPECT_NEAR(backhaul.controller.get_capacity().value() / initial_capacity, 1, 0.01) << base_round_time / 1ms;
  }
}

}  // namespace
}  // namespace crossflow
