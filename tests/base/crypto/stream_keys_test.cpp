#include "base/crypto/stream_keys.hpp"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <set>

namespace crossflow {
namespace {

StreamPrivateKey parse_key(const char* hex) {
  StreamPrivateKey key{};
  boost::algorithm::unhex(hex, key.begin());
  return key;
}

// RFC 9180, appendix A.1.1.
TEST(StreamKeysTest, MatchesTheVectorOfTheStandard) {
  const StreamPrivateKey ephemeral_key = parse_key("52c4a758a802cd8b936eceea314432798d5baf2d7e9235dc084ab1b9cfa2f736");
  const StreamPrivateKey ground_key = parse_key("4612c550263fc8ad58375df3f557aac531d26850903e55a9f23f21d8534e8ac8");
  const TrafficSecret secret = encapsulate_stream_secret(ephemeral_key, derive_public_key(ground_key)).value();
  EXPECT_EQ(to_hex(secret), "fe0e18c9f024ce43799ae393c7e8fe8fce9d218875e8227b0187c04e7d2ea1fc");
  EXPECT_EQ(decapsulate_stream_secret(derive_public_key(ephemeral_key), ground_key).value(), secret);
}

TEST(StreamKeysTest, RefusesAPublicKeyOfSmallOrder) { EXPECT_FALSE(decapsulate_stream_secret({}, {{1}})); }

TEST(StreamKeysTest, OpensOnlyAnUnchangedMessage) {
  const StreamKeys keys({1});
  const Bytes message(40, 7);
  const Bytes sealed = keys.seal_message(message);
  EXPECT_EQ(keys.open_message(sealed).value(), message);
  EXPECT_FALSE(StreamKeys({2}).open_message(sealed));
  for (std::size_t index = 0; index < sealed.size(); ++index) {
    Bytes changed = sealed;
    changed[index] ^= 0x80;
    EXPECT_FALSE(keys.open_message(changed)) << index;
    EXPECT_FALSE(keys.open_message(ByteView(sealed).first(index))) << index;
  }
}

TEST(StreamKeysTest, AnyChangedBitOrContextGivesAnotherKeystream) {
  const StreamKeys keys({1});
  std::set<Bytes> keystream_blocks;
  const auto encrypt = [&](std::uint64_t stream_id, std::uint64_t generation_index, const Bytes& plaintext) {
    Bytes bytes = plaintext;
    const MutableByteView view(bytes);
    const SyntheticIv iv =
        keys.encrypt_pieces(stream_id, generation_index, std::array{view.first(5), view.first(0), view.subspan(5)});
    Bytes keystream(bytes.size());
    std::ranges::transform(bytes, plaintext, keystream.begin(), std::bit_xor());
    for (std::size_t offset = 0; offset < keystream.size(); offset += 16)
      keystream_blocks.insert(to_bytes(ByteView(keystream).subspan(offset, 16)));
    keys.decrypt_pieces(iv, std::array{view});
    EXPECT_EQ(bytes, plaintext);
  };
  encrypt(1, 1, Bytes(64));
  encrypt(1, 1, Bytes(64));
  EXPECT_EQ(keystream_blocks.size(), 4);
  encrypt(2, 1, Bytes(64));
  encrypt(1, 2, Bytes(64));
  for (std::size_t bit = 0; bit < 512; ++bit) {
    Bytes damaged(64);
    damaged[bit / 8] = static_cast<std::uint8_t>(1 << bit % 8);
    encrypt(1, 1, damaged);
  }
  EXPECT_EQ(keystream_blocks.size(), 4 * (3 + 512));
}

}  // namespace
}  // namespace crossflow
