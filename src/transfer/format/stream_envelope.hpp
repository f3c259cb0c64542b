// A stream that its source has encrypted for the ground (journal/end-to-end-encryption.md). Each generation starts with
// kEncryptedStreamFlag and its tag, and an envelope replaces the header:
//
//   16 bits, big-endian  0x8000 plus the size of the stream header, whose own length field is below that
//   4 bytes              The start of the recipient's public key
//   32 bytes             The sender's ephemeral public key
//   16 bytes             The tag of the stream header
//   ...                  The encrypted stream header
#pragma once

#include <map>

#include "base/crypto/stream_keys.hpp"
#include "transfer/format/stream_header.hpp"

namespace crossflow {

/// No stream without encryption starts with this byte.
inline constexpr std::uint8_t kEncryptedStreamFlag = 0x80;
inline constexpr std::size_t kGenerationPrefixBytes = sizeof kEncryptedStreamFlag + kSivTagBytes;
inline constexpr std::size_t kEnvelopeBytes = 38 + kSivTagBytes;
/// At the smallest MTU, the longest envelope needs this many symbols of the first generation.
inline constexpr std::size_t kMaxEnvelopeSymbols = 2;

/// Encrypts or decrypts the manifest and the contents of one stream. Thread-safe.
class StreamCipher {
 public:
  StreamCipher(std::shared_ptr<const StreamKeys> keys, ByteView envelope, const StreamHeader& header,
               std::size_t symbol_bytes);

  [[nodiscard]] const StreamLayout& get_layout() const { return layout_; }
  /// `pieces` are the consecutive bytes of a whole generation, and the first one includes its prefix.
  void encrypt_generation(std::size_t generation_index, std::vector<MutableByteView> pieces) const;
  /// A changed generation stays encrypted, so the SHA-256 values of the header reject it.
  void decrypt_generation(std::size_t generation_index, std::vector<MutableByteView> pieces) const;

 private:
  /// Removes the generation's prefix, the envelope and the padding from `pieces`, and returns that prefix.
  MutableByteView trim_pieces(std::size_t generation_index, std::vector<MutableByteView>& pieces) const;

  std::shared_ptr<const StreamKeys> keys_;
  std::uint64_t stream_id_;
  StreamLayout layout_;
  ByteRange encrypted_range_;
};

/// A sender's keys for one recipient. The same keys and plaintext give the same stream, so a restarted source resumes.
class StreamSealer {
 public:
  static Result<std::shared_ptr<const StreamSealer>> create(const StreamPrivateKey& ephemeral_key,
                                                            const StreamPublicKey& recipient_key);

  /// `message` has fewer than 0x8000 bytes.
  [[nodiscard]] Bytes seal_envelope(ByteView message) const;
  [[nodiscard]] const std::shared_ptr<const StreamKeys>& get_keys() const { return keys_; }

 private:
  Bytes key_fields_;
  std::shared_ptr<const StreamKeys> keys_;
};

/// Returns the size of the envelope that `bytes` start with, or nullopt if they start with a plain header.
std::optional<std::size_t> find_envelope_size(ByteView bytes);

/// The private keys of a recipient. Not thread-safe.
class StreamOpener {
 public:
  struct OpenedEnvelope {
    Bytes message;
    std::shared_ptr<const StreamKeys> keys;
  };

  /// Erases every other key, and all that was derived from it, except for the streams that are already open.
  void set_private_keys(const StreamPrivateKeys& private_keys);
  /// Fails with NotFound if the recipient's key is unknown, and otherwise with Corrupt or Unauthenticated.
  Result<OpenedEnvelope> open_envelope(ByteView envelope);

 private:
  struct Recipient {
    StreamPrivateKey private_key;
    std::map<StreamPublicKey, std::shared_ptr<const StreamKeys>> senders;  // By the ephemeral key.
  };

  std::map<StreamPublicKey, Recipient> recipients_;
};

}  // namespace crossflow
