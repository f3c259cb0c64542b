// Peers of earlier and later versions, and sessions that outlast their keys and their 32-bit counters.
#include <gtest/gtest.h>

#include "base/crypto/key_update.hpp"
#include "mesh/link/link_session.hpp"
#include "testbed/simulated_credentials/credentials_decorator.hpp"
#include "tests/mesh/link/link_pair.hpp"

namespace crossflow {
namespace {

class ShortKeyCredentials final : public CredentialsDecorator {
 public:
  using CredentialsDecorator::CredentialsDecorator;

 private:
  [[nodiscard]] SessionKeys replace_ciphers(SessionKeys keys) const override {
    keys.send_cipher = make_updating_cipher({static_cast<std::uint8_t>(get_identity().id)}, 8);
    keys.receive_cipher = make_updating_cipher({static_cast<std::uint8_t>(keys.peer.id)}, 8);
    return keys;
  }
};

void replace_link(LinkEndpoint& endpoint, const LinkSettings& settings) {
  endpoint.link.emplace(settings, *endpoint.credentials, endpoint, endpoint.credentials->get_identity().id, kStartTime);
  endpoint.link->set_plan(endpoint.plan, kStartTime);
  endpoint.link->set_receive_limit(10'000);
}

TEST(LinkCompatibilityTest, KeyUpdatesCostNoPacket) {
  LinkPair pair(
      {.conditions = {.rate = 20_mbps, .delay = 10ms, .loss = 0.05, .reordering = 0.05, .max_extra_delay = 5ms}});
  for (LinkEndpoint* endpoint : {&pair.sender, &pair.receiver}) {
    endpoint->credentials = std::make_unique<ShortKeyCredentials>(std::move(endpoint->credentials));
    replace_link(*endpoint, pair.options.settings);
  }
  pair.measure_efficiency(1s);
  const std::uint64_t rejected_count = pair.receiver.get_counters().rejected_packets;
  EXPECT_GT(pair.measure_efficiency(10s), 0.97);  // 66 keys.
  EXPECT_EQ(pair.receiver.get_counters().rejected_packets, rejected_count);
  EXPECT_EQ(pair.sender.up_count, 1);
}

TEST(LinkCompatibilityTest, PacketNumbersContinueBeyond32Bits) {
  constexpr std::uint64_t kWrap = std::uint64_t{1} << 32;
  ReplayWindow window;
  for (const std::uint64_t number : {kWrap / 3, kWrap / 3 * 2, kWrap - 2, kWrap + 1, kWrap - 1, kWrap}) {
    ASSERT_EQ(expand_packet_number(static_cast<std::uint32_t>(number), window.get_highest_number()), number);
    EXPECT_TRUE(window.accept_number(number));
    EXPECT_FALSE(window.accept_number(number));
  }
}

TEST(LinkCompatibilityTest, PacketNumberBelowZeroIsRejected) {
  ReplayWindow window;
  ASSERT_TRUE(window.accept_number(5));
  for (const std::uint32_t truncated_number : {0xffff'ffffU, 0x8000'0005U})
    EXPECT_FALSE(window.accept_number(expand_packet_number(truncated_number, window.get_highest_number())));
  EXPECT_EQ(window.get_highest_number(), 5);
}

TEST(LinkCompatibilityTest, UsableLinkHasTheFeaturesOfBothEnds) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    LinkPair pair({.conditions = {20_mbps, 10ms, 0.3}, .seed = seed});
    LinkSettings settings = pair.options.settings;
    settings.features = 0b011;
    replace_link(pair.sender, settings);
    settings.features = 0b110;
    replace_link(pair.receiver, settings);
    ASSERT_TRUE(pair.run_until([&] { return pair.sender.get_status().is_usable; }, 20s));
    EXPECT_EQ(pair.sender.get_status().features, 0b010);
    EXPECT_EQ(pair.receiver.get_status().features, 0b010);
  }
}

TEST(LinkCompatibilityTest, NamesTheVersionOfAnOldPeer) {
  LinkPair pair({});
  const Bytes discovery{0x10, 'X', 'F', 'L', 'W', 0xdc, 0x05, 0x23, 0xfa};
  for (int count = 0; count < 2; ++count) pair.sender.link->handle_datagram(discovery, pair.now, pair.now);
  EXPECT_EQ(pair.sender.get_status().connection_error,
            "the peer uses wire format version 1, but this node uses version 2");
  EXPECT_EQ(pair.sender.get_counters().version_mismatches, 1);
}

TEST(LinkCompatibilityTest, IgnoresAndCountsAnUnknownPacketType) {
  LinkPair pair({});
  ASSERT_TRUE(pair.run_until_usable());
  pair.sender.link->handle_datagram(Bytes(100, kWireVersion << 4 | 15), pair.now, pair.now);
  EXPECT_EQ(pair.sender.get_counters().unknown_packets, 1);
  EXPECT_GT(pair.measure_efficiency(5s), 0.95);
}

TEST(LinkCompatibilityTest, UnknownChannelDoesNotHideTheRestOfItsPacket) {
  LinkPair pair({});
  LinkStatus status;
  LinkCounters counters;
  LinkSession session(pair.options.settings, Role::Satellite, {{}, make_packet_cipher({}), make_packet_cipher({})},
                      pair.sender.plan, pair.sender, status, counters, pair.now);
  const Bytes stream{1, 0, 0, 0, 42};
  Bytes plaintext(100);
  plaintext.resize(
      encode_control_packet({.fragment_count = 2, .fragments = {{{9, 0, stream}, {0, 0, stream}}}}, plaintext.data()));
  plaintext[0] |= 0x80;  // An unknown flag.
  pair.reverse.filter = [&](ByteView datagram) { return session.handle_control_packet(datagram, pair.now, pair.now); };
  PacketSealer(0, make_packet_cipher({}), counters).send_packet(PacketType::Control, plaintext, pair.reverse);
  pair.reverse.send_appended_datagrams(pair.now);
  EXPECT_EQ(counters.unknown_packets, 1);
  EXPECT_EQ(pair.sender.messages[0], std::vector<Bytes>{Bytes{42}});
}

}  // namespace
}  // namespace crossflow
