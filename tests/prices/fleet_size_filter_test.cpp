#include "prices/fleet_size_filter.hpp"

#include <gtest/gtest.h>

namespace crossflow::prices {
namespace {

class FleetSizeFilterTest : public testing::Test {
 protected:
  FleetSizeFilterTest() { filter.set_confirmed_count(600); }

  FleetSizeFilter filter;
};

TEST_F(FleetSizeFilterTest, ScalesWaitForThreeAgreeingSumsButFractionsDoNot) {
  for (const double count : {400, 480, 481}) {
    const FleetSizeFilter::Verdict verdict = filter.add_count(count);
    EXPECT_TRUE(verdict.updates_fractions);
    EXPECT_FALSE(verdict.updates_scales);
  }
  EXPECT_TRUE(filter.add_count(480).updates_scales);
}

TEST_F(FleetSizeFilterTest, FractionsFollowTheSecondHighCount) {
  EXPECT_FALSE(filter.add_count(800).updates_fractions);
  EXPECT_TRUE(filter.add_count(720).updates_fractions);
}

TEST_F(FleetSizeFilterTest, ARootThatIsAloneDuringAnElectionChangesNothing) {
  for (int index = 0; index < 15; ++index) {
    const FleetSizeFilter::Verdict verdict = filter.add_count(1);
    EXPECT_FALSE(verdict.updates_fractions || verdict.updates_scales);
  }
  EXPECT_FALSE(filter.add_count(900).updates_scales);
  EXPECT_TRUE(filter.add_count(599).updates_scales);
}

TEST_F(FleetSizeFilterTest, ALastingPartitionBecomesTheFleet) {
  for (int index = 0; index < 25; ++index) filter.add_count(120);
  EXPECT_EQ(filter.get_confirmed_count(), 120);
}

TEST_F(FleetSizeFilterTest, AnOvercountDoesNotBlockTheNextSums) {
  filter.add_count(1705);
  EXPECT_TRUE(filter.add_count(599).updates_scales);
}

TEST_F(FleetSizeFilterTest, AGrowingFleetDoesNotWait) {
  filter.set_confirmed_count(1);
  for (const double count : {76, 140, 600}) EXPECT_TRUE(filter.add_count(count).updates_scales);
}

}  // namespace
}  // namespace crossflow::prices
