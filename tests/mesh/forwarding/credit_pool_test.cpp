#include "mesh/forwarding/credit_pool.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/core/random.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kCapacity = 2000;
constexpr std::size_t kDrainReserve = kCapacity / 128;

/// Returns a pool of two ports after a steady inflow on port 0 and a steady outflow.
CreditPool run_traffic(std::size_t received_symbols, std::size_t sent_symbols) {
  CreditPool pool(/*port_count=*/2, kCapacity);
  pool.open_session(0);
  pool.open_session(1);
  for (TimePoint now{1s}; now < TimePoint{10s}; now += 1s) {
    EXPECT_TRUE(pool.remove_queued(pool.add_received(0, received_symbols), received_symbols));
    pool.add_sent(/*port=*/1, sent_symbols);
    pool.set_unconfirmed(0);
    EXPECT_TRUE(pool.rebalance_credit(now));
    EXPECT_LE(pool.get_limit(0) + pool.get_limit(1) + pool.get_free_send_symbols(), kCapacity);
  }
  return pool;
}

TEST(CreditPoolTest, ARelayDividesItsBufferBetweenTheBusyPortAndSending) {
  const CreditPool pool = run_traffic(500, 500);
  EXPECT_GT(pool.get_limit(0), 0.35 * kCapacity);
  EXPECT_GT(pool.get_free_send_symbols(), 0.35 * kCapacity);
  EXPECT_GE(pool.get_limit(1), kMaxGenerationSymbols);
}

TEST(CreditPoolTest, ASourceUsesMostOfItsBufferForSending) {
  const CreditPool pool = run_traffic(0, 500);
  EXPECT_GT(pool.get_free_send_symbols(), 0.8 * kCapacity);
  EXPECT_GE(pool.get_limit(0), kMaxGenerationSymbols);
}

TEST(CreditPoolTest, AShortLinkGetsCreditForTheTimeThatItsSymbolsAreQueued) {
  CreditPool pool(/*port_count=*/2, kCapacity);
  pool.open_session(0);
  pool.add_received(0, 300);
  for (TimePoint now{1s}; now < TimePoint{5s}; now += 100ms) {
    pool.set_link_timing(0, 5ms, 5ms, now);
    pool.set_link_timing(1, 100ms, 100ms, now);
    pool.remove_queued(pool.add_received(0, 200), 200);
    pool.add_sent(/*port=*/1, 200);
    pool.set_unconfirmed(0);
    pool.rebalance_credit(now);
  }
  EXPECT_GT(pool.get_limit(0), 2 * 300);
}

TEST(CreditPoolTest, SymbolsOfALinkWithoutFeedbackLeaveSendMemoryToTheOthers) {
  CreditPool pool = run_traffic(0, 500);
  pool.add_sent(/*port=*/1, kCapacity / 2);
  pool.set_blocked(kCapacity / 2);
  for (TimePoint now{10s}; now < TimePoint{13s}; now += 100ms) {
    pool.remove_queued(pool.add_received(0, 100), 100);
    pool.rebalance_credit(now);
  }
  EXPECT_GT(pool.get_free_send_symbols(), kMaxGenerationSymbols);
  EXPECT_LE(pool.get_limit(0) + pool.get_limit(1) + pool.get_free_send_symbols(), kCapacity / 2);
}

TEST(CreditPoolTest, ALongLinkGetsMoreThanAShortOneOfTheSameRate) {
  CreditPool pool(/*port_count=*/2, kCapacity);
  pool.open_session(0);
  for (TimePoint now{1s}; now < TimePoint{5s}; now += 100ms) {
    pool.set_link_timing(0, 500ms, 500ms, now);
    pool.set_link_timing(1, 50ms, 50ms, now);
    pool.remove_queued(pool.add_received(0, 200), 200);
    pool.add_sent(/*port=*/1, 200);
    pool.set_unconfirmed(0);
    pool.rebalance_credit(now);
  }
  EXPECT_GT(pool.get_limit(0), 0.7 * kCapacity);
  EXPECT_NEAR(pool.get_required_symbols(), 2000 * 0.55 / 0.75, 20);
}

TEST(CreditPoolTest, AFallingLimitLeavesCreditForExpressDataUntilTheQueueDrains) {
  CreditPool pool = run_traffic(500, 500);
  const CreditSource source = pool.add_received(0, 400);
  TimePoint now{10s};
  const auto send_own_data = [&] {
    for (int step = 0; step < 20; ++step, now += 1s) {
      pool.add_sent(/*port=*/1, 500);
      pool.set_unconfirmed(0);
      pool.rebalance_credit(now);
      EXPECT_LE(pool.get_limit(0) + pool.get_limit(1) + pool.get_free_send_symbols(), kCapacity);
    }
  };
  send_own_data();
  EXPECT_EQ(pool.get_limit(0), 500);
  pool.remove_queued(source, 400);
  send_own_data();
  EXPECT_LT(pool.get_limit(0), 250);
}

TEST(CreditPoolTest, ALateSessionGetsCreditWhileTheTrafficOfOtherPortsFluctuates) {
  constexpr PortIndex kLatePort = 39;
  CreditPool pool(kLatePort + 1, /*capacity_symbols=*/12'000);
  for (PortIndex port = 0; port < kLatePort; ++port) pool.open_session(port);
  Random random(1);
  for (TimePoint now{1s}; now < TimePoint{20s}; now += 100ms) {
    if (now == TimePoint{15s}) pool.open_session(kLatePort);
    for (PortIndex port = 0; port < kLatePort; ++port) {
      const std::size_t symbol_count = random.draw_below(100);
      pool.remove_queued(pool.add_received(port, symbol_count), symbol_count);
    }
    pool.rebalance_credit(now);
  }
  EXPECT_GE(pool.get_limit(kLatePort), 16);
}

TEST(CreditPoolTest, CreditFollowsANewRouteWithinASecond) {
  CreditPool pool(/*port_count=*/2, kCapacity);
  pool.open_session(0);
  pool.open_session(1);
  for (TimePoint now{1s}; now < TimePoint{5800ms}; now += 100ms) {
    pool.remove_queued(pool.add_received(now < TimePoint{5s} ? 0 : 1, 500), 500);
    pool.rebalance_credit(now);
  }
  EXPECT_GT(pool.get_limit(1), 0.4 * kCapacity);
}

TEST(CreditPoolTest, ReturnedSymbolsMakeNoRoomForFurtherHandoffs) {
  CreditPool pool = run_traffic(500, 500);
  const std::size_t send_limit = pool.get_free_send_symbols();
  pool.add_sent(/*port=*/1, send_limit);
  pool.add_returned(send_limit / 2);
  pool.set_unconfirmed(send_limit - send_limit / 2);
  EXPECT_LE(pool.get_limit(0) + pool.get_limit(1) + send_limit + pool.get_free_send_symbols(), kCapacity);
  pool.add_returned(send_limit - send_limit / 2);
  pool.set_unconfirmed(0);
  EXPECT_GT(pool.get_free_send_symbols(), 0) << "a full buffer must still drain";
}

TEST(CreditPoolTest, HandoffsThatKeepReturningNeverOverfillTheBuffer) {
  CreditPool pool = run_traffic(500, 500);
  std::size_t held_symbols = 0;
  pool.add_received(1, pool.get_limit(1));
  for (int round = 0; round < 10; ++round) {
    const CreditSource source = pool.add_received(0, pool.get_limit(0) - held_symbols);  // All of the peer's credit.
    ASSERT_LE(pool.get_queued_symbols(), kCapacity) << "round " << round;
    const std::size_t sent_symbols = std::min(pool.get_limit(0), pool.get_free_send_symbols());
    ASSERT_GT(sent_symbols, 0);
    held_symbols = pool.get_limit(0) - sent_symbols;
    pool.remove_queued(source, sent_symbols);
    pool.add_sent(/*port=*/1, sent_symbols);
    pool.add_returned(sent_symbols);
    pool.set_unconfirmed(0);
  }
}

TEST(CreditPoolTest, DataOfAnEndedSessionStaysChargedAndReleasesNothingToTheNextPeer) {
  CreditPool pool(/*port_count=*/1, kCapacity);
  pool.open_session(0);
  const CreditSource old_session = pool.add_received(0, 1400);
  pool.close_session(0);
  pool.open_session(0);
  pool.rebalance_credit(TimePoint{1s});
  EXPECT_LE(pool.get_limit(0) + pool.get_free_send_symbols(), 600);
  EXPECT_GE(pool.get_free_send_symbols(), kMaxGenerationSymbols);
  EXPECT_FALSE(pool.remove_queued(old_session, 1400));
  pool.rebalance_credit(TimePoint{2s});
  EXPECT_NEAR(pool.get_limit(0) + pool.get_free_send_symbols(), kCapacity - kDrainReserve, 1);
  EXPECT_EQ(pool.get_wake_time(), std::nullopt);
}

/// The peer on port 0 is idle and confirms nothing, while own data takes most of the credit that it was offered.
class IdlePeerTest : public testing::Test {
 protected:
  void withdraw_credit(bool is_silent) {
    pool.open_session(0);
    pool.set_silent(0, is_silent);
    pool.set_link_timing(0, 50ms, 50ms, /*confirmed_send_time=*/TimePoint::min());
    pool.rebalance_credit(now);
    offered_limit = pool.get_limit(0);
    for (int step = 0; step < 10; ++step) {
      sent_symbols += pool.get_free_send_symbols();
      pool.add_sent(/*port=*/0, pool.get_free_send_symbols());
      pool.rebalance_credit(now += 100ms);
    }
  }

  CreditPool pool{/*port_count=*/1, kCapacity};
  TimePoint now{1s};
  std::size_t offered_limit = 0;
  std::size_t sent_symbols = 0;
};

TEST_F(IdlePeerTest, PeerThatResumesRegainsNoCreditThatIsInUse) {
  withdraw_credit(/*is_silent=*/true);
  for (int step = 0; step < 10; ++step) {
    const std::size_t symbol_count = pool.get_limit(0);
    pool.remove_queued(pool.add_received(0, symbol_count), symbol_count);
    pool.rebalance_credit(now += 100ms);
    ASSERT_LE(pool.get_limit(0) + sent_symbols, kCapacity) << step;
  }
}

TEST_F(IdlePeerTest, PeerThatHasMissedAWithdrawalDoesNotOverfillTheBuffer) {
  withdraw_credit(/*is_silent=*/false);
  pool.add_received(0, offered_limit);
  EXPECT_LE(pool.get_queued_symbols() + sent_symbols, kCapacity);
}

TEST_F(IdlePeerTest, PeerThatReturnsFromAnOutageDoesNotOverfillTheBuffer) {
  withdraw_credit(/*is_silent=*/true);
  pool.add_received(0, offered_limit);
  // Expected to fail: waiting for a confirmation would leave a dead link its credit until its session ends.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(pool.get_queued_symbols() + sent_symbols, kCapacity), "sent_symbols");
}

TEST(CreditPoolDeathTest, SymbolsThatWereNotChargedAbort) {
  CreditPool pool(/*port_count=*/1, kCapacity);
  pool.open_session(0);
  const CreditSource source = pool.add_received(0, 10);
  EXPECT_DEATH(pool.remove_queued(std::nullopt, 10), "charged_symbols");
  pool.remove_queued(source, 10);
  EXPECT_DEATH(pool.remove_queued(source, 1), "charged_symbols");
  pool.add_sent(0, 10);
  EXPECT_DEATH(pool.set_unconfirmed(11), "held_symbols");
}

}  // namespace
}  // namespace crossflow
