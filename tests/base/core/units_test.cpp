#include "base/core/units.hpp"

#include <gtest/gtest.h>

#include <type_traits>

namespace crossflow {
namespace {

static_assert(!std::is_constructible_v<Rate, double> && !std::is_convertible_v<Rate, double>);

TEST(RateTest, ConvertsBetweenUnits) {
  EXPECT_EQ((8_mbps).to_bytes_per_second(), 1e6);
  EXPECT_EQ(Rate::from_bytes_per_second(31'250).to_megabits_per_second(), 0.25);
  EXPECT_EQ(Rate::from_bytes_and_duration(500'000, 500ms), 8_mbps);
}

TEST(RateTest, RelatesByteCountsToDurations) {
  EXPECT_EQ(8_mbps * 250ms, 250'000);
  EXPECT_EQ(8_mbps * 1500ns, 1);
  EXPECT_EQ(ByteCount{1000} / 8_mbps, 1ms);
}

TEST(RateTest, SaturatesAtZeroRateAndNegativeDuration) {
  EXPECT_EQ(8_mbps * -1s, 0);
  EXPECT_EQ(ByteCount{0} / Rate(), 0s);
  EXPECT_GT(TimePoint() + ByteCount{1} / Rate(), TimePoint() + 24h * 365);
}

}  // namespace
}  // namespace crossflow
