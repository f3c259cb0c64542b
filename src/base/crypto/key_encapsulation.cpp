#include "base/crypto/key_encapsulation.hpp"

#include <openssl/kdf.h>

#include <algorithm>
#include <initializer_list>

namespace crossflow {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kP256Suite = "HPKE-v1KEM\000\020"sv;
constexpr std::string_view kX25519Suite = "HPKE-v1KEM\000\040"sv;
constexpr std::size_t kCoordinateBytes = 32;

struct KeyPairing {
  EVP_PKEY& private_key;
  EVP_PKEY& public_key;
};

/// OpenSSL validates the public key.
bool compute_diffie_hellman(const KeyPairing& keys, std::uint8_t* output) {
  const auto context = own_object(EVP_PKEY_CTX_new(&keys.private_key, nullptr));
  std::size_t size = kCoordinateBytes;
  return EVP_PKEY_derive_init(context.get()) == 1 && EVP_PKEY_derive_set_peer(context.get(), &keys.public_key) == 1 &&
         EVP_PKEY_derive(context.get(), output, &size) == 1 && size == kCoordinateBytes;
}

Bytes encode_public_key(EVP_PKEY& key) {
  std::uint8_t* encoded = nullptr;
  const std::size_t size = EVP_PKEY_get1_encoded_public_key(&key, &encoded);
  CROSSFLOW_CHECK(size > 0);
  Bytes bytes(encoded, encoded + size);
  OPENSSL_free(encoded);
  return bytes;
}

/// ExtractAndExpand for 32 bytes. `context_keys` are the ephemeral key, the recipient's and any sender's.
Result<TrafficSecret> derive_secret(std::string_view suite, std::initializer_list<KeyPairing> pairings,
                                    std::initializer_list<EVP_PKEY*> context_keys) {
  Bytes input = to_bytes(as_byte_view(std::string(suite) + "eae_prk"));
  std::size_t offset = input.size();
  input.resize(offset + pairings.size() * kCoordinateBytes);
  for (const KeyPairing& pairing : pairings) {
    if (!compute_diffie_hellman(pairing, &input[offset]))
      return make_error(ErrorCode::Unauthenticated, "the key agreement failed: {}", take_openssl_error());
    offset += kCoordinateBytes;
  }
  std::string info = std::string("\000\040"sv).append(suite).append("shared_secret");
  for (EVP_PKEY* key : context_keys) info += as_string_view(encode_public_key(*key));

  TrafficSecret secret;
  std::size_t size = secret.size();
  const auto context = own_object(EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr));
  CROSSFLOW_CHECK(
      EVP_PKEY_derive_init(context.get()) == 1 && EVP_PKEY_CTX_set_hkdf_md(context.get(), EVP_sha256()) == 1 &&
      EVP_PKEY_CTX_set1_hkdf_key(context.get(), input.data(), static_cast<int>(input.size())) == 1 &&
      EVP_PKEY_CTX_add1_hkdf_info(context.get(), as_byte_view(info).data(), static_cast<int>(info.size())) == 1 &&
      EVP_PKEY_derive(context.get(), secret.data(), &size) == 1);
  OPENSSL_cleanse(input.data(), input.size());
  return secret;
}

}  // namespace

Result<TrafficSecret> encapsulate_secret(EVP_PKEY& recipient_public_key, EVP_PKEY& sender_private_key,
                                         Bytes& encapsulation) {
  const auto ephemeral_key = own_object(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  encapsulation = encode_public_key(*ephemeral_key);
  return derive_secret(kP256Suite, {{*ephemeral_key, recipient_public_key}, {sender_private_key, recipient_public_key}},
                       {ephemeral_key.get(), &recipient_public_key, &sender_private_key});
}

Result<TrafficSecret> decapsulate_secret(ByteView encapsulation, EVP_PKEY& recipient_private_key,
                                         EVP_PKEY& sender_public_key) {
  const auto ephemeral_key = own_object(EVP_PKEY_new());
  if (EVP_PKEY_copy_parameters(ephemeral_key.get(), &recipient_private_key) != 1 ||
      EVP_PKEY_set1_encoded_public_key(ephemeral_key.get(), encapsulation.data(), encapsulation.size()) != 1) {
    return make_error(ErrorCode::Unauthenticated, "the ephemeral key is invalid: {}", take_openssl_error());
  }
  return derive_secret(kP256Suite,
                       {{recipient_private_key, *ephemeral_key}, {recipient_private_key, sender_public_key}},
                       {ephemeral_key.get(), &recipient_private_key, &sender_public_key});
}

Result<TrafficSecret> derive_anonymous_secret(EVP_PKEY& ephemeral_key, EVP_PKEY& recipient_key, bool is_recipient) {
  return derive_secret(
      kX25519Suite,
      {is_recipient ? KeyPairing{recipient_key, ephemeral_key} : KeyPairing{ephemeral_key, recipient_key}},
      {&ephemeral_key, &recipient_key});
}

}  // namespace crossflow
