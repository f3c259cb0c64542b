// Where ground nodes stage, commit and publish files. It is the only state that they share (docs/durability.md).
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

/// Blocking and thread-safe. Every call is idempotent, and any process may crash or pause at any point of any call.
/// InvalidArgument means a bad name, index or size; after any other error the call may be retried. `now` only dates
/// leases, so a wrong clock can cost progress but never a file.
///
/// Each call that finds a ledger record completes its publication, syncs both, and removes the staging of the caller's
/// key. If the committed content was lost before its publication, the file has no record until it is stored again.
class DeliveryStore {
 public:
  virtual ~DeliveryStore() = default;

  /// The short path for files of one segment or none: stages, commits and publishes each, with shared syncs, so a batch
  /// is much cheaper than single calls. Returns for each file what DeliveryStatus::record describes.
  virtual std::vector<Result<LedgerRecord>> release_files(std::span<const WholeFile> files) = 0;

  /// Durably stores a segment that the caller has verified against `hash`. The status may omit progress while the file
  /// is incomplete, but of several nodes that store the last segments concurrently, one sees them all (in a directory
  /// always, on S3 usually). Two different hashes for one index discard the file's progress, at the latest at the
  /// commit.
  virtual Result<DeliveryStatus> write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash,
                                               ContentPieces content, WallTime now) = 0;
  /// Stores the opaque manifest, which the caller has verified against file.key, so that any node can commit.
  virtual Result<DeliveryStatus> write_manifest(const StagedFile& file, ByteView manifest, WallTime now) = 0;
  /// Fails with NotFound if it is not staged, which includes a file that another node has just released.
  virtual Result<Bytes> read_manifest(const DeliveryKey& key) = 0;
  /// Commits and publishes the file if every segment is stored with its entry of `segment_hashes` (the manifest's).
  /// Otherwise the status has no record and lists what is stored; a differing hash discards the file's progress.
  /// Fails with Corrupt, and discards the progress, unless the segments together have release.sha256.
  /// A read-back can need several calls, which list every segment and set is_reading_back.
  virtual Result<DeliveryStatus> commit_file(const StagedFile& file, std::span<const Digest> segment_hashes,
                                             const ReleaseInfo& release, WallTime now) = 0;

  /// Also renews the lease of the file's staging. If the status lists every segment and the manifest, a node died
  /// before it committed: call read_manifest() and commit_file(). The cost grows with the stored segments.
  virtual Result<DeliveryStatus> get_status(const DeliveryKey& key, WallTime now) = 0;
  /// Competes with release for the file ID, and returns the record of the winner.
  virtual Result<LedgerRecord> cancel_file(const DeliveryKey& key, const Cancellation& cancellation = {}) = 0;
  /// Removes the staging of an upload that its source has aborted. The file ID stays usable.
  virtual Result<> discard_upload(const DeliveryKey& upload_key) = 0;
  /// Completes interrupted publications, and removes staging that lost its file ID or whose lease has expired. Returns
  /// the number of attempts removed. Call it at start-up and then every few minutes.
  virtual Result<std::size_t> collect_staging(WallTime now) = 0;

  /// Does not block. Increases when the store is found to be wrong or incomplete, or is replaced. The records that were
  /// returned until then must lead to no further receipt.
  [[nodiscard]] virtual std::uint64_t get_closure_count() const = 0;
  /// Does not block. Returns the files for which calls of this process fail, because the store cannot tell whether
  /// their tenant has had them.
  [[nodiscard]] virtual std::vector<FileKey> list_unresolved_files() = 0;
  /// Records an operator's answer for such a file, and fails with Conflict for any other. Without an answer, it only
  /// updates the list.
  virtual Result<> resolve_publication(const FileKey& key, std::optional<bool> was_published) = 0;

  /// The stores that hold content, each with its own speed. Each call chooses among them.
  [[nodiscard]] virtual std::size_t get_content_store_count() const = 0;
  /// Does not block. Returns the content store that further writes of `key` go to, or nullopt if that is not known yet.
  [[nodiscard]] virtual std::optional<std::size_t> find_content_store_index(const FileKey& key) const = 0;
  /// Call it about every second while segments wait seconds for that content store. It does not access that store. If
  /// the store is slow and not only busy, new files of all nodes avoid it.
  virtual Result<StallVerdict> report_stalled_store(std::size_t content_store_index, const std::set<FileKey>& files,
                                                    WallTime now) = 0;
  /// Does not block. Returns the highest latency of the catalog's transactions in the last seconds.
  [[nodiscard]] virtual Duration get_catalog_latency() const = 0;
  /// True if each operation of the store waits for a network request, so that many calls must overlap.
  [[nodiscard]] virtual bool is_remote() const = 0;
  /// Durably creates and then removes a record of `byte_count` > 0 bytes that belongs to no tenant. This distinguishes
  /// an outage of the store from an error of one file.
  virtual Result<> probe_write_access(std::uint64_t byte_count) = 0;

  /// These need only read access and sync nothing, so they must not lead to a receipt. Lists are sorted.
  virtual Result<std::vector<std::string>> list_tenants() = 0;
  virtual Result<std::vector<std::string>> list_file_ids(const std::string& tenant) = 0;
  virtual Result<std::optional<LedgerRecord>> read_record(const FileKey& key) = 0;
  /// True from the publication of a release on, even after the tenant has removed the file.
  virtual Result<bool> is_published(const LedgerRecord& record) = 0;
  /// Opens a released file for reading. Fails with NotFound if the tenant has removed it.
  virtual Result<std::unique_ptr<File>> open_release(const LedgerRecord& record) = 0;
  /// Removes a released file, as its tenant may. Succeeds if it is gone. Needs write access, but no writable store.
  virtual Result<> remove_release(const LedgerRecord& record) = 0;
  /// Returns the path or the s3:// URL of a released file.
  [[nodiscard]] virtual std::string get_location(const LedgerRecord& record) const = 0;
};

struct DeliveryStoreSettings {
  /// For attempt IDs. It must differ between all processes and restarts that share a store.
  std::uint64_t seed = 0;
  /// Staging is collected after this long without a status query.
  Duration lease_duration = std::chrono::hours(7 * 24);
  /// Bounds the duration of a call: it stops reading back once it has read this much.
  std::uint64_t read_back_bytes_per_call = 1 << 30;
  const ContentHandler* content_handler = &get_default_content_handler();
};

/// The store keeps its own state under this entry of its root. Every other entry is a tenant's directory.
inline constexpr std::string_view kStoreStateDirectory = ".crossflow";
/// The record .crossflow/format of a store. Earlier versions refuse it.
inline constexpr std::string_view kCatalogStoreFormat = "crossflow delivery store, format 3\n";

}  // namespace crossflow
