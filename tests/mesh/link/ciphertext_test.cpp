// Packets whose symbol the source has encrypted, and which a link therefore only authenticates.
#include <gtest/gtest.h>

#include "base/crypto/key_update.hpp"
#include "mesh/link/packet_opener.hpp"
#include "mesh/link/packet_sealer.hpp"
#include "tests/mesh/link/relay_chain.hpp"

namespace crossflow {
namespace {

const LinkPairOptions kLossyLink{.settings = {.poll_interval = 10ms}, .conditions = {20_mbps, 10ms, 0.1}};

/// Counts the data packets of `pair` by whether their symbols are visible.
struct PacketCounts {
  explicit PacketCounts(LinkPair& pair) {
    pair.forward.filter = [this](ByteView datagram) {
      authenticated_count += parse_packet_type(datagram) == PacketType::CiphertextData;
      encrypted_count += parse_packet_type(datagram) == PacketType::Data;
      return true;
    };
  }

  std::size_t authenticated_count = 0;
  std::size_t encrypted_count = 0;
};

TEST(CiphertextTest, EveryHopAuthenticatesCiphertextAndEncryptsAllOtherSymbols) {
  for (const bool is_ciphertext : {true, false}) {
    RelayChain chain(kLossyLink, /*hop_count=*/4);
    const PacketCounts counts(chain.hops.back());
    chain.get_source().is_ciphertext = is_ciphertext;
    chain.get_source().backlog_symbols = 20 * kMaxGenerationSymbols;
    chain.run_for(5s);

    EXPECT_EQ(chain.get_sink().received_symbols, 20 * kMaxGenerationSymbols);
    EXPECT_EQ(chain.get_sink().invalid_symbols, 0);
    EXPECT_GT(chain.get_sink().get_counters().received_mixtures, 0);
    EXPECT_EQ(is_ciphertext ? counts.encrypted_count : counts.authenticated_count, 0);
  }
}

TEST(CiphertextTest, PeerWithoutTheFeatureGetsEncryptedPackets) {
  LinkPairOptions options = kLossyLink;
  options.settings.features &= ~kCiphertextFeature;
  LinkPair pair(options);
  const PacketCounts counts(pair);
  pair.sender.is_ciphertext = true;
  pair.sender.backlog_symbols = 200;
  pair.run_for(5s);
  EXPECT_EQ(pair.receiver.received_symbols, 200);
  EXPECT_EQ(pair.receiver.invalid_symbols, 0);
  EXPECT_EQ(counts.authenticated_count, 0);
}

struct LastDatagram final : DatagramSink {
  MutableByteView append_datagram(PortIndex /*port*/, std::size_t size) override { return bytes = Bytes(size); }

  Bytes bytes;
};

class CiphertextPacketTest : public testing::Test {
 protected:
  CiphertextPacketTest() {
    encode_data_header({{.block = {kStreamId, 0, 1}, .row_mask = 1, .padding_bytes = 1408 - kSealedPrefixBytes}}, {},
                       header.data());
  }

  static bool is_accepted(ByteView datagram) {
    return PacketOpener(make_updating_cipher({1})).decrypt_data_packet(datagram, {}, {}) != nullptr;
  }

  static constexpr std::uint64_t kStreamId = 0x4141'4141'4141'4141;
  std::array<std::uint8_t, kDataHeaderBytes> header{};
  LinkCounters counters;
  PacketSealer sealer{0, make_updating_cipher({1}), counters};
  LastDatagram datagram;
};

TEST_F(CiphertextPacketTest, HidesTheHeaderAndRejectsEveryChangedBit) {
  const Symbol symbol(kSealedPrefixBytes);
  std::ranges::fill(symbol.get_bytes(), 7);
  OutgoingRun run{.inputs = {&symbol, 1},
                  .datagram_bytes = kFramingBytes + kSealedPrefixBytes,
                  .is_ciphertext = true,
                  .header = header};
  sealer.send_run(run, datagram);
  ASSERT_TRUE(is_accepted(datagram.bytes));
  EXPECT_EQ(as_string_view(datagram.bytes).find("AAAA"), std::string_view::npos);
  for (std::size_t bit = 0; bit < 8 * datagram.bytes.size(); ++bit) {
    Bytes changed = datagram.bytes;
    changed[bit / 8] ^= 1 << (bit % 8);
    EXPECT_FALSE(is_accepted(changed)) << "bit " << bit;
  }
}

TEST_F(CiphertextPacketTest, ControlPacketCannotPassAsCiphertextWithItsPrefixAsTheSymbol) {
  sealer.send_packet(PacketType::Control, header, datagram);
  Bytes changed = datagram.bytes;
  changed.insert(changed.end(), datagram.bytes.begin(), datagram.bytes.begin() + kSealedPrefixBytes);
  changed[0] = encode_packet_type(PacketType::CiphertextData);
  EXPECT_FALSE(is_accepted(changed));
}

}  // namespace
}  // namespace crossflow
