#include "transfer/format/manifest.hpp"

#include "base/crypto/sha256.hpp"
#include "base/naming/delivery_key.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "transfer/format/stream_format.pb.h"

namespace crossflow {
namespace {
constexpr std::uint32_t kManifestVersion = 1;
/// Each write to the store lists the file's segments, so a `min_segment_bytes` below the default applies only to files
/// that it cuts into at most this many.
constexpr std::uint64_t kPreferredSegmentCount = 256;
}  // namespace

bool Segmentation::is_valid() const {
  return segment_bytes > 0 && segment_bytes <= kMaxSegmentBytes &&
         file_size <= std::min(kMaxFileBytes, segment_bytes * kMaxStoredSegmentCount);
}

std::uint64_t select_segment_bytes(std::uint64_t file_size, std::uint64_t min_segment_bytes) {
  const std::uint64_t needed_bytes =
      std::max({min_segment_bytes, std::min(file_size / kPreferredSegmentCount, kDefaultSegmentBytes),
                divide_rounding_up(file_size, kMaxStoredSegmentCount)});
  return divide_rounding_up(needed_bytes, min_segment_bytes) * min_segment_bytes;
}

Bytes encode_manifest(const Manifest& manifest) {
  stream_format::Manifest message;
  message.set_version(kManifestVersion);
  message.set_name(manifest.name);
  message.set_size(manifest.segmentation.file_size);
  message.set_segment_bytes(manifest.segmentation.segment_bytes);
  message.set_content_hash(to_field(manifest.content_hash));
  for (const Digest& hash : manifest.segment_hashes) message.add_segment_hashes(to_field(hash));
  for (const auto& [key, value] : manifest.metadata) {
    stream_format::MetadataEntry& entry = *message.add_metadata();
    entry.set_key(key);
    entry.set_value(value);
  }
  return encode_protobuf(message);
}

Result<Manifest> parse_manifest(ByteView encoded, const Digest& expected_hash) {
  if (const Digest hash = compute_sha256(encoded); hash != expected_hash) {
    return make_error(ErrorCode::Corrupt, "the manifest has SHA-256 {}, expected {}", to_hex(hash),
                      to_hex(expected_hash));
  }
  ASSIGN_OR_RETURN(const auto message, parse_protobuf<stream_format::Manifest>(encoded));
  if (message.version() != kManifestVersion) {
    return make_error(ErrorCode::UnsupportedFormat, "the manifest has version {}, expected {}", message.version(),
                      kManifestVersion);
  }
  Manifest manifest{.name = message.name(), .segmentation = {message.size(), message.segment_bytes()}};
  RETURN_IF_ERROR(validate_file_name(manifest.name));
  ASSIGN_OR_RETURN(manifest.content_hash, to_digest(as_byte_view(message.content_hash())));
  for (const std::string& hash : message.segment_hashes()) {
    ASSIGN_OR_RETURN(manifest.segment_hashes.emplace_back(), to_digest(as_byte_view(hash)));
  }
  for (const stream_format::MetadataEntry& entry : message.metadata()) manifest.metadata[entry.key()] = entry.value();

  const std::size_t hash_count = manifest.segment_hashes.size();
  if (!manifest.segmentation.is_valid() ||
      (hash_count != 0 && hash_count != manifest.segmentation.get_segment_count())) {
    return make_error(ErrorCode::Corrupt, "the manifest has size {}, segment_bytes {} and {} segment hashes",
                      message.size(), message.segment_bytes(), hash_count);
  }
  return manifest;
}

Bytes encode_spooled_manifest(const Manifest& manifest) {
  stream_format::ManifestSuffix suffix;
  for (const Digest& value : manifest.chaining_values) suffix.add_chaining_values(to_field(value));
  Bytes spooled = encode_manifest(manifest);
  std::ranges::copy(encode_protobuf(suffix), std::back_inserter(spooled));
  return spooled;
}

Result<Manifest> parse_spooled_manifest(Bytes& spooled, const Digest& expected_hash) {
  ASSIGN_OR_RETURN(auto suffix, parse_protobuf<stream_format::ManifestSuffix>(spooled));
  stream_format::ManifestSuffix known_fields;
  known_fields.mutable_chaining_values()->Swap(suffix.mutable_chaining_values());
  spooled.resize(spooled.size() - known_fields.ByteSizeLong());
  ASSIGN_OR_RETURN(Manifest manifest, parse_manifest(spooled, expected_hash));
  for (const std::string& value : known_fields.chaining_values()) {
    ASSIGN_OR_RETURN(manifest.chaining_values.emplace_back(), to_digest(as_byte_view(value)));
  }
  return manifest;
}

}  // namespace crossflow
