// Authenticated encryption of one direction of one session.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/core/bytes.hpp"

namespace crossflow {

inline constexpr std::size_t kPacketTagBytes = 16;
/// Set in a packet number, it selects a second nonce under the same key. That separates two packet formats whose
/// associated data does not tell them apart.
inline constexpr std::uint64_t kSecondNonceBit = std::uint64_t{1} << 63;

struct PacketKey {
  std::array<std::uint8_t, 32> key{};
  /// The nonce is `iv` XOR the big-endian packet number, as in TLS 1.3.
  std::array<std::uint8_t, 12> iv{};
};

/// A key, and the packet numbers that it protects. The destructor erases the key.
struct NumberedKey {
  PacketKey key;
  std::uint64_t first_number = 0;
  std::uint64_t end_number = 0;

  ~NumberedKey();
  [[nodiscard]] bool covers_number(std::uint64_t number) const { return number >= first_number && number < end_number; }
};
using SharedKey = std::shared_ptr<const NumberedKey>;

/// Not thread-safe. `output` may equal the input's address; otherwise the two must not overlap.
class PacketCipher {
 public:
  virtual ~PacketCipher() = default;

  /// Writes plaintext.size() + kPacketTagBytes bytes. `packet_number` is the nonce: never use one twice.
  virtual void seal(std::uint64_t packet_number, ByteView associated, ByteView plaintext, std::uint8_t* output) = 0;
  /// Writes sealed.size() - kPacketTagBytes bytes, which the caller must discard if the result is false. `sealed` may
  /// have any size. The caller rejects replays.
  [[nodiscard]] virtual bool open(std::uint64_t packet_number, ByteView associated, ByteView sealed,
                                  std::uint8_t* output) = 0;

  /// Returns the key of the newest packet, from which another thread can make its own cipher. It may be null.
  [[nodiscard]] const SharedKey& get_current_key() const { return current_key_; }

 protected:
  SharedKey current_key_;
};

enum class CipherBackend : std::uint8_t {
  Fastest,  ///< intel-ipsec-mb with AVX-512, otherwise as Vaes.
  Vaes,     ///< vaes_gcm.hpp if the processor supports it, else intel-ipsec-mb on x86-64 with AES-NI, else OpenSSL.
  Portable  ///< OpenSSL.
};

/// Returns Portable if the environment variable CROSSFLOW_PORTABLE is 1. That runs a flight computer's code path on
/// x86-64, at several times the CPU cost: set it only to measure or test that path (journal/link-security.md).
CipherBackend get_default_cipher_backend();

/// Returns AES-256-GCM. All backends produce the same bytes.
std::unique_ptr<PacketCipher> make_packet_cipher(const PacketKey& key,
                                                 CipherBackend backend = get_default_cipher_backend());

}  // namespace crossflow
