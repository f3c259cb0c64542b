// The arguments, results and settings of the calls that stage, commit and publish files (docs/durability.md).
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/file_system/file_system.hpp"
#include "ground/store/content_handler.hpp"
#include "ground/store/ledger_record.hpp"

namespace crossflow {

/// A file that is stored one segment at a time, by any number of ground nodes.
struct StagedFile {
  DeliveryKey key;
  std::uint64_t size = 0;           ///< Positive.
  std::uint64_t segment_bytes = 0;  ///< File bytes in every segment but the last. A multiple of 4,096 is cheapest.
  /// For the commit of a file with an upload key. It is not part of the staging's identity.
  std::optional<Digest> manifest_hash;
  /// For the write of one segment. Without it, the commit reads the segment to compute the file's SHA-256.
  std::optional<HashStep> hash_step;

  [[nodiscard]] DeliveryKey get_ledger_key() const { return {key.file, manifest_hash.value_or(key.manifest_hash)}; }
  [[nodiscard]] bool has_valid_layout() const {
    return size > 0 && segment_bytes > 0 && get_segment_count() <= kMaxStoredSegmentCount;
  }
  [[nodiscard]] std::uint64_t get_segment_count() const { return (size - 1) / segment_bytes + 1; }
  [[nodiscard]] std::uint64_t get_segment_size(std::uint32_t index) const {
    return std::min(segment_bytes, size - index * segment_bytes);
  }
  bool operator==(const StagedFile& other) const {
    return key == other.key && size == other.size && segment_bytes == other.segment_bytes;
  }
};

/// A verified file that is completely in memory.
struct WholeFile {
  DeliveryKey key;
  ReleaseInfo release;
  ContentPieces content;
};

struct StallVerdict {
  bool is_slow = false;
  std::set<FileKey> moved_files;  ///< Their further segments go to another store.
};

struct DeliveryStatus {
  /// The ledger's record for the file ID. It is final, and this process has synced it and its publication, so a receipt
  /// may be signed. If its manifest hash is not the caller's, the caller's file is in conflict.
  std::optional<LedgerRecord> record;
  /// Progress while there is no record. It is revocable: a later status may list less.
  std::vector<std::uint32_t> stored_segments;  ///< Ascending.
  bool has_manifest = false;
  bool is_reading_back = false;  ///< The call has advanced a read-back, and the same call continues it.
};

struct DeliveryStoreSettings {
  /// For attempt IDs. It must differ between all processes and restarts that share a store.
  std::uint64_t seed = 0;
  /// Staging is collected after this long without a status query.
  Duration lease_duration = std::chrono::hours(7 * 24);
  /// Bounds the duration of a call: it stops reading back once it has read this much.
  std::uint64_t read_back_bytes_per_call = 1 << 30;
  /// The bytes that one stored byte represents in a scaled simulation, whose stores would otherwise count as slow.
  std::uint64_t size_factor = 1;
  const ContentHandler* content_handler = &get_default_content_handler();
};

/// The store keeps its own state under this entry of its root. Every other entry is a tenant's directory.
inline constexpr std::string_view kStoreStateDirectory = ".crossflow";
/// The record .crossflow/format of a store. Earlier versions refuse it.
inline constexpr std::string_view kCatalogStoreFormat = "crossflow delivery store, format 3\n";

}  // namespace crossflow
