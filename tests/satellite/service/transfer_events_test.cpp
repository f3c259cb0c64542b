#include "satellite/service/transfer_events.hpp"

#include <gmock/gmock.h>

namespace crossflow {
namespace {

TEST(TransferEventsTest, ReportsAGapOnlyAfterDiscardingEvents) {
  TransferEvents events(1);
  for (std::uint64_t index = 0; index < TransferEvents::kMaxEventCount; ++index) events.add_event({.size = index});
  const EventPage first = events.wait_for_events("", {}).value();
  EXPECT_FALSE(first.has_gap);
  events.add_event({});
  EXPECT_TRUE(events.wait_for_events("", {})->has_gap);
  const EventPage second = events.wait_for_events(first.cursor, {}).value();
  EXPECT_FALSE(second.has_gap);
  EXPECT_EQ(second.events.at(0).size, kMaxPageSize);
}

}  // namespace
}  // namespace crossflow
