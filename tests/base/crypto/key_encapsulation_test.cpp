#include "base/crypto/key_encapsulation.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

Bytes decode_hex(const std::string& text) {
  Bytes bytes(text.size() / 2);
  EXPECT_EQ(OPENSSL_hexstr2buf_ex(bytes.data(), bytes.size(), nullptr, text.c_str(), '\0'), 1);
  return bytes;
}

OpensslPointer<EVP_PKEY> make_p256_key(const std::string& scalar) {
  const Bytes encoded = decode_hex("30310201010420" + scalar + "a00a06082a8648ce3d030107");  // RFC 5915.
  const std::uint8_t* position = encoded.data();
  return own_object(d2i_PrivateKey(EVP_PKEY_EC, nullptr, &position, std::ssize(encoded)));
}

TEST(KeyEncapsulationTest, MatchesTheTestVectorOfRfc9180) {
  const auto recipient = make_p256_key("d929ab4be2e59f6954d6bedd93e638f02d4046cef21115b00cdda2acb2a4440e");
  const auto sender = make_p256_key("1120ac99fb1fccc1e8230502d245719d1b217fe20505c7648795139d177f0de9");
  Bytes encapsulation = decode_hex(
      "042224f3ea800f7ec55c03f29fc9865f6ee27004f818fcbdc6dc68932c1e52e15b"
      "79e264a98f2c535ef06745f3d308624414153b22c7332bc1e691cb4af4d53454");
  EXPECT_EQ(to_hex(decapsulate_secret(encapsulation, *recipient, *sender).value()),
            "d4aea336439aadf68f9348880aa358086f1480e7c167b6ef15453ba69b94b44f");

  const TrafficSecret secret = encapsulate_secret(*recipient, *sender, encapsulation).value();
  EXPECT_EQ(decapsulate_secret(encapsulation, *recipient, *sender).value(), secret);
  EXPECT_NE(encapsulate_secret(*recipient, *sender, encapsulation).value(), secret);
  encapsulation.back() ^= 1;
  EXPECT_FALSE(decapsulate_secret(encapsulation, *recipient, *sender));
}

}  // namespace
}  // namespace crossflow
