// Handoffs, credit, messages and capacity estimation within one session.
#include <gtest/gtest.h>

#include "base/wire/packet.hpp"
#include "testbed/baselines/baselines.hpp"
#include "tests/mesh/link/link_pair.hpp"

namespace crossflow {
namespace {

constexpr double kSymbolFraction = 1408.0 / 1472;

LinkPairOptions make_impaired_options(std::uint64_t seed) {
  LinkPairOptions options{.seed = seed};
  options.settings.symbol_format.has_payload = true;
  options.conditions.loss = 0.1;
  options.conditions.mean_fade = seed % 2 == 0 ? 0ms : 5ms;
  options.conditions.corruption = options.conditions.duplication = options.conditions.reordering = 0.05;
  options.conditions.max_extra_delay = 60ms;
  return options;
}

/// Drops the data packets whose index, counted from 0, satisfies `is_dropped`.
auto make_data_filter(std::function<bool(int)> is_dropped) {
  return [is_dropped = std::move(is_dropped), index = 0](ByteView datagram) mutable {
    return parse_packet_type(datagram) != PacketType::Data || !is_dropped(index++);
  };
}

TEST(LinkHandoffTest, DeliversEveryRowOnceUnderAllImpairments) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    LinkPairOptions options = make_impaired_options(seed);
    options.settings.baseline_repair =
        kBaselines.get_repair_scheme(seed % 4 < 2 ? CodingMode::Recode : CodingMode::None);
    options.settings.symbol_format.mtu = std::array<std::size_t, 3>{kMinMtu, 1500, kMaxMtu}[seed % 3];
    LinkPair pair(options);
    pair.sender.batch_row_mask = Random(seed)();
    pair.receiver.batch_row_mask = make_low_mask(seed % 5 + 1);
    pair.sender.backlog_symbols = pair.receiver.backlog_symbols = 1500;
    pair.run_for(15s);
    for (const LinkEndpoint* endpoint : {&pair.sender, &pair.receiver}) {
      EXPECT_EQ(endpoint->received_symbols, 1500);
      EXPECT_EQ(endpoint->invalid_symbols, 0);
      EXPECT_EQ(endpoint->down_count, 0);
      EXPECT_EQ(endpoint->get_status().outstanding_symbols, 0);
      EXPECT_EQ(endpoint->get_status().unconfirmed_symbols, 0);
      EXPECT_EQ(endpoint->get_status().receiving_symbols, 0);
    }
  }
}

TEST(LinkHandoffTest, EndpointDetectsWrongContents) {
  LinkPair pair({.settings = {.symbol_format = {.has_payload = true}}});
  ASSERT_TRUE(pair.run_until_usable());
  SymbolBatch batch = pair.sender.make_batch(0b111, pair.now);
  batch.symbols[1].data()[700] ^= 1;
  pair.sender.link->send_batch(std::move(batch), pair.now);
  pair.run_for(2s);
  EXPECT_EQ(pair.receiver.invalid_symbols, 1);
}

TEST(LinkHandoffTest, RepairsExactlyTheDeficit) {
  for (const CodingMode coding : {CodingMode::Recode, CodingMode::None}) {
    LinkPair pair(
        {.settings = {.baseline_repair = kBaselines.get_repair_scheme(coding)}, .receiver_role = Role::Ground});
    pair.forward.filter = make_data_filter([](int index) { return index == 20 || index == 21 || index == 63; });
    pair.sender.backlog_symbols = 64;
    pair.run_for(1s);
    EXPECT_EQ(pair.receiver.received_symbols, 64);
    EXPECT_EQ(pair.receiver.invalid_symbols, 0);
    EXPECT_EQ(pair.sender.get_counters().sent_data_packets, 67);
    EXPECT_EQ(pair.sender.get_counters().sent_repair_packets, 3);
    EXPECT_EQ(pair.sender.get_counters().lost_packets, 3);
    EXPECT_EQ(pair.receiver.get_counters().non_innovative_packets, 0);
  }
}

TEST(LinkHandoffTest, IdleLinkRepairsLossWithoutFeedback) {
  LinkPairOptions options;
  options.conditions.loss = 0.05;
  LinkPair pair(options);
  pair.sender.is_express = true;
  for (int round = 0; round < 200; ++round) {
    pair.sender.backlog_symbols += 64;
    pair.run_for(300ms);
  }
  EXPECT_EQ(pair.receiver.received_symbols, 200 * 64);
  EXPECT_GT(pair.sender.get_counters().lost_packets, 500);
  EXPECT_LT(pair.sender.get_counters().sent_repair_packets, 20);
}

TEST(LinkHandoffTest, ExpressBatchOvertakesQueuedBatches) {
  LinkPair pair({});
  ASSERT_TRUE(pair.run_until_usable());
  for (const bool is_express : {false, false, true}) {
    pair.sender.is_express = is_express;
    pair.sender.link->send_batch(pair.sender.make_batch(make_low_mask(64), pair.now), pair.now);
    pair.run_step();
  }
  const auto is_complete = [&](std::uint64_t stream_id) {
    return pair.receiver.received_rows.contains(stream_id) && pair.receiver.received_rows.at(stream_id).is_complete();
  };
  ASSERT_TRUE(pair.run_until([&] { return is_complete(3); }, 1s));
  EXPECT_FALSE(is_complete(1) || is_complete(2));
}

TEST(LinkHandoffTest, CompletesWhenReportsExceedOnePacket) {
  LinkPairOptions options{.conditions = {.rate = 50_mbps, .delay = 250ms, .loss = 0.1}};
  options.settings.symbol_format.mtu = kMinMtu;
  LinkPair pair(options);
  pair.sender.batch_row_mask = 1;
  pair.sender.backlog_symbols = 40'000;
  pair.run_for(40s);
  EXPECT_EQ(pair.receiver.received_symbols, 40'000);
  EXPECT_EQ(pair.receiver.invalid_symbols, 0);
  EXPECT_EQ(pair.sender.down_count, 0);
}

TEST(LinkHandoffTest, EndToEndModePassesOnWhatArrivesAndLeaksNoCredit) {
  LinkPairOptions options = make_impaired_options(2);
  options.settings.baseline_repair = kBaselines.get_repair_scheme(CodingMode::EndToEnd);
  LinkPair pair(options);
  pair.receiver.link->set_receive_limit(200);
  pair.sender.backlog_symbols = 5000;
  pair.run_for(15s);
  EXPECT_EQ(pair.sender.get_counters().sent_data_packets, 5000);
  EXPECT_EQ(pair.receiver.received_symbols, pair.receiver.get_counters().received_data_packets);
  EXPECT_NEAR(pair.receiver.received_symbols, 5000 * 0.9 * 0.95, 100);
  EXPECT_EQ(pair.receiver.invalid_symbols, 0);
  EXPECT_EQ(pair.sender.get_status().credit_symbols, 200);
}

TEST(LinkCreditTest, StopsAtTheLimitAndResumesWhenTheCreditUpdateIsLost) {
  LinkPair pair({});
  pair.receiver.link->set_receive_limit(100);
  pair.receiver.releases_symbols = false;
  pair.sender.backlog_symbols = 1000;
  pair.run_for(30s);
  EXPECT_EQ(pair.receiver.received_symbols, 100);
  EXPECT_EQ(pair.sender.get_status().outstanding_symbols, 100);
  EXPECT_TRUE(pair.sender.get_status().is_usable);

  pair.reverse.filter = [](ByteView) { return false; };
  pair.receiver.link->release_symbols(5000, pair.now);
  pair.run_for(60ms);
  pair.reverse.filter = nullptr;
  pair.run_for(400ms);
  EXPECT_EQ(pair.receiver.received_symbols, 200);
}

TEST(LinkCreditTest, FollowsTheLimitDownAndUp) {
  LinkPair pair({});
  ASSERT_TRUE(pair.run_until_usable());
  for (const std::size_t limit : {10, 0, 500}) {
    pair.receiver.link->set_receive_limit(limit);
    pair.run_for(50ms);
    EXPECT_EQ(pair.sender.get_status().credit_symbols, limit);
  }
}

TEST(LinkMessageTest, DeliversEachChannelInOrderWithoutCredit) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    LinkPair pair(make_impaired_options(seed));
    pair.receiver.link->set_receive_limit(0);
    pair.receiver.backlog_symbols = 3000;
    ASSERT_TRUE(pair.run_until_usable());
    Random random(seed);
    std::array<std::vector<Bytes>, kMessageChannelCount> expected;
    for (int index = 0; index < 300; ++index) {
      const std::array<std::size_t, 4> sizes{0, 1, random.draw_below(100), random.draw_below(5000)};
      Bytes message(index % 100 == 0 ? kMaxLinkMessageBytes : sizes[random.draw_below(sizes.size())]);
      std::ranges::generate(message, [&] { return static_cast<std::uint8_t>(random()); });
      const std::size_t channel_index = random.draw_below(kMessageChannelCount);
      ASSERT_TRUE(pair.sender.link->send_message(static_cast<MessageChannel>(channel_index), message, pair.now));
      expected[channel_index].push_back(std::move(message));
      if (index % 3 == 0) pair.run_step();
    }
    pair.run_for(3s);
    EXPECT_TRUE(pair.receiver.messages == expected) << "seed " << seed;
    EXPECT_EQ(pair.sender.link->get_queued_message_bytes(MessageChannel::Ground), 0);
  }
}

TEST(LinkMessageTest, FullChannelRefusesMessagesAndDoesNotBlockTheOthers) {
  LinkPair pair({.conditions = {.rate = 0.25_mbps, .delay = 5ms}});
  Link& link = *pair.sender.link;
  EXPECT_FALSE(link.send_message(MessageChannel::Control, Bytes(1), pair.now));
  ASSERT_TRUE(pair.run_until_usable());
  EXPECT_FALSE(link.send_message(MessageChannel::Fleet, Bytes(kMaxLinkMessageBytes + 1), pair.now));
  EXPECT_TRUE(link.send_message(MessageChannel::Fleet, Bytes(kMaxLinkMessageBytes), pair.now));
  EXPECT_FALSE(link.send_message(MessageChannel::Fleet, Bytes(1), pair.now));
  pair.run_for(1s);
  EXPECT_TRUE(link.send_message(MessageChannel::Control, Bytes(100), pair.now));
  pair.run_for(300ms);
  EXPECT_EQ(pair.receiver.messages[0].size(), 1);
}

TEST(LinkCapacityTest, KeepsALossyLinkFull) {
  for (const double loss : {0.01, 0.1}) {
    for (const Duration mean_fade : {0ms, 2ms, 20ms}) {
      for (const double megabits : {1.0, 20.0}) {
        SCOPED_TRACE(testing::Message() << loss << " loss, " << mean_fade / 1ms << " ms, " << megabits << " Mbit/s");
        LinkPair pair({.conditions = {Rate::from_megabits_per_second(megabits), 8ms, loss, mean_fade},
                       .reverse_rate = 0.25_mbps});
        pair.measure_efficiency(3s);
        const LinkCounters initial = pair.sender.get_counters();
        const std::size_t initial_redundant_count = pair.receiver.get_counters().non_innovative_packets;
        EXPECT_GT(pair.measure_efficiency(200s), 0.98);  // The realized loss differs from the mean.
        const std::size_t sent_count = pair.sender.get_counters().sent_data_packets - initial.sent_data_packets;
        EXPECT_GT(static_cast<double>(sent_count) * 1472,
                  0.995 * 200 * pair.options.conditions.rate.to_bytes_per_second());
        EXPECT_LT(pair.receiver.get_counters().non_innovative_packets - initial_redundant_count, sent_count / 1000);
        EXPECT_EQ(pair.forward.overflow_count, 0);
        EXPECT_EQ(pair.sender.down_count, 0);
        EXPECT_NEAR(pair.sender.get_status().capacity / pair.options.conditions.rate, kSymbolFraction * (1 - loss),
                    0.06);
      }
    }
  }
}

TEST(LinkCapacityTest, FindsAHiddenBottleneckAndKeepsItsQueueShort) {
  for (const double planned_megabits : {3.0, 50.0, 2500.0}) {
    for (const double fraction : {0.04, 0.2, 0.9}) {
      SCOPED_TRACE(testing::Message() << fraction << " of " << planned_megabits << " Mbit/s");
      const Rate rate = Rate::from_megabits_per_second(fraction * planned_megabits);
      const Duration packet_time = ByteCount{1472} / rate;
      LinkPair pair(
          {.conditions = {rate, 10ms, 0.05}, .planned_rate = Rate::from_megabits_per_second(planned_megabits)});
      pair.sender.batch_row_mask = make_low_mask(planned_megabits < 100 ? 8 : 64);
      ASSERT_TRUE(pair.run_until_usable());
      pair.measure_efficiency(300ms + 12 * packet_time);
      EXPECT_NEAR(pair.sender.get_status().capacity / rate, kSymbolFraction * 0.95, 0.1);
      pair.run_for(2s + 12 * packet_time);
      EXPECT_GT(pair.measure_efficiency(1s + 5000 * packet_time), 0.97);
      EXPECT_EQ(pair.sender.down_count, 0);

      pair.sender.backlog_symbols = 0;
      pair.run_for(400ms + 24 * packet_time);
      EXPECT_EQ(pair.receiver.received_symbols, pair.sender.sent_symbols);
    }
  }
}

TEST(LinkCapacityTest, FollowsARateThatFallsAndRecovers) {
  LinkPair pair({.conditions = {50_mbps, 10ms, 0.05}});
  const LinkConditions normal = pair.options.conditions;
  LinkConditions degraded = normal;
  degraded.rate /= 20;
  pair.forward = ImpairedChannel({{kStartTime, kStartTime + 5s, 0, normal},
                                  {kStartTime + 5s, kStartTime + 10s, 0, degraded},
                                  {kStartTime + 10s, kEndOfTime, 0, normal}},
                                 1);
  pair.measure_efficiency(7s);
  EXPECT_NEAR(pair.sender.get_status().capacity / degraded.rate, kSymbolFraction * 0.95, 0.05);
  pair.run_for(3500ms);
  EXPECT_NEAR(pair.sender.get_status().capacity / normal.rate, kSymbolFraction * 0.95, 0.05);
  EXPECT_EQ(pair.sender.down_count, 0);
}

TEST(LinkCapacityTest, IdleLinkFindsThatItsBottleneckHasGone) {
  for (const Rate slow_rate : {0.015_mbps, 2_mbps}) {
    LinkPair pair({.conditions = {100_mbps, 10ms}});
    pair.forward = ImpairedChannel({{kStartTime, kStartTime + 12s, 0, {slow_rate, 10ms}},
                                    {kStartTime + 12s, kEndOfTime, 0, pair.options.conditions}},
                                   1);
    pair.run_for(12s);
    ASSERT_LT(pair.sender.get_status().capacity, 2 * slow_rate);
    pair.run_for(30s);
    EXPECT_GT(pair.sender.get_status().capacity / 100_mbps, 0.9);
  }
}

TEST(LinkCapacityTest, FindsAHiddenBottleneckBeforeAnyData) {
  for (const Rate planned_rate : {50_mbps, 2500_mbps}) {
    const Rate rate = 0.04 * planned_rate;
    LinkPair pair({.conditions = {rate, 10ms, 0}, .planned_rate = planned_rate});
    ASSERT_TRUE(pair.run_until_usable());
    pair.run_for(100ms);
    EXPECT_NEAR(pair.sender.get_status().capacity / rate, kSymbolFraction, 0.05);
  }
}

TEST(LinkCapacityTest, RecoversFromABottleneckAlthoughPacketsLeaveOneAtATime) {
  LinkPair pair({});
  const LinkConditions normal = pair.options.conditions;
  LinkConditions degraded = normal;
  degraded.rate /= 11;
  pair.forward =
      ImpairedChannel({{kStartTime, kStartTime + 5s, 0, degraded}, {kStartTime + 5s, kEndOfTime, 0, normal}}, 1);
  pair.measure_efficiency(2s);
  pair.sender.backlog_symbols = 0;
  pair.run_for(3s);
  ASSERT_LT(pair.sender.get_status().capacity / normal.rate, 0.1);
  for (int round = 0; round < 100; ++round) {
    pair.sender.backlog_symbols = 1;
    pair.run_for(100ms);
  }
  EXPECT_NEAR(pair.sender.get_status().capacity / normal.rate, kSymbolFraction, 0.05);
}

TEST(LinkCapacityTest, LowDemandAndLowCreditDoNotLowerTheEstimate) {
  LinkPair pair({});
  pair.receiver.link->set_receive_limit(5);
  for (int round = 0; round < 100; ++round) {
    pair.sender.backlog_symbols += 1 + round % 8;
    pair.run_for(100ms);
  }
  EXPECT_NEAR(pair.sender.get_status().capacity / pair.options.conditions.rate, kSymbolFraction, 0.001);
  EXPECT_NEAR(to_seconds(pair.sender.get_status().round_trip), 0.020, 0.001);
}

TEST(LinkCapacityTest, LinkStaysFullWithMoreOpenHandoffsThanOneFeedbackPacketReports) {
  LinkPairOptions options{.conditions = {5000_mbps, 25ms, 0.05}, .receiver_role = Role::Ground};
  options.settings.poll_interval = 1ms;
  LinkPair pair(options);
  pair.receiver.link->set_receive_limit(60'000);
  pair.sender.batch_row_mask = make_low_mask(8);
  pair.measure_efficiency(1s);
  EXPECT_GT(pair.measure_efficiency(500ms), 0.99);
  EXPECT_LT(pair.sender.get_status().unconfirmed_symbols, 45'000);
  EXPECT_EQ(pair.receiver.invalid_symbols, 0);
}

TEST(LinkCapacityTest, GigabitDownlinkStaysFullOverANarrowUplinkThatAlsoCarriesMessages) {
  LinkPairOptions options{.conditions = {1000_mbps, 5ms, 0.05}, .reverse_rate = 0.256_mbps};
  options.settings.poll_interval = 1ms;
  LinkPair pair(options);
  pair.measure_efficiency(2s);
  for (int index = 0; index < 30; ++index) {
    ASSERT_TRUE(pair.receiver.link->send_message(MessageChannel::Ground, Bytes(1000), pair.now));
  }
  EXPECT_GT(pair.measure_efficiency(2500ms), 0.99);
  EXPECT_EQ(pair.sender.messages[1].size(), 30);
}

}  // namespace
}  // namespace crossflow
