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

inline constexpr std::size_t kSyntheticIvBytes = 16;
/// The first bit of every IV, which no stream without encryption starts with.
inline constexpr std::uint8_t kSyntheticIvFlag = 0x80;
using SyntheticIv = std::array<std::uint8_t, kSyntheticIvBytes>;

/// Deterministic encryption by the SIV construction of Rogaway and Shrimpton: the IV of AES-256-CTR is an HMAC-SHA256
/// of the plaintext. Two different plaintexts thus never share a keystream, whatever the caller has encrypted before.
/// Thread-safe. The destructor erases the keys.
class StreamKeys {
 public:
  explicit StreamKeys(const TrafficSecret& secret);
  StreamKeys(const StreamKeys&) = delete;
  StreamKeys& operator=(const StreamKeys&) = delete;
  ~StreamKeys();

  /// Returns the IV and the ciphertext.
  [[nodiscard]] Bytes seal_message(ByteView plaintext) const;
  /// Fails with Corrupt unless the plaintext matches the IV.
  [[nodiscard]] Result<Bytes> open_message(ByteView sealed) const;

  /// Encrypts in place. For speed, the HMAC covers a GMAC of each piece, which stays secret. Equal plaintexts have
  /// unrelated ciphertexts if `stream_id` or `generation_index` differs.
  [[nodiscard]] SyntheticIv encrypt_pieces(std::uint64_t stream_id, std::uint64_t generation_index,
                                           std::span<const MutableByteView> pieces) const;
  /// Decrypts in place, and detects no change: the caller must check a hash from a sealed message.
  void decrypt_pieces(const SyntheticIv& iv, std::span<const MutableByteView> pieces) const {
    apply_keystream(iv, pieces);
  }

 private:
  using Key = std::array<std::uint8_t, 32>;

  void apply_keystream(const SyntheticIv& iv, std::span<const MutableByteView> pieces) const;

  Key cipher_key_{};
  Key message_iv_key_{};
  Key pieces_iv_key_{};
  PacketKey hash_key_;
};

}  // namespace crossflow
