// Thin, long, fading and misconfigured links.
#include <gtest/gtest.h>

#include "tests/mesh/link/link_pair.hpp"

namespace crossflow {
namespace {

TEST(ThinUplinkTest, ConnectsAndKeepsAFastDownlinkFull) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    LinkPair pair(
        {.conditions = {20_mbps, 5ms, 0.05}, .reverse_rate = 0.004_mbps, .receiver_role = Role::Station, .seed = seed});
    ASSERT_TRUE(pair.run_until_usable(8s)) << "seed " << seed;
    if (seed > 1) continue;
    pair.measure_efficiency(5s);
    EXPECT_GT(pair.measure_efficiency(30s), 0.97);
    EXPECT_LT(pair.receiver.get_counters().sent_bytes, 0.004_mbps * (pair.now - kStartTime));
    EXPECT_EQ(pair.sender.down_count, 0);
  }
}

TEST(MtuBlackHoleTest, LinkIsUnusableFromTheStartAndNamesTheCause) {
  LinkPair pair({.settings = {.poll_interval = 10ms}});
  pair.forward.filter = [](ByteView datagram) { return datagram.size() < 1472; };
  pair.measure_efficiency(3s);
  EXPECT_EQ(pair.sender.sent_symbols, 0);
  EXPECT_EQ(pair.sender.get_status().connection_error,
            "the path delivers short packets, but drops the 1472-byte datagrams of mtu 1500");
  EXPECT_TRUE(pair.receiver.get_status().is_usable);
}

TEST(MtuBlackHoleTest, BusyLinkReturnsItsDataAndRecoversInTheSameSession) {
  LinkPair pair({.settings = {.poll_interval = 10ms}});
  pair.measure_efficiency(1s);
  pair.forward.filter = [](ByteView datagram) { return datagram.size() <= 1392; };
  ASSERT_TRUE(pair.run_until([&] { return !pair.sender.get_status().is_usable; }, 2s));
  pair.run_for(1s);
  EXPECT_EQ(pair.sender.get_status().unconfirmed_symbols, 0);
  EXPECT_EQ(pair.receiver.received_symbols + pair.sender.returned_symbols, pair.sender.sent_symbols);
  pair.run_for(60s);
  pair.forward.filter = nullptr;
  ASSERT_TRUE(pair.run_until_usable(1s));
  EXPECT_GT(pair.measure_efficiency(3s), 0.95);
  EXPECT_EQ(pair.sender.get_status().connection_error, "");
  EXPECT_EQ(pair.sender.get_counters().mtu_black_holes, 1);
  EXPECT_EQ(pair.sender.down_count + pair.receiver.invalid_symbols, 0);
}

TEST(MtuBlackHoleTest, UplinkReportsItAndRepeatsItsMessageSlowly) {
  LinkPair pair({.settings = {.poll_interval = 10ms}, .receiver_role = Role::Station});
  pair.reverse.filter = [](ByteView datagram) { return datagram.size() <= 1200; };
  ASSERT_TRUE(pair.run_until_usable());
  ASSERT_TRUE(pair.receiver.link->send_message(MessageChannel::Control, Bytes(11'000), pair.now));
  pair.run_for(10s);
  EXPECT_TRUE(pair.receiver.get_status().is_mtu_black_hole);
  const ByteCount initial_bytes = pair.receiver.get_counters().sent_bytes;
  pair.run_for(10s);
  EXPECT_LT(pair.receiver.get_counters().sent_bytes - initial_bytes, 100'000);
  EXPECT_GT(pair.measure_efficiency(5s), 0.95);

  pair.reverse.filter = nullptr;
  pair.run_for(2s);
  EXPECT_EQ(pair.sender.messages[0].size(), 1);
  EXPECT_FALSE(pair.receiver.get_status().is_mtu_black_hole);
}

/// Gives a busy downlink one short outage of its feedback, so that it tolerates a fade of seconds, and then ends it.
void fail_after_short_outage(LinkPair& pair, bool affects_both_directions = false) {
  for (ImpairedChannel* channel : {&pair.forward, &pair.reverse}) {
    const Duration outage = channel == &pair.reverse || affects_both_directions ? 400ms : 0ms;
    *channel = ImpairedChannel({{kStartTime, kStartTime + 2s, 0, pair.options.conditions},
                                {kStartTime + 2s + outage, kStartTime + 5s, 0, pair.options.conditions}},
                               /*seed=*/1);
  }
  pair.measure_efficiency(5s);
}

TEST(LongFadeTest, FadingLinkStopsAtHalfOfTheSendMemory) {
  LinkPair pair({.receiver_role = Role::Station});
  fail_after_short_outage(pair);
  pair.sender.link->set_send_limit(2000);
  pair.run_for(2s);
  EXPECT_LT(pair.sender.get_status().unconfirmed_symbols, 1100);
}

TEST(LongFadeTest, DeadLinkReturnsItsDataOnceNoFadeExplainsIt) {
  LinkPair pair({.receiver_role = Role::Station});
  fail_after_short_outage(pair);
  ASSERT_TRUE(pair.run_until([&] { return pair.sender.get_status().is_silent; }, 10s));
  pair.run_for(100ms);
  EXPECT_GT(pair.sender.returned_symbols, 0);
}

TEST(LongFadeTest, OnlyAnOutageOfOneDirectionDelaysTheNextVerdict) {
  for (const bool affects_both_directions : {false, true}) {
    LinkPair pair({.receiver_role = Role::Station});
    fail_after_short_outage(pair, affects_both_directions);
    pair.run_for(1s);
    EXPECT_EQ(pair.sender.get_status().is_silent, affects_both_directions);
    EXPECT_TRUE(pair.run_until([&] { return pair.sender.returned_symbols > 0; }, 9s));
  }
}

TEST(LongFadeTest, LinkKeepsItsSessionAndSendsThroughFadesOfTheFeedback) {
  for (const Duration mean_fade : {500ms, 2000ms}) {
    LinkPair pair({.conditions = {2_mbps, 5ms, 0.2, mean_fade}, .receiver_role = Role::Station});
    pair.forward = ImpairedChannel({{kStartTime, kEndOfTime, 0, {2_mbps, 5ms, 0.2}}}, 1);
    EXPECT_GT(pair.measure_efficiency(600s), 0.93);
    EXPECT_EQ(pair.sender.down_count + pair.receiver.down_count, 0);
  }
}

TEST(LongFadeTest, DownlinkTakesNewDataOnlyWhileItsOwnDirectionMayBeClear) {
  LinkPair pair({.receiver_role = Role::Station});
  const auto is_usable_during_fade = [&](ImpairedChannel& channel) {
    pair.measure_efficiency(3s);
    channel.filter = [](ByteView) { return false; };
    pair.run_for(1s);
    channel.filter = nullptr;
    return pair.sender.get_status().is_usable;
  };
  EXPECT_FALSE(is_usable_during_fade(pair.reverse));  // The first outage may be a failure.
  EXPECT_TRUE(is_usable_during_fade(pair.reverse));
  EXPECT_FALSE(is_usable_during_fade(pair.forward));
  EXPECT_TRUE(pair.run_until_usable(100ms));
  EXPECT_EQ(pair.sender.get_counters().handoff_resets, 0);
}

TEST(LongFadeTest, TerminalsThatArePairedAnewConnectAlthoughBothStillHaveASession) {
  LinkPair first({});
  LinkPair second({});
  second.receiver.restart_link({3, Role::Satellite, "other"}, second.now);
  for (LinkPair* pair : {&first, &second}) {
    pair->run_for(2s);
    pair->forward.filter = pair->reverse.filter = [](ByteView) { return false; };
    pair->run_for(5s);
    pair->forward.filter = pair->reverse.filter = nullptr;
  }
  ASSERT_TRUE(first.sender.get_status().peer && second.receiver.get_status().peer);
  for (TimePoint now = first.now; now < first.now + 600ms; now += 10ms) {
    first.sender.poll_link(first.reverse, first.forward, now);
    second.receiver.poll_link(first.forward, first.reverse, now);
  }
  EXPECT_TRUE(first.sender.get_status().is_usable);
  EXPECT_EQ(first.sender.get_status().peer->name, "other");
}

TEST(ShallowQueueTest, SenderSlowsToTheBottleneckAndRecoversWhenItDisappears) {
  for (const double loss : {0.0, 0.05}) {
    LinkPairOptions options{.conditions = {100_mbps, 5ms, loss}};
    options.settings.poll_interval = 1ms;
    LinkPair pair(options);
    // A policer of 25 Mbit/s with a burst of 1 ms. It neither delays packets nor spreads them.
    TimePoint busy_until = pair.now;
    double packet_count = 0;
    double dropped_count = 0;
    pair.forward.filter = [&](ByteView) {
      ++packet_count;
      const bool is_accepted = busy_until <= pair.now + 1ms;
      if (is_accepted) busy_until = std::max(busy_until, pair.now) + ByteCount{1472} / 25_mbps;
      dropped_count += is_accepted ? 0 : 1;
      return is_accepted;
    };
    pair.measure_efficiency(3s);
    packet_count = dropped_count = 0;
    EXPECT_GT(pair.measure_efficiency(15s), 0.95 * 0.25);
    EXPECT_LT(dropped_count / packet_count, 0.08);
    EXPECT_NEAR(pair.sender.get_status().capacity / 25_mbps, 0.95 * (1 - loss), 0.05);
    pair.forward.filter = nullptr;
    pair.run_for(8s);
    EXPECT_GT(pair.measure_efficiency(1s), 0.95);
  }
}

TEST(ShallowQueueTest, HeavyRandomLossDoesNotSlowTheSender) {
  LinkPair pair({.conditions = {20_mbps, 10ms, 0.35}});
  EXPECT_GT(pair.measure_efficiency(60s), 0.97);
}

TEST(LongLinkTest, StaysFullWithCreditForLessThanTwoRoundTrips) {
  LinkPair pair({.conditions = {50_mbps, 250ms, 0.05}});
  pair.receiver.link->set_receive_limit(50_mbps * 900ms / 1472);
  pair.measure_efficiency(8s);
  EXPECT_GT(pair.measure_efficiency(20s), 0.97);
}

}  // namespace
}  // namespace crossflow
