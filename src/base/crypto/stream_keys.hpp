// The keys that hide a source's streams from every relay and station (journal/end-to-end-encryption.md).
#pragma once

#include <map>

#include "base/core/error.hpp"
#include "base/crypto/key_update.hpp"

namespace crossflow {

/// X25519 keys. Any 32 secret random bytes are a private key.
struct StreamPublicKey : std::array<std::uint8_t, 32> {};
struct StreamPrivateKey : std::array<std::uint8_t, 32> {
  ~StreamPrivateKey();
};

using StreamPrivateKeys = std::map<StreamPublicKey, StreamPrivateKey>;

StreamPublicKey derive_public_key(const StreamPrivateKey& private_key);

/// Encap and Decap of DHKEM(X25519, HKDF-SHA256), RFC 9180. They fail if the public key has a small order.
Result<TrafficSecret> encapsulate_stream_secret(const StreamPrivateKey& ephemeral_key,
                                                const StreamPublicKey& ground_key);
Result<TrafficSecret> decapsulate_stream_secret(const StreamPublicKey& ephemeral_key,
                                                const StreamPrivateKey& ground_key);

using SivKey = std::array<std::uint8_t, 32>;
using SivNonce = std::array<std::uint8_t, 12>;
inline constexpr std::size_t kSivTagBytes = 16;
using SivTag = std::array<std::uint8_t, kSivTagBytes>;

/// AEAD_AES_256_GCM_SIV of RFC 8452, in place, on the concatenation of `pieces`. Its keystream depends on the tag, so a
/// repeated `nonce` reveals only whether two plaintexts are equal. The portable backend is libgcrypt.
[[nodiscard]] SivTag encrypt_gcm_siv(const SivKey& key, const SivNonce& nonce, std::span<const MutableByteView> pieces,
                                     CipherBackend backend = get_default_cipher_backend());
/// Returns false, and leaves `pieces` unchanged, unless they match `tag`.
bool decrypt_gcm_siv(const SivKey& key, const SivNonce& nonce, const SivTag& tag,
                     std::span<const MutableByteView> pieces, CipherBackend backend = get_default_cipher_backend());

/// The keys of one sender for one recipient. The destructor erases them.
struct StreamKeys {
  explicit StreamKeys(const TrafficSecret& secret);
  StreamKeys(const StreamKeys&) = delete;
  StreamKeys& operator=(const StreamKeys&) = delete;
  ~StreamKeys();

  SivKey envelope_key{};
  SivKey generation_key{};
};

}  // namespace crossflow
