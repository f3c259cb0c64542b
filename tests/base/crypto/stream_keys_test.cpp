#include "base/crypto/stream_keys.hpp"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "base/core/random.hpp"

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

class StreamCipherBackendTest : public testing::TestWithParam<CipherBackend> {};
INSTANTIATE_TEST_SUITE_P(Backends, StreamCipherBackendTest,
                         testing::Values(CipherBackend::Fastest, CipherBackend::Portable));

// RFC 8452, appendix C.2.
TEST_P(StreamCipherBackendTest, MatchesTheVectorsOfTheStandard) {
  const std::string blocks =
      "010000000000000000000000000000000200000000000000000000000000000003000000000000000000000000000000";
  const std::map<std::size_t, std::string> results_by_size{
      {0, "07f5f4169bbf55a8400cd47ea6fd400f"},
      {8, "c2ef328e5c71c83b843122130f7364b761e0b97427e3df28"},
      {12, "9aab2aeb3faa0a34aea8e2b18ca50da9ae6559e48fd10f6e5c9ca17e"},
      {16, "85a01b63025ba19b7fd3ddfc033b3e76c9eac6fa700942702e90862383c6c366"},
      {32, "4a6a9db4c8c6549201b9edb53006cba821ec9cf850948a7c86c68ac7539d027fe819e63abcd020b006a976397632eb5d"},
      {48,
       "c00d121893a9fa603f48ccc1ca3c57ce7499245ea0046db16c53c7c66fe717e39cf6c748837b61f6ee3adcee17534ed5"
       "790bc96880a99ba804bd12c0e6a22cc4"}};
  for (const auto& [size, result] : results_by_size) {
    const Bytes plaintext = parse_hex(blocks.substr(0, 2 * size)).value();
    for (std::size_t first_size = 0; first_size <= size; ++first_size) {
      Bytes bytes = plaintext;
      const MutableByteView view(bytes);
      const SivTag tag =
          encrypt_gcm_siv({1}, {3}, std::array{view.first(first_size), view.subspan(first_size)}, GetParam());
      EXPECT_EQ(to_hex(bytes) + to_hex(tag), result);
      EXPECT_TRUE(decrypt_gcm_siv({1}, {3}, tag, std::array{view.first(size / 2), view.subspan(size / 2)}, GetParam()));
      EXPECT_EQ(bytes, plaintext);
    }
  }
}

// RFC 8452, appendix C.3.
TEST_P(StreamCipherBackendTest, WrapsItsCounterAfter32Bits) {
  Bytes bytes = parse_hex("000000000000000000000000000000004db923dc793ee6497c76dcc03a98e108").value();
  EXPECT_EQ(to_hex(encrypt_gcm_siv({}, {}, std::array{MutableByteView(bytes)}, GetParam())),
            "ffffffff000000000000000000000000");
  EXPECT_EQ(to_hex(bytes), "f3f80f2cf0cb2dd9c5984fcda908456cc537703b5ba70324a6793a7bf218d3ea");
}

TEST(StreamKeysTest, BackendsAgreeIfTheCounterWrapsInsideALongMessage) {
  constexpr SivNonce kNonce{182, 215};  // The result of a search for such a tag.
  Bytes expected(1 << 18);
  Bytes bytes = expected;
  const SivTag tag = encrypt_gcm_siv({}, kNonce, std::array{MutableByteView(expected)}, CipherBackend::Portable);
  ASSERT_EQ(to_hex(ByteView(tag).first(4)), "bae4ffff");
  EXPECT_EQ(encrypt_gcm_siv({}, kNonce, std::array{MutableByteView(bytes)}, CipherBackend::Fastest), tag);
  EXPECT_TRUE(bytes == expected);
}

TEST(StreamKeysTest, BackendsAgreeForAnySizeAndAnyDivisionIntoPieces) {
  Random random(1);
  const auto divide_bytes = [&](MutableByteView bytes) {
    const std::size_t max_size = std::size_t{2} << random.draw_below(12);
    std::vector<MutableByteView> pieces;
    for (; !bytes.empty(); bytes = bytes.subspan(pieces.back().size()))
      pieces.push_back(bytes.first(std::min(bytes.size(), random.draw_below(max_size + 1))));
    return pieces;
  };
  for (std::size_t size = 0; size < 200'000; size += size < 1100 ? 1 : size / 8) {
    SivKey key;
    SivNonce nonce;
    Bytes plaintext(size);
    for (const MutableByteView bytes : {MutableByteView(key), MutableByteView(nonce), MutableByteView(plaintext)})
      std::ranges::generate(bytes, std::ref(random));
    Bytes expected = plaintext;
    Bytes bytes = plaintext;
    const SivTag tag = encrypt_gcm_siv(key, nonce, std::array{MutableByteView(expected)}, CipherBackend::Portable);
    ASSERT_EQ(encrypt_gcm_siv(key, nonce, divide_bytes(bytes), CipherBackend::Fastest), tag) << size;
    ASSERT_EQ(bytes, expected) << size;
    ASSERT_TRUE(decrypt_gcm_siv(key, nonce, tag, divide_bytes(bytes), CipherBackend::Fastest)) << size;
    ASSERT_EQ(bytes, plaintext) << size;
  }
}

TEST_P(StreamCipherBackendTest, DecryptsOnlyAnUnchangedMessage) {
  Bytes ciphertext(40, 7);
  const std::array pieces{MutableByteView(ciphertext)};
  const SivTag tag = encrypt_gcm_siv({1}, {3}, pieces, GetParam());
  EXPECT_FALSE(decrypt_gcm_siv({2}, {3}, tag, pieces, GetParam()));
  EXPECT_FALSE(decrypt_gcm_siv({1}, {4}, tag, pieces, GetParam()));
  for (std::size_t index = 0; index < ciphertext.size(); ++index) {
    SivTag changed_tag = tag;
    changed_tag[index % tag.size()] ^= 0x80;
    EXPECT_FALSE(decrypt_gcm_siv({1}, {3}, changed_tag, pieces, GetParam())) << index;
    EXPECT_FALSE(decrypt_gcm_siv({1}, {3}, tag, std::array{pieces[0].first(index)}, GetParam())) << index;
    ciphertext[index] ^= 0x80;
    EXPECT_FALSE(decrypt_gcm_siv({1}, {3}, tag, pieces, GetParam())) << index;
    ciphertext[index] ^= 0x80;
  }
  EXPECT_TRUE(decrypt_gcm_siv({1}, {3}, tag, pieces, GetParam()));
  EXPECT_EQ(ciphertext, Bytes(40, 7));
}

}  // namespace
}  // namespace crossflow
