// A sender frees the rows that a report confirms, and mixes only the others.
#include <gtest/gtest.h>

#include "tests/mesh/link/relay_chain.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kLostRowMask = 0b1'0010'0100;

/// Loses the rows of kLostRowMask in the first handoff, and all later data packets until `is_blocked` is cleared.
struct LossyHandoff {
  explicit LossyHandoff(FeatureSet receiver_features)
      : pair({.settings = {.poll_interval = 1ms}, .conditions = {100_mbps, 10ms}}) {
    LinkSettings settings = pair.options.settings;
    settings.features = receiver_features;
    pair.receiver.link.emplace(settings, *pair.receiver.credentials, pair.receiver, 1, kStartTime);
    pair.receiver.link->set_plan(pair.receiver.plan, kStartTime);
    pair.receiver.link->set_receive_limit(1000);
    pair.run_for(3s);
    pair.forward.filter = [this, index = 0](ByteView datagram) mutable {
      if (parse_packet_type(datagram) != PacketType::Data) return true;
      return index < 64 ? (kLostRowMask >> index++ & 1) == 0 : !is_blocked;
    };
    pair.sender.backlog_symbols = 64;
    pair.run_for(200ms);
  }

  LinkPair pair;
  bool is_blocked = true;
};

TEST(EarlyReleaseTest, SenderHoldsAndMixesOnlyTheLostRows) {
  LossyHandoff handoff(kSupportedFeatures);
  LinkPair& pair = handoff.pair;
  EXPECT_EQ(pair.sender.get_status().unconfirmed_symbols, 3);
  handoff.is_blocked = false;
  pair.run_for(1s);
  EXPECT_EQ(pair.receiver.get_counters().received_mixtures, 3);
  EXPECT_EQ(pair.receiver.last_header.row_mask, kLostRowMask);
  EXPECT_TRUE(pair.receiver.received_rows.at(1).is_complete());
  EXPECT_EQ(pair.receiver.invalid_symbols, 0);
  EXPECT_EQ(pair.sender.get_status().unconfirmed_symbols, 0);
}

TEST(EarlyReleaseTest, PeerWithoutTheFeatureGetsMixturesOfTheWholeHandoff) {
  LossyHandoff handoff(kSupportedFeatures & ~kEarlyReleaseFeature);
  LinkPair& pair = handoff.pair;
  EXPECT_EQ(pair.sender.get_status().unconfirmed_symbols, 64);
  handoff.is_blocked = false;
  pair.run_for(1s);
  EXPECT_EQ(pair.receiver.last_header.row_mask, make_low_mask(64));
  EXPECT_TRUE(pair.receiver.received_rows.at(1).is_complete());
  EXPECT_EQ(pair.receiver.invalid_symbols, 0);
}

TEST(EarlyReleaseTest, EndedSessionReturnsExactlyTheLostRows) {
  LossyHandoff handoff(kSupportedFeatures);
  LinkEndpoint& sender = handoff.pair.sender;
  sender.link->close_session(handoff.pair.now);
  EXPECT_EQ(sender.returned_rows.at(1).get_original_mask(), kLostRowMask);
  EXPECT_EQ(sender.invalid_symbols, 0);
}

TEST(EarlyReleaseTest, BusyLinkHoldsLittleMoreThanOneRoundOfData) {
  const auto measure_held_symbols = [](FeatureSet features) {
    LinkPair pair({.settings = {.symbol_format = {.has_payload = false}, .poll_interval = 1ms, .features = features},
                   .conditions = {1000_mbps, 10ms, 0.05}});
    EXPECT_GT(pair.measure_efficiency(3s), 0.8);
    double held_symbols = 0;
    for (int sample = 0; sample < 100; ++sample) {
      pair.run_for(7ms);
      held_symbols += static_cast<double>(pair.sender.get_status().unconfirmed_symbols) / 100;
    }
    return held_symbols;
  };
  EXPECT_LT(measure_held_symbols(kSupportedFeatures), 0.6 * measure_held_symbols(0));
}

/// Returns the efficiency with early release divided by that without it, at 25% loss. The link carries about 8,000
/// packets a second, and a round takes about 60 ms.
double measure_efficiency_ratio(std::size_t mtu, double rate_ratio, std::size_t window_symbols) {
  const auto measure_efficiency = [&](FeatureSet features) {
    const Rate rate = Rate::from_bytes_per_second(8000.0 * static_cast<double>(mtu));
    LinkPair pair({.settings = {.symbol_format = {mtu, false}, .poll_interval = 2ms, .features = features},
                   .conditions = {rate, 25ms, 0.25},
                   .reverse_rate = rate / rate_ratio});
    pair.receiver.link->set_receive_limit(window_symbols);
    pair.measure_efficiency(4s);
    return pair.measure_efficiency(8s);
  };
  return measure_efficiency(kSupportedFeatures) / measure_efficiency(0);
}

TEST(EarlyReleaseTest, WindowOfLessThanOneRoundLosesNoRate) {
  EXPECT_GT(measure_efficiency_ratio(/*mtu=*/1500, /*rate_ratio=*/1, /*window_symbols=*/336), 0.97);
}

TEST(EarlyReleaseTest, ThinUplinkLosesNoRateWithSmallSymbols) {
  EXPECT_GT(measure_efficiency_ratio(/*mtu=*/576, /*rate_ratio=*/450, /*window_symbols=*/960), 0.97);
}

TEST(EarlyReleaseTest, LateAndDuplicatedPacketsDeliverEachRowOnce) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    LinkPair pair({.settings = {.symbol_format = {kMinMtu}, .poll_interval = 2ms},
                   .conditions = {.rate = 10_mbps,
                                  .delay = 10ms,
                                  .loss = 0.15,
                                  .corruption = 0.02,
                                  .duplication = 0.1,
                                  .reordering = 0.2,
                                  .max_extra_delay = seed * 5ms},
                   .seed = seed});
    ASSERT_TRUE(pair.run_until_usable(30s));
    LinkEndpoint& sender = pair.sender;
    for (std::uint64_t step = 0; step < 40; ++step) {
      sender.batch_row_mask = derive_seed(seed, step) | 1;
      sender.is_express = step % 3 == 0;
      sender.is_ciphertext = step % 2 == 0;
      sender.backlog_symbols += 60;
      pair.run_for(20ms);
    }
    ASSERT_TRUE(
        pair.run_until([&] { return sender.backlog_symbols + sender.get_status().unconfirmed_symbols == 0; }, 30s));
    EXPECT_EQ(pair.receiver.received_symbols, 40 * 60);
    EXPECT_EQ(pair.receiver.invalid_symbols + sender.returned_symbols + sender.down_count, 0);
  }
}

}  // namespace
}  // namespace crossflow
