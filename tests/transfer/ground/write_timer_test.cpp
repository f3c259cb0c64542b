#include "transfer/ground/write_timer.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

constexpr TimePoint kStartTime{};

TEST(WriteTimerTest, ClassesSeparateStoresAndSizes) {
  EXPECT_EQ(make_write_class(3, 1), make_write_class(3, 200'000));
  EXPECT_EQ(make_write_class(3, 5 << 20), make_write_class(3, 8 << 20));
  EXPECT_NE(make_write_class(3, 1 << 20), make_write_class(3, 8 << 20));
  EXPECT_LT(make_write_class(3, std::uint64_t{1} << 62), make_write_class(4, 0));
}

TEST(WriteTimerTest, ReportsARunningWriteAndThenItsLatencyUntilItIsStale) {
  WriteTimer timer;
  timer.start_write(7, kStartTime);
  EXPECT_EQ(timer.get_latencies(kStartTime + 5s).at(7), 5s);
  timer.finish_write(7, kStartTime, kStartTime + 6s);
  EXPECT_EQ(timer.get_latencies(kStartTime + 7s).at(7), 6s);
  EXPECT_TRUE(timer.get_latencies(kStartTime + 8s).empty());
}

TEST(WriteTimerTest, CompoundWriteCountsAsPlainOnlyAfterItHasFinishedAsOne) {
  using Latencies = std::map<WriteClass, Duration>;
  const WriteClass plain_class = make_write_class(3, 8 << 20);
  const WriteClass compound_class = get_compound_class(plain_class);
  WriteTimer timer;
  timer.start_write(compound_class, kStartTime);
  timer.start_write(compound_class, kStartTime + 5s);
  EXPECT_EQ(timer.get_latencies(kStartTime + 8s), (Latencies{{compound_class, 8s}}));
  timer.finish_write(compound_class, kStartTime + 5s, kStartTime + 9s, /*is_plain=*/true);
  EXPECT_EQ(timer.get_latencies(kStartTime + 14s), (Latencies{{plain_class, 4s}, {compound_class, 5s}}));
  timer.finish_write(compound_class, kStartTime, kStartTime + 14s);
  EXPECT_EQ(timer.get_latencies(kStartTime + 14s), (Latencies{{compound_class, 14s}}));
}

TEST(WriteTimerTest, CommitDoesNotReplaceARecentPlainLatency) {
  const WriteClass compound_class = get_compound_class(7);
  WriteTimer timer;
  timer.start_write(compound_class, kStartTime);
  timer.start_write(compound_class, kStartTime + 5s);
  timer.finish_write(compound_class, kStartTime + 5s, kStartTime + 9s, /*is_plain=*/true);
  timer.finish_write(compound_class, kStartTime, kStartTime + 10s);
  EXPECT_EQ(timer.get_latencies(kStartTime + 10s).at(7), 4s);
}

TEST(WriteTimerTest, OneHungWriteDoesNotCountWhileOthersFinish) {
  WriteTimer timer;
  timer.start_write(7, kStartTime);
  timer.start_write(7, kStartTime + 10s);
  timer.finish_write(7, kStartTime + 10s, kStartTime + 10s + 20ms);
  EXPECT_EQ(timer.get_latencies(kStartTime + 10s + 30ms).at(7), 20ms);
}

}  // namespace
}  // namespace crossflow
