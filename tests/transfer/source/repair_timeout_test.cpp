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

}  // namespace
}  // namespace crossflow
