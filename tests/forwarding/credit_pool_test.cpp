#include "forwarding/credit_pool.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

TEST(CreditPoolTest, CreditFollowsInflowWithinTheCapacityAndIdlePortsKeepAReserve) {
  CreditPool pool(/*port_count=*/2, /*capacity_symbols=*/1000);
  pool.open_session(0);
  pool.open_session(1);
  for (TimePoint now{1s}; now < TimePoint{10s}; now += 1s) {
    EXPECT_TRUE(pool.remove_queued(pool.add_received(0, 500), 500));
    EXPECT_TRUE(pool.rebalance(now));
    EXPECT_LE(pool.get_limit(0) + pool.get_limit(1), 1000);
  }
  EXPECT_GT(pool.get_limit(0), 800);
  EXPECT_GE(pool.get_limit(1), kMaxGenerationSymbols);
}

TEST(CreditPoolTest, DataOfAnEndedSessionStaysChargedAndReleasesNothingToTheNextPeer) {
  CreditPool pool(/*port_count=*/1, /*capacity_symbols=*/1000);
  pool.open_session(0);
  const CreditSource old_session = pool.add_received(0, 900);
  pool.close_session(0);
  pool.open_session(0);
  pool.rebalance(TimePoint{1s});
  EXPECT_EQ(pool.get_limit(0), 100);
  EXPECT_FALSE(pool.remove_queued(old_session, 900));
  pool.rebalance(TimePoint{2s});
  EXPECT_EQ(pool.get_limit(0), 1000);
  EXPECT_EQ(pool.get_deadline(), std::nullopt);
}

}  // namespace
}  // namespace crossflow
