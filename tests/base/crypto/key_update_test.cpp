#include "base/crypto/key_update.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

namespace crossflow {
namespace {

constexpr unsigned kFourPacketsPerKey = 2;

template <std::size_t Size>
std::array<std::uint8_t, Size> parse_hex_array(const std::string& text) {
  std::array<std::uint8_t, Size> bytes{};
  for (std::size_t index = 0; index < Size; ++index)
    bytes[index] = static_cast<std::uint8_t>(std::stoi(text.substr(2 * index, 2), nullptr, 16));
  return bytes;
}

Bytes seal_packet(PacketCipher& cipher, std::uint64_t number) {
  Bytes sealed(8 + kPacketTagBytes);
  cipher.seal(number, {}, Bytes(8, 7), sealed.data());
  return sealed;
}

bool can_open_packet(PacketCipher& cipher, std::uint64_t number, const Bytes& sealed) {
  Bytes opened(8);
  return cipher.open(number, {}, sealed, opened.data()) && opened == Bytes(8, 7);
}

TEST(KeyUpdateTest, MatchesTheTestVectorOfRfc9001) {
  const auto secret = parse_hex_array<32>("9ac312a7f877468ebe69422748ad00a15443f18203a07d6060f688f30f21632b");
  const PacketKey key{parse_hex_array<32>("c6d98ff3441c3fe1b2182094f69caa2ed4b716b65488960a7a984979fb23e1c8"),
                      parse_hex_array<12>("e0459b3474bdd0e44a41c144")};
  const auto next_secret = parse_hex_array<32>("1223504755036d556342ee9361d253421a826c9ecdf3c7148684b36b714881f9");
  const auto cipher = make_updating_cipher(secret, kFourPacketsPerKey);
  EXPECT_EQ(seal_packet(*cipher, 3), seal_packet(*make_packet_cipher(key), 3));
  EXPECT_EQ(seal_packet(*cipher, 4), seal_packet(*make_updating_cipher(next_secret), 4));
}

TEST(KeyUpdateTest, DefaultKeyProtectsAtMostTwoToThe28Packets) {
  constexpr std::uint64_t kFirstOfNextKey = std::uint64_t{1} << kPacketsPerKeyLog2;
  static_assert(kPacketsPerKeyLog2 <= 28);
  const auto updating = make_updating_cipher({});
  const auto constant = make_updating_cipher({}, /*packets_per_key_log2=*/63);
  EXPECT_EQ(seal_packet(*updating, kFirstOfNextKey - 1), seal_packet(*constant, kFirstOfNextKey - 1));
  EXPECT_NE(seal_packet(*updating, kFirstOfNextKey), seal_packet(*constant, kFirstOfNextKey));
}

TEST(KeyUpdateTest, ReceiverFollowsOnlyAuthenticPacketsAndKeepsOnePreviousKey) {
  const auto sender = make_updating_cipher({1}, kFourPacketsPerKey);
  const auto receiver = make_updating_cipher({1}, kFourPacketsPerKey);
  std::vector<Bytes> packets(12);
  for (std::uint64_t number = 0; number < packets.size(); ++number) packets[number] = seal_packet(*sender, number);

  for (const std::uint64_t wrong_number : {4, 8, 1000})
    EXPECT_FALSE(can_open_packet(*receiver, wrong_number, packets[1]));
  for (const std::uint64_t number : {1, 5, 3, 4, 11, 7})
    EXPECT_TRUE(can_open_packet(*receiver, number, packets[number]));
  EXPECT_FALSE(can_open_packet(*receiver, 2, packets[2]));
}

}  // namespace
}  // namespace crossflow
