#include "transfer/source/repair_timeout.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

TEST(RepairTimeoutTest, OnlyABacklogThatPrecedesTheOvertakingSymbolDefersRepairs) {
  const TimePoint deadline(1h);
  RepairTimeout timeout;
  timeout.set_backlog("sending", /*has_backlog=*/true, deadline);
  timeout.record_arrival(deadline + 6s);
  timeout.set_backlog("repairing", /*has_backlog=*/true, deadline + 7s);
  EXPECT_FALSE(timeout.is_overtaken("sending", deadline));
  EXPECT_TRUE(timeout.is_overtaken("repairing", deadline));
}

TEST(RepairTimeoutTest, OvertakenSymbolStaysOvertakenAfterAnOutage) {
  const TimePoint deadline(1h);
  RepairTimeout timeout;
  timeout.record_arrival(deadline + 6s);
  timeout.restart(deadline + 8s);
  timeout.record_arrival(deadline + 9s);
  EXPECT_TRUE(timeout.is_overtaken("tenant", deadline));
  EXPECT_FALSE(timeout.is_overtaken("tenant", deadline + 2s));
}

TEST(RepairTimeoutTest, SymbolFromACutOffRelayDelaysOnlyTheRepairsOfABacklog) {
  const TimePoint deadline(1h);
  const TimePoint now = deadline + 25s;
  RepairTimeout timeout;
  timeout.set_backlog("sending", /*has_backlog=*/true, deadline);
  timeout.record_arrival(deadline + 20s);
  timeout.add_sample(deadline, now, now);
  EXPECT_LT(timeout.get_timeout("idle", now), 1s);
  EXPECT_GT(timeout.get_timeout("sending", now), 25s);
  timeout.add_sample(deadline + 21s, now, now);
  EXPECT_GT(timeout.get_timeout("idle", now), 4s);
}

}  // namespace
}  // namespace crossflow
