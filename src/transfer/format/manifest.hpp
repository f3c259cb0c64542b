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
  /// The state of the file's SHA-256 after each segment but the last. Not a part of the encoding. Empty if
  /// segment_bytes is no multiple of the hash's block size, or if an earlier version has spooled the file.
  std::vector<Digest> chaining_values;

  [[nodiscard]] const Digest& get_segment_hash(std::uint32_t index) const {
    return segment_hashes.empty() ? content_hash : segment_hashes[index];
  }
  /// Returns the state of the file's SHA-256 before segment `index`.
  [[nodiscard]] std::optional<Digest> find_chaining_value(std::uint32_t index) const {
    return index == 0 || index > chaining_values.size() ? std::nullopt : std::optional(chaining_values[index - 1]);
  }
  bool operator==(const Manifest&) const = default;
};

Bytes encode_manifest(const Manifest& manifest);
/// Fails with Corrupt unless the SHA-256 of `encoded` is `expected_hash`.
Result<Manifest> parse_manifest(ByteView encoded, const Digest& expected_hash);

/// Returns what a spool keeps: the encoding of `manifest`, followed by its chaining values.
Bytes encode_spooled_manifest(const Manifest& manifest);
/// As parse_manifest(), and reduces `spooled` to the manifest's encoding.
Result<Manifest> parse_spooled_manifest(Bytes& spooled, const Digest& expected_hash);

}  // namespace crossflow
