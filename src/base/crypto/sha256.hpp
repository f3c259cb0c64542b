#pragma once

#include <openssl/sha.h>

#include <optional>

#include "base/core/bytes.hpp"

namespace crossflow {

Digest compute_sha256(ByteView bytes);

/// Incremental SHA-256.
class Sha256 {
 public:
  static constexpr std::size_t kBlockBytes = SHA256_CBLOCK;

  Sha256();
  /// Continues the hash that had `chaining_value` after `byte_count` bytes, which is a multiple of kBlockBytes.
  Sha256(const Digest& chaining_value, std::uint64_t byte_count);

  void update(ByteView bytes);
  /// Adds `bytes` to both hashes. With the x86 SHA extensions that is one pass, if their sizes are congruent modulo
  /// kBlockBytes.
  static void update_pair(Sha256& first, Sha256& second, ByteView bytes);
  /// Returns the intermediate hash value of FIPS 180-4, or nullopt in the middle of a block.
  [[nodiscard]] std::optional<Digest> get_chaining_value() const;
  /// Returns the digest of the bytes since construction or the last finish(), and starts a new digest.
  Digest finish();

 private:
  void count_blocks(std::uint64_t block_count);

  SHA256_CTX context_{};
};

}  // namespace crossflow
