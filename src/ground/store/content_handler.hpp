// The ground's operations on the bytes of a file. A simulation that omits those bytes has its own implementation.
#pragma once

#include <optional>
#include <span>

#include "base/core/bytes.hpp"

namespace crossflow {

class File;

/// The bytes of a file or a segment in order, in pieces of any size.
using ContentPieces = std::span<const ByteView>;

/// A part of a stored file, and what it must hold.
struct ContentRange {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::optional<std::uint64_t> checksum;  ///< Of bytes that matched their SHA-256.
  Digest sha256{};                        ///< Used if there is no checksum.
};

/// What one segment does to the SHA-256 of its file, as computed by a ground node.
struct HashStep {
  Digest input{};   ///< A chaining value.
  Digest output{};  ///< The next chaining value, or the file's digest after the last segment.
};

/// Thread-safe.
class ContentHandler {
 public:
  virtual ~ContentHandler() = default;

  /// False if files have only a size, so that there is nothing to hash.
  [[nodiscard]] virtual bool has_payload() const { return true; }
  /// Fails with InvalidArgument unless `content` has `size` bytes.
  [[nodiscard]] virtual Result<> validate_size(ContentPieces content, std::uint64_t size) const = 0;
  /// Writes `content`, which has `size` bytes, to the empty `file`.
  [[nodiscard]] virtual Result<> write_file(File& file, ContentPieces content, std::uint64_t size) const = 0;
  /// Reads `range`, and returns whether it is intact.
  [[nodiscard]] virtual Result<bool> verify_range(File& file, const ContentRange& range) const = 0;
};

const ContentHandler& get_default_content_handler();

/// Returns the CRC-64/XZ of `content`. It detects damage in a store at a fraction of the cost of a second SHA-256.
std::uint64_t compute_content_checksum(ContentPieces content);

}  // namespace crossflow
