// The description of a file whose hash identifies the file on the ground.
#pragma once

#include <vector>

#include "transfer/format/transfer_types.hpp"

namespace crossflow {

/// Above the 105 MiB that a file of kMaxFileBytes needs.
inline constexpr std::uint64_t kMaxSegmentBytes = 128 << 20;
inline constexpr std::uint32_t kMaxManifestBytes = 512 << 10;

constexpr std::uint64_t divide_rounding_up(std::uint64_t dividend, std::uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

/// How a file divides into segments. An empty file has one empty segment.
struct Segmentation {
  std::uint64_t file_size = 0;
  std::uint64_t segment_bytes = 0;  ///< Of every segment but the last.

  [[nodiscard]] std::uint32_t get_segment_count() const {
    return static_cast<std::uint32_t>(std::max<std::uint64_t>(1, divide_rounding_up(file_size, segment_bytes)));
  }
  [[nodiscard]] std::uint64_t get_segment_offset(std::uint32_t index) const { return index * segment_bytes; }
  [[nodiscard]] std::uint64_t get_segment_size(std::uint32_t index) const {
    return std::min(segment_bytes, file_size - get_segment_offset(index));
  }
  /// The other functions require this.
  [[nodiscard]] bool is_valid() const;

  bool operator==(const Segmentation&) const = default;
};

/// Returns a multiple of `min_segment_bytes` that keeps the segment count within the store's limit.
std::uint64_t select_segment_bytes(std::uint64_t file_size, std::uint64_t min_segment_bytes);

/// It names no satellite and no time, so that equal submissions have equal hashes.
struct Manifest {
  std::string name;
  Segmentation segmentation;
  Digest content_hash{};
  /// Empty if each equals `content_hash`, as for a file of one segment or without payload.
  std::vector<Digest> segment_hashes;
  FileMetadata metadata;

  [[nodiscard]] const Digest& get_segment_hash(std::uint32_t index) const {
    return segment_hashes.empty() ? content_hash : segment_hashes[index];
  }
  bool operator==(const Manifest&) const = default;
};

Bytes encode_manifest(const Manifest& manifest);
/// Fails with Corrupt unless the SHA-256 of `encoded` is `expected_hash`.
Result<Manifest> parse_manifest(ByteView encoded, const Digest& expected_hash);

}  // namespace crossflow
