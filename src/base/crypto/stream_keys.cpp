#include "base/crypto/stream_keys.hpp"

#include <gcrypt.h>

#include "base/crypto/key_encapsulation.hpp"
#include "base/crypto/vaes_gcm_siv.hpp"

namespace crossflow {
namespace {

using CipherPointer = std::unique_ptr<gcry_cipher_handle, decltype(&gcry_cipher_close)>;

CipherPointer open_cipher(const SivKey& key, const SivNonce& nonce) {
  static const bool is_initialized = gcry_check_version(GCRYPT_VERSION) != nullptr &&
                                     gcry_control(GCRYCTL_DISABLE_SECMEM, 0) == 0 &&
                                     gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;
  gcry_cipher_hd_t cipher = nullptr;
  CROSSFLOW_CHECK(is_initialized && gcry_cipher_open(&cipher, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_GCM_SIV, 0) == 0);
  CROSSFLOW_CHECK(gcry_cipher_setkey(cipher, key.data(), key.size()) == 0 &&
                  gcry_cipher_setiv(cipher, nonce.data(), nonce.size()) == 0);
  return {cipher, gcry_cipher_close};
}

/// libgcrypt takes a whole message in one call. The two copies cost a tenth of the cipher.
bool transform_pieces(const CipherPointer& cipher, decltype(&gcry_cipher_encrypt) transform,
                      std::span<const MutableByteView> pieces) {
  std::size_t size = 0;
  for (const ByteView piece : pieces) size += piece.size();
  const auto message = std::make_unique_for_overwrite<std::uint8_t[]>(size);
  std::uint8_t* position = message.get();
  for (const ByteView piece : pieces) position = std::copy_n(piece.data(), piece.size(), position);
  if (transform(cipher.get(), message.get(), size, nullptr, 0) != 0) return false;
  position = message.get();
  for (const MutableByteView piece : pieces) {
    std::copy_n(position, piece.size(), piece.data());
    position += piece.size();
  }
  return true;
}

OpensslPointer<EVP_PKEY> load_key(const StreamPrivateKey& key) {
  return own_object(EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, key.data(), key.size()));
}

OpensslPointer<EVP_PKEY> load_key(const StreamPublicKey& key) {
  return own_object(EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, key.data(), key.size()));
}

}  // namespace

StreamPrivateKey::~StreamPrivateKey() { OPENSSL_cleanse(data(), size()); }

StreamPublicKey derive_public_key(const StreamPrivateKey& private_key) {
  StreamPublicKey public_key{};
  std::size_t size = public_key.size();
  CROSSFLOW_CHECK(EVP_PKEY_get_raw_public_key(load_key(private_key).get(), public_key.data(), &size) == 1);
  return public_key;
}

Result<TrafficSecret> encapsulate_stream_secret(const StreamPrivateKey& ephemeral_key,
                                                const StreamPublicKey& ground_key) {
  return derive_anonymous_secret(*load_key(ephemeral_key), *load_key(ground_key), /*is_recipient=*/false);
}

Result<TrafficSecret> decapsulate_stream_secret(const StreamPublicKey& ephemeral_key,
                                                const StreamPrivateKey& ground_key) {
  return derive_anonymous_secret(*load_key(ephemeral_key), *load_key(ground_key), /*is_recipient=*/true);
}

SivTag encrypt_gcm_siv(const SivKey& key, const SivNonce& nonce, std::span<const MutableByteView> pieces,
                       [[maybe_unused]] CipherBackend backend) {
#ifdef __x86_64__
  if (backend != CipherBackend::Portable) {
    if (const std::optional<SivTag> tag = encrypt_vaes_gcm_siv(key, nonce, pieces)) return *tag;
  }
#endif
  const CipherPointer cipher = open_cipher(key, nonce);
  SivTag tag{};
  CROSSFLOW_CHECK(transform_pieces(cipher, gcry_cipher_encrypt, pieces) &&
                  gcry_cipher_gettag(cipher.get(), tag.data(), tag.size()) == 0);
  return tag;
}

bool decrypt_gcm_siv(const SivKey& key, const SivNonce& nonce, const SivTag& tag,
                     std::span<const MutableByteView> pieces, [[maybe_unused]] CipherBackend backend) {
#ifdef __x86_64__
  if (backend != CipherBackend::Portable) {
    if (const std::optional<bool> is_valid = decrypt_vaes_gcm_siv(key, nonce, tag, pieces)) return *is_valid;
  }
#endif
  const CipherPointer cipher = open_cipher(key, nonce);
  SivTag expected_tag = tag;  // The library's parameter is not const.
  CROSSFLOW_CHECK(gcry_cipher_set_decryption_tag(cipher.get(), expected_tag.data(), expected_tag.size()) == 0);
  return transform_pieces(cipher, gcry_cipher_decrypt, pieces);
}

StreamKeys::StreamKeys(const TrafficSecret& secret) {
  expand_label(secret, "crossflow envelope", envelope_key);
  expand_label(secret, "crossflow generation", generation_key);
}

StreamKeys::~StreamKeys() {
  for (SivKey* key : {&envelope_key, &generation_key}) OPENSSL_cleanse(key->data(), key->size());
}

}  // namespace crossflow
