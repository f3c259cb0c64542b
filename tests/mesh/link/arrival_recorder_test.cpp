#include "mesh/link/arrival_recorder.hpp"

#include <gtest/gtest.h>

#include <map>

#include "base/core/random.hpp"

namespace crossflow {
namespace {

TEST(ArrivalRecorderTest, TotalsStayConsistentAndBecomeExactUnderLossAndReordering) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const double jitter_s = 0.02 * random.draw_fraction() * static_cast<double>(seed % 4);
    const double packet_s = 1e-6 * static_cast<double>(1 + random.draw_below(500));
    std::multimap<TimePoint, std::uint64_t> arrivals;
    constexpr std::uint64_t kPacketCount = 6000;
    for (std::uint64_t number = 1; number <= kPacketCount; ++number) {
      if (number < kPacketCount && random.draw_below(20) == 0) continue;
      const double arrival_s = packet_s * static_cast<double>(number) + jitter_s * random.draw_fraction();
      arrivals.emplace(TimePoint() + from_seconds(arrival_s), number);
    }
    ArrivalRecorder recorder;
    Feedback previous;
    for (const auto& [time, number] : arrivals) {
      recorder.record_arrival(number, /*is_back_to_back=*/true, /*is_full_size=*/true, time);
      if (random.draw_below(30) > 0) continue;
      Feedback feedback;
      recorder.fill_feedback(feedback, time);
      ASSERT_GE(feedback.highest_packet_number, previous.highest_packet_number);
      ASSERT_LT(feedback.missing_packet_count, feedback.highest_packet_number);
      ASSERT_GE(feedback.gap_count, previous.gap_count);
      ASSERT_LT(feedback.gap_count, kPacketCount);
      ASSERT_GE(feedback.pair_nanoseconds, previous.pair_nanoseconds);
      previous = feedback;
    }
    recorder.fill_feedback(previous, arrivals.rbegin()->first + 1s);
    EXPECT_EQ(previous.highest_packet_number, kPacketCount);
    EXPECT_EQ(previous.missing_packet_count, kPacketCount - arrivals.size());
    EXPECT_FALSE(recorder.has_unreported_packets());
  }
}

}  // namespace
}  // namespace crossflow
