#include <gtest/gtest.h>

#include <algorithm>

#include "base/core/random.hpp"
#include "base/crypto/packet_cipher.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

Bytes make_random_bytes(std::size_t size, std::uint64_t seed) {
  Bytes bytes(size);
  std::ranges::generate(bytes, Random(seed));
  return bytes;
}

Bytes seal_packet(PacketCipher& cipher, std::uint64_t packet_number, ByteView associated, ByteView plaintext) {
  Bytes sealed(plaintext.size() + kPacketTagBytes);
  cipher.seal(packet_number, associated, plaintext, sealed.data());
  return sealed;
}

TEST(Sha256Test, PairAndResumedHashesMatchSingleHashes) {
  Random random(1);
  Bytes bytes(5000);
  std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random()); });
  for (int trial = 0; trial < 2000; ++trial) {
    const ByteView input = ByteView(bytes).first(200 + random() % 4800);
    const std::size_t offset = trial % 2 == 0 ? 128 : random() % 200;
    Sha256 whole;
    Sha256 suffix;
    whole.update(input.first(offset));
    ASSERT_EQ(whole.get_chaining_value().has_value(), offset % Sha256::kBlockBytes == 0);
    if (const auto value = whole.get_chaining_value()) whole = Sha256(*value, offset);
    for (ByteView rest = input.subspan(offset); !rest.empty();) {
      const std::size_t size = std::min<std::size_t>(rest.size(), random() % 700);
      Sha256::update_pair(whole, suffix, rest.first(size));
      rest = rest.subspan(size);
    }
    ASSERT_EQ(whole.finish(), compute_sha256(input));
    ASSERT_EQ(suffix.finish(), compute_sha256(input.subspan(offset)));
  }
}

TEST(Sha256Test, PairCarriesItsBitCountBeyond32Bits) {
  const Bytes bytes(1000, 7);
  Sha256 expected(Digest{1}, (1 << 29) - 128);
  Sha256 first = expected;
  Sha256 second;
  expected.update(bytes);
  Sha256::update_pair(first, second, bytes);
  EXPECT_EQ(first.finish(), expected.finish());
}

TEST(Sha256Test, MatchesFipsVectors) {
  EXPECT_EQ(to_hex(compute_sha256({})), "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
  EXPECT_EQ(to_hex(compute_sha256(as_byte_view("abc"))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(Sha256Test, IncrementalDigestIsIndependentOfSplitAndRestartsAfterFinish) {
  const Bytes bytes = make_random_bytes(200, 1);
  Sha256 hash;
  for (std::size_t split = 0; split <= bytes.size(); ++split) {
    hash.update(ByteView(bytes).first(split));
    hash.update(ByteView(bytes).subspan(split));
    ASSERT_EQ(hash.finish(), compute_sha256(bytes)) << split;
  }
}

TEST(SecureRandomTest, SeedsDiffer) { EXPECT_NE(draw_secure_seed(), draw_secure_seed()); }

constexpr std::array kBackendNames{"Fastest", "Vaes", "Portable"};
class PacketCipherTest : public testing::TestWithParam<CipherBackend> {};
INSTANTIATE_TEST_SUITE_P(, PacketCipherTest,
                         testing::Values(CipherBackend::Fastest, CipherBackend::Vaes, CipherBackend::Portable),
                         [](const auto& test) { return kBackendNames[test.index]; });

// Test case 16 of McGrew and Viega, "The Galois/Counter Mode of Operation". Its nonce is cafebabefacedbaddecaf888.
TEST_P(PacketCipherTest, MatchesGcmSpecificationVector) {
  PacketKey key{.iv = {0xca, 0xfe, 0xba, 0xbe, 0xff}};
  key.key = *to_digest(*parse_hex("feffe9928665731c6d6a8f9467308308feffe9928665731c6d6a8f9467308308"));
  const Bytes plaintext = *parse_hex(
      "d9313225f88406e5a55909c5aff5269a86a7a9531534f7da2e4c303d8a318a72"
      "1c3c0c95956809532fcf0e2449a6b525b16aedf5aa0de657ba637b39");
  const Bytes associated = *parse_hex("feedfacedeadbeeffeedfacedeadbeefabaddad2");
  EXPECT_EQ(to_hex(seal_packet(*make_packet_cipher(key, GetParam()), 0x05cedbaddecaf888, associated, plaintext)),
            "522dc1f099567d07f47f37a32a84427d643a8cdcbfe5c0c97598a2bd2555d1aa"
            "8cb08e48590dbb3da7b08b1056828838c5f61e6393ba7a0abcc9f662"
            "76fc6ece0f4e1768cddf8853bb2d551b");
}

TEST_P(PacketCipherTest, AgreesWithPortableBackendAtEverySizeInPlace) {
  const PacketKey key{{1, 2, 3}, {4, 5, 6}};
  const auto cipher = make_packet_cipher(key, GetParam());
  const auto reference = make_packet_cipher(key, CipherBackend::Portable);
  for (std::size_t size = 0; size <= 1500; ++size) {
    const Bytes plaintext = make_random_bytes(size, size);
    const Bytes associated = make_random_bytes(size % 50, 0);
    Bytes buffer = plaintext;
    buffer.resize(size + kPacketTagBytes);
    cipher->seal(size, associated, ByteView(buffer).first(size), buffer.data());
    ASSERT_EQ(buffer, seal_packet(*reference, size, associated, plaintext)) << size;
    ASSERT_TRUE(cipher->open(size, associated, buffer, buffer.data())) << size;
    buffer.resize(size);
    ASSERT_EQ(buffer, plaintext) << size;
  }
}

TEST_P(PacketCipherTest, AgreesWithPortableBackendForRandomKeysAndLongAssociatedData) {
  Random random(1);
  for (std::size_t size = 0; size <= 9300; size += size < 1500 ? 1 : 13) {
    PacketKey key;
    std::ranges::generate(key.key, std::ref(random));
    std::ranges::generate(key.iv, std::ref(random));
    const std::uint64_t number = random();
    const Bytes associated = make_random_bytes(size, random());
    const Bytes plaintext = make_random_bytes(random() % (size % 2 == 0 ? 100 : 9300), random());
    const Bytes sealed = seal_packet(*make_packet_cipher(key, CipherBackend::Portable), number, associated, plaintext);
    const auto cipher = make_packet_cipher(key, GetParam());
    ASSERT_EQ(seal_packet(*cipher, number, associated, plaintext), sealed) << size;
    Bytes output(plaintext.size());
    ASSERT_TRUE(cipher->open(number, associated, sealed, output.data())) << size;
    ASSERT_EQ(output, plaintext) << size;
  }
}

TEST_P(PacketCipherTest, AgreesWithPortableBackendForEveryHeaderAndSymbolSizeInPlace) {
  const PacketKey key{{1, 2, 3}, {4, 5, 6}};
  const auto cipher = make_packet_cipher(key, GetParam());
  const auto reference = make_packet_cipher(key, CipherBackend::Portable);
  for (std::size_t symbol_bytes = 0; symbol_bytes <= 9216; symbol_bytes += 32) {
    const Bytes symbol = make_random_bytes(symbol_bytes, symbol_bytes);
    for (std::size_t size = 31; size <= 49; ++size) {
      const Bytes header = make_random_bytes(size, size);
      Bytes buffer = header;
      buffer.resize(size + kPacketTagBytes);
      cipher->seal(kSecondNonceBit | size, symbol, ByteView(buffer).first(size), buffer.data());
      ASSERT_EQ(buffer, seal_packet(*reference, kSecondNonceBit | size, symbol, header)) << symbol_bytes << " " << size;
      ASSERT_TRUE(cipher->open(kSecondNonceBit | size, symbol, buffer, buffer.data()));
      buffer.resize(size);
      ASSERT_EQ(buffer, header);
    }
  }
}

void expect_rejection_of_every_modification(CipherBackend backend, std::size_t associated_bytes,
                                            std::size_t text_bytes) {
  const auto cipher = make_packet_cipher({{1}, {2}}, backend);
  Bytes associated = make_random_bytes(associated_bytes, 1);
  Bytes output(text_bytes);
  Bytes sealed = seal_packet(*cipher, 7, associated, output);
  for (Bytes* input : {&associated, &sealed}) {
    for (std::size_t bit = 0; bit < input->size() * 8; ++bit) {
      (*input)[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(cipher->open(7, associated, sealed, output.data())) << bit;
      (*input)[bit / 8] ^= 1 << bit % 8;
    }
  }
  for (std::size_t size = 0; size < sealed.size(); ++size) {
    ASSERT_FALSE(cipher->open(7, associated, ByteView(sealed).first(size), output.data())) << size;
  }
  for (int bit = 0; bit < 64; ++bit) ASSERT_FALSE(cipher->open(7 ^ (1ULL << bit), associated, sealed, output.data()));
  EXPECT_FALSE(make_packet_cipher({{9}, {2}}, backend)->open(7, associated, sealed, output.data()));
  EXPECT_TRUE(cipher->open(7, associated, sealed, output.data()));
}

TEST_P(PacketCipherTest, RejectsEveryModification) {
  expect_rejection_of_every_modification(GetParam(), 12, 100);
  expect_rejection_of_every_modification(GetParam(), 1408, 43);
}

}  // namespace
}  // namespace crossflow
