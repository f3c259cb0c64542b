// The bytes of a spool's packs and index (docs/durability.md). Performs no I/O.
//
//   pack:   entry... commit marker, entry... commit marker, ...     Erased entries read as zeros.
//   entry:  status slot, its copy, description frame, its copy, inline content, padding
//   index:  frame...
//   frame:  magic (4), body size (4), checksum (8), spool_format::Record
#pragma once

#include <utility>

#include "satellite/spool/spool.hpp"

namespace crossflow {

/// The size of a status slot and of a commit marker, and the alignment of entries, so that no slot spans two sectors.
inline constexpr std::uint32_t kPackUnitBytes = 32;

struct StoredRecord {
  SpoolRecord record;
  std::uint32_t status_version = 0;  ///< Of two copies of a status, that with the higher version applies.
  bool is_lost = false;              ///< Recovery did not find its description or content. This is not stored.
  bool is_started = false;           ///< See Spool::mark_started(). This is not stored.

  /// The content of a lost or discarded file is gone, so it must not keep other files out.
  [[nodiscard]] std::uint64_t count_content_bytes() const {
    return is_lost || record.status.is_discarded ? 0 : record.size;
  }
};

struct NewSpoolFile {
  SpoolRecord record;
  Bytes manifest;
  Bytes inline_content;  ///< Empty if record.handle.content_file is set.
  /// Gives the content file its name, once its description is durable. Empty if it already has that.
  std::function<Result<>()> move_content;
  /// Set once the entry is durable. The entry stays even if its commit marker has failed.
  Result<> marker_result;
  bool is_stored = false;  ///< The spool has its record, even if the commit has failed afterwards.
};

constexpr std::uint64_t get_description_offset(const SpoolHandle& handle) {
  return handle.entry_offset + std::uint64_t{2} * kPackUnitBytes;
}
constexpr std::uint64_t get_inline_offset(const SpoolHandle& handle) {
  return get_description_offset(handle) + std::uint64_t{2} * handle.frame_bytes;
}
constexpr std::uint64_t get_entry_end(const SpoolHandle& handle) {
  return (get_inline_offset(handle) + handle.inline_bytes + kPackUnitBytes - 1) / kPackUnitBytes * kPackUnitBytes;
}

/// Returns the entry for `entry_offset` of `pack`, and records that location in file.record.handle.
Bytes encode_pack_entry(NewSpoolFile& file, std::uint64_t pack, std::uint64_t entry_offset);
/// Returns the two slots at the start of the entry. They hold the status without its failure_reason.
Bytes encode_status_slots(const StoredRecord& stored);
/// It follows entries once they are synced, which distinguishes damage before it from an interrupted write.
ByteView get_commit_marker();
/// `frames` are the two description frames of `handle`.
Result<Bytes> parse_entry_manifest(ByteView frames, const SpoolHandle& handle);

struct ScannedEntry {
  StoredRecord stored;
  bool has_status = false;  ///< At least one slot is intact.
  bool is_repaired = false;
  std::uint64_t inline_content_checksum = 0;
  std::uint32_t occupied_sector_count = 0;

  [[nodiscard]] bool has_intact_content(ByteView pack_bytes) const;
  /// An interrupted append leaves a short file, or zeros in a sector that had data. A flipped bit can do neither.
  [[nodiscard]] bool is_torn(ByteView pack_bytes) const;
};

struct ScannedPack {
  std::vector<ScannedEntry> entries;
  std::uint64_t committed_bytes = 0;  ///< The offset of the last commit marker.
};

/// Finds every entry that has an intact description. In `bytes`, replaces each damaged slot or frame by its copy.
ScannedPack scan_pack(MutableByteView bytes, std::uint64_t pack);
/// Returns whether `gap`, which starts at a unit of a pack, has more than zeros, commit markers and one damaged unit.
bool has_partial_entry(ByteView gap);

void append_index_frame(const StoredRecord& stored, Bytes& output);
/// Returns an upper bound for the frame of `record` without a failure_reason.
std::uint64_t estimate_index_frame_bytes(const SpoolRecord& record);
/// Visits each intact frame in order, and returns the end of the last.
std::uint64_t scan_index(ByteView bytes, const std::function<void(StoredRecord)>& visit_record);

}  // namespace crossflow
