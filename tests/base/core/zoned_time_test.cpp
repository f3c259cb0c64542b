#include "base/core/zoned_time.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

TEST(ZonedTimeTest, AppliesTheOffsetAndTheFraction) {
  EXPECT_EQ(parse_zoned_time("1970-01-02T05:30:01.25+05:30"), WallTime(24h + 1250ms));
  EXPECT_EQ(parse_zoned_time("1970-01-01T00:00:00-23:00"), WallTime(23h));
  EXPECT_EQ(parse_zoned_time("0001-01-01T00:00:00Z"), WallTime());
}

TEST(ZonedTimeTest, RejectsMalformedTimes) {
  for (const char* text : {"27-03-01T12:00:00Z", "2027-03-01T12:00:00+24:00", "2027-03-01T12:00:00-99:00",
                           "2027-03-01T12:00:00.5.5Z", "2027-03-01T12:00:00", "2027-02-30T00:00:00Z", ""})
    EXPECT_FALSE(parse_zoned_time(text)) << text;
}

}  // namespace
}  // namespace crossflow
