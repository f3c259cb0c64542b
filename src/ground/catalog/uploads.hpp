// Files of several segments, up to their verification. Any number of nodes fill one upload, in the store that the first
// has chosen. An upload decides nothing, so losing it only makes the source send again.
#pragma once

#include "ground/catalog/recovery.hpp"
#include "ground/catalog/stall_meter.hpp"
#include "ground/catalog/store_selector.hpp"
#include "ground/catalog/transaction_group.hpp"
#include "ground/store/file_locks.hpp"
#include "ground/store/read_back.hpp"

namespace crossflow {

struct UploadRow {
  std::uint64_t id = 0;
  Upload upload;  ///< Its handle is empty until the store has it.
  std::size_t store_index = 0;
  std::uint64_t size = 0;
  std::uint64_t segment_bytes = 0;
  std::uint64_t remaining_bytes = 0;
  WallTime lease_time;
  bool has_manifest = false;
};

/// An upload that may be proposed, or is still being read back.
struct CompleteUpload {
  UploadRow row;
  std::optional<ChangeTime> verified_change_time;
};

/// Blocking and thread-safe. The calls are those of CatalogStore, for valid arguments.
class Uploads {
 public:
  Uploads(Database& database, TransactionGroup& transactions, const StoreTable& locations, StoreSelector& selector,
          const DeliveryStoreSettings& settings, Clock read_clock);

  /// These return false if the caller must read the file's status, because it may be complete or decided.
  Result<bool> write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash, ContentPieces content,
                             WallTime now);
  Result<bool> write_manifest(const StagedFile& file, ByteView manifest, WallTime now);
  Result<Bytes> read_manifest(const DeliveryKey& key);
  /// Advances the read-back. Returns nullopt unless every segment is stored.
  Result<std::optional<CompleteUpload>> verify_upload(const StagedFile& file, std::span<const Digest> segment_hashes,
                                                      const ReleaseInfo& release, WallTime now);

  /// Adds two statements, whose results give the progress of `key`.
  static void add_progress_queries(const DeliveryKey& key, Statements& statements);
  /// Also renews the lease.
  DeliveryStatus parse_progress(const DeliveryKey& key, std::span<const StatementResult> results, WallTime now);

  Result<> discard_upload(const DeliveryKey& key);
  /// Removes the uploads of a file ID that is decided.
  Result<> remove_decided_uploads(const FileKey& key);
  /// Removes the uploads in one store that are decided, abandoned or expired. Returns their number.
  Result<std::size_t> collect_uploads(std::size_t store_index, WallTime now);
  Result<bool> has_upload(std::size_t store_index);
  /// Moves the upload to another store once waiting has taken as long as sending it again would.
  void record_store_error(const DeliveryKey& key, std::size_t store_index);

  /// See CatalogStore::report_stalled_store().
  Result<StallVerdict> report_stalled_store(std::size_t store_index, const std::set<FileKey>& files, WallTime now);

  /// Returns a key that differs between the uploads of `key`, so that a call that hangs in one blocks none in the next.
  [[nodiscard]] DeliveryKey make_lock_key(const DeliveryKey& key) const;
  /// Does not block.
  [[nodiscard]] std::optional<std::size_t> find_store_index(const FileKey& key) const;

 private:
  /// Returns whether sending `row` again is faster than waiting, and another store has space for it.
  bool should_move_upload(const UploadRow& row, const StallMeter::Stall& stall, Duration min_duration);
  /// Returns nullopt if the file ID is decided.
  Result<std::optional<UploadRow>> acquire_upload(const StagedFile& file, WallTime now);
  /// Finds or inserts the row, and caches it.
  Result<std::optional<UploadRow>> register_upload(const StagedFile& file, const StoreIndices& excluded, WallTime now);
  Statement make_insertion(const StagedFile& file, const StoreIndices& excluded, WallTime now);
  /// Gives `row` its handle. Returns false if the upload has ended meanwhile.
  Result<bool> start_upload_once(const DeliveryKey& key, UploadRow& row);
  Result<> start_upload(UploadRow& row);
  Result<std::optional<UploadRow>> read_upload(const DeliveryKey& key);
  Result<std::optional<ChangeTime>> read_back_upload(const UploadRow& row, const StagedFile& file,
                                                     const StoredSegments& segments, FileHashCheck check,
                                                     const ReleaseInfo& release, WallTime now);
  Result<> abandon_upload(const UploadRow& row);
  /// Returns the number of uploads that `condition` selects and that are now gone.
  Result<std::size_t> remove_uploads(const char* condition, std::vector<SqlValue> parameters);
  void forget_upload(const FileKey& key);
  /// An upload is not lost if only this node lacks its volume.
  [[nodiscard]] Error explain_error(const UploadRow& row, const Error& error) const;
  [[nodiscard]] BlobStore& get_store(const UploadRow& row) const { return *locations_[row.store_index].store; }

  Database& database_;
  TransactionGroup& transactions_;
  const StoreTable& locations_;
  StoreSelector& selector_;
  const DeliveryStoreSettings settings_;
  const Clock read_clock_;
  ReadBack read_back_{settings_};
  FileLocks registration_locks_;
  FileLocks start_locks_;
  StallMeter stall_meter_;  ///< By store index, and for errors by upload ID.

  mutable std::mutex mutex_;  // Guards the members below.
  Random random_;
  std::map<DeliveryKey, UploadRow>
      started_uploads_;                 // A cache, which each write validates. A row without a handle is starting.
  std::map<FileKey, int> move_counts_;  // Of the moves for a stall that this process has seen.
};

}  // namespace crossflow
