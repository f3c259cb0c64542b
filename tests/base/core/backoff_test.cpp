#include "base/core/backoff.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

TEST(BackoffTest, DelayGrowsToItsMaximumUntilReset) {
  Backoff backoff(1s, 5s);
  for (const Duration expected : {1s, 2s, 4s, 5s, 5s}) EXPECT_EQ(backoff.take_delay(), expected);
  backoff.reset_delay();
  EXPECT_EQ(backoff.get_delay(), 1s);
}

}  // namespace
}  // namespace crossflow
