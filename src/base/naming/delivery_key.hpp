// How a source and the delivery store identify a file and its segments.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/core/bytes.hpp"
#include "base/naming/names.hpp"

namespace crossflow {

/// S3's limits on the parts of an upload. The minimum does not apply to the last segment, or to the directory store.
inline constexpr std::uint32_t kMaxStoredSegmentCount = 10'000;
inline constexpr std::uint64_t kMinS3SegmentBytes = 5 << 20;

/// Keys all ground state, so that two files with one ID never mix.
struct DeliveryKey {
  FileKey file;
  Digest manifest_hash{};

  auto operator<=>(const DeliveryKey&) const = default;
};

/// A file whose first segments left before its manifest existed is staged under a random upload ID, for good. In an
/// upload key, that ID takes the place of the manifest hash. Such a key never appears in the ledger or in a receipt.
/// Returns `key` itself if `upload_id` is 0.
inline DeliveryKey make_staging_key(DeliveryKey key, std::uint64_t upload_id) {
  if (upload_id == 0) return key;
  key.manifest_hash.fill(0xff);
  for (std::size_t index = 0; index < sizeof(upload_id); ++index)
    key.manifest_hash[index] = static_cast<std::uint8_t>(upload_id >> (8 * index));
  return key;
}

inline bool is_upload_key(const DeliveryKey& key) {
  return std::all_of(key.manifest_hash.begin() + sizeof(std::uint64_t), key.manifest_hash.end(),
                     [](std::uint8_t byte) { return byte == 0xff; });
}

/// Both keys have the same file ID.
inline bool may_be_same_file(const DeliveryKey& ledger_key, const DeliveryKey& key) {
  return ledger_key == key || is_upload_key(key);
}

}  // namespace crossflow
