#include "ground/destinations/event_throttle.hpp"

#include <gtest/gtest.h>

#include <map>

namespace crossflow {
namespace {

TEST(EventThrottleTest, EachEventIsSentAlthoughEveryEventStartsAPause) {
  EventThrottle throttle;
  std::map<std::string, int> send_counts;
  for (TimePoint now(1h); now < TimePoint(1h + 6min); now += 1min) {
    for (const char* id : {"a", "b", "c"}) {
      if (!throttle.admit_event(id, now)) continue;
      ++send_counts[id];
      throttle.record_response(id, 5s, now);
    }
  }
  EXPECT_EQ(send_counts, (std::map<std::string, int>{{"a", 2}, {"b", 2}, {"c", 2}}));
}

TEST(EventThrottleTest, AbandonedEventDelaysOthersForTwoMinutesAtMost) {
  EventThrottle throttle;
  const TimePoint now(1h);
  throttle.record_response("rejected", 5s, now);
  EXPECT_FALSE(throttle.admit_event("abandoned", now));
  EXPECT_TRUE(throttle.admit_event("rejected", now + 2min));
}

TEST(EventThrottleTest, OnlyTimeoutsOfDifferentEventsStartAPause) {
  EventThrottle throttle;
  const TimePoint now(1h);
  for (int count = 0; count < 2; ++count) throttle.record_missing_response("slow", 15s, now);
  EXPECT_TRUE(throttle.admit_event("other", now));
  throttle.record_missing_response("other", 15s, now);
  EXPECT_FALSE(throttle.admit_event("third", now + 59s));
  EXPECT_TRUE(throttle.admit_event("third", now + 60s));
}

}  // namespace
}  // namespace crossflow
