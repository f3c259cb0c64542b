// Cut-through recoding over a chain of links, the omission of padding, and the conservation checks.
#include <gtest/gtest.h>

#include "base/wire/packet.hpp"
#include "mesh/link/proactive_repair.hpp"
#include "tests/mesh/link/relay_chain.hpp"

namespace crossflow {
namespace {

TEST(RecodingTest, MixturesOfMixturesKeepTheRankOverSixLossyHops) {
  RelayChain chain({.settings = {.poll_interval = 10ms}, .conditions = {20_mbps, 10ms, 0.1}}, /*hop_count=*/6);
  chain.get_source().backlog_symbols = 20 * kMaxGenerationSymbols;
  chain.run_for(5s);

  const LinkEndpoint& sink = chain.get_sink();
  EXPECT_EQ(sink.received_symbols, 20 * kMaxGenerationSymbols);
  EXPECT_EQ(sink.invalid_symbols, 0);
  for (const auto& [stream_id, decoder] : sink.received_rows) EXPECT_TRUE(decoder.is_complete()) << stream_id;
  // An original survives six hops with probability 0.53.
  EXPECT_NEAR(sink.get_counters().received_mixtures, 0.47 * sink.received_symbols, 0.12 * sink.received_symbols);
  EXPECT_GT(chain.hops.back().sender.get_counters().sent_remixed_packets, 0);
}

TEST(RecodingTest, RelaysForwardAnIncompleteHandoffWithinOnePollInterval) {
  RelayChain chain({.settings = {.poll_interval = 1ms}, .conditions = {2500_mbps, 10ms}}, /*hop_count=*/4);
  chain.hops.front().forward.filter = [data_packet_count = 0](ByteView datagram) mutable {
    return parse_packet_type(datagram) != PacketType::Data || ++data_packet_count <= 40;
  };
  chain.get_source().backlog_symbols = 64;
  chain.run_for(1ms + 4 * (10ms + 1ms));
  EXPECT_EQ(chain.get_sink().received_symbols, 40);
  EXPECT_EQ(chain.get_sink().invalid_symbols, 0);
}

TEST(RecodingTest, ExpressMarginFollowsTheLossRate) {
  const ProactiveRepair lossy{.loss_event_rate = 0.05, .has_spare_capacity = true};
  EXPECT_EQ(lossy.get_mixture_count(1, /*is_express=*/true), 2);
  EXPECT_EQ(lossy.get_mixture_count(64, /*is_express=*/true), 11);
  EXPECT_EQ(ProactiveRepair{.has_spare_capacity = true}.get_mixture_count(64, /*is_express=*/true), 0);
}

TEST(RecodingTest, TailOfABulkFileGetsTheExpressMarginOnlyFromSpareCapacity) {
  ProactiveRepair proactive{.loss_event_rate = 0.05, .has_spare_capacity = true};
  EXPECT_EQ(proactive.get_mixture_count(64, /*is_express=*/false), 5);
  proactive.is_file_tail = true;
  EXPECT_EQ(proactive.get_mixture_count(64, /*is_express=*/false), 11);
  proactive.has_spare_capacity = false;
  EXPECT_EQ(proactive.get_mixture_count(64, /*is_express=*/false), 0);
}

TEST(RecodingTest, LinkOmitsThePaddingAndRestoresIt) {
  for (const bool has_payload : {true, false}) {
    LinkPair pair({.settings = {.symbol_format = {.has_payload = has_payload}}, .receiver_role = Role::Ground});
    std::deque<SymbolBatch> received;
    pair.receiver.relay_queue = &received;
    ASSERT_TRUE(pair.run_until_usable());
    SymbolBatch batch = pair.sender.make_batch(0b11, pair.now);
    batch.header.block.generation_size = 2;
    batch.header.padding_bytes = 1400;
    EXPECT_EQ(batch.get_byte_count(1408), 1416);
    pair.sender.link->send_batch(std::move(batch), pair.now);
    pair.run_for(1s);

    const LinkCounters& counters = pair.sender.get_counters();
    EXPECT_EQ(counters.sent_bytes - counters.sent_control_bytes, 1416 + 2 * kFramingBytes);
    ASSERT_EQ(pair.receiver.received_symbols, 2);
    EXPECT_EQ(received.back().header.padding_bytes, 1400);
    if (!has_payload) continue;
    EXPECT_EQ(to_bytes(received.back().symbols.back().get_bytes().subspan(8)), Bytes(1400));
    EXPECT_NE(to_bytes(received.back().symbols.back().get_bytes().first(8)), Bytes(8));
  }
}

TEST(LinkConservationDeathTest, HandoffBeyondTheCreditOrWithAMissingSymbolAborts) {
  LinkPair pair({.settings = {.poll_interval = 10ms}});
  pair.receiver.link->set_receive_limit(4);
  ASSERT_TRUE(pair.run_until_usable());
  Link& link = *pair.sender.link;
  EXPECT_DEATH(link.send_batch(pair.sender.make_batch(0b11111, pair.now), pair.now), "get_credit_symbols");
  SymbolBatch batch = pair.sender.make_batch(0b11, pair.now);
  batch.symbols.pop_back();
  EXPECT_DEATH(link.send_batch(std::move(batch), pair.now), "== symbol_count");
}

}  // namespace
}  // namespace crossflow
