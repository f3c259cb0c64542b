// A store of format 1 (version 0.1.0) or format 2 (versions 0.2.0 and 0.3.0), which holds its own ledger.
#pragma once

#include <set>

#include "base/naming/known_stores.hpp"
#include "ground/content/blob_store.hpp"
#include "ground/s3/s3_client.hpp"
#include "migration/store_format_2/temporary_map.hpp"

namespace crossflow {

/// The record .crossflow/migration. It keeps what the fence overwrites, and stays after the migration.
struct MigrationRecord {
  std::uint64_t nonce = 0;  ///< Of the catalog that takes the store.
  StoreIdentity identity;   ///< Its `id` is 0 if the store has none.
  bool has_copied_format = false;
  bool is_adopted = false;  ///< An operator has accepted that the store may be restored, incomplete or foreign.
};

/// The ledger records that receipts were signed for.
struct LegacyHistory {
  HistoryHeads heads;
  std::set<std::string> tenants;
  TemporaryMap files;  ///< Has the keys TENANT/FILE_ID.
};

/// Blocking. The const functions are thread-safe. Keys are relative to kStoreStateDirectory, as before the fence.
class LegacyStore {
 public:
  /// Reads what identifies the store, which is entry `index` of `count`. Writes nothing.
  static Result<LegacyStore> open(BlobStore& store, std::uint32_t index, std::uint32_t count, bool is_adoption);

  [[nodiscard]] BlobStore& get_blobs() const { return *blobs_; }
  [[nodiscard]] const MigrationRecord& get_record() const { return record_; }
  [[nodiscard]] bool has_record() const { return has_record_; }
  [[nodiscard]] bool is_fenced() const { return is_fenced_; }
  [[nodiscard]] bool is_absent() const { return !has_record_ && !format_; }
  /// True for a bucket, and for a directory on a network or cluster file system.
  [[nodiscard]] bool is_shareable() const;
  /// Evidence counts only in the copy of the store that has written it. The original has an empty ID.
  [[nodiscard]] const std::string& get_copy_id() const { return copy_id_; }

  /// Creates the record `migration`. Fails with Conflict if that names another catalog, except for an adoption.
  Result<> bind_catalog(std::uint64_t nonce, bool is_adoption);
  /// Idempotent. Afterwards earlier versions refuse the store, and those that still run confirm nothing new.
  Result<> fence_writers();

  [[nodiscard]] Result<std::optional<std::string>> read_record(const std::string& key) const;
  [[nodiscard]] Result<std::set<std::string>> list_entries(const std::string& directory) const;
  /// As list_entries(), in constant memory.
  [[nodiscard]] Result<> visit_entries(const std::string& directory, const BlobStore::EntryVisitor& visit) const;
  /// As list_entries(), into the keys of the result.
  [[nodiscard]] Result<TemporaryMap> index_entries(const std::string& directory) const;
  /// Returns the keys of the records below `directory`, at any depth.
  [[nodiscard]] Result<std::vector<std::string>> list_records(const std::string& directory) const;
  /// Fails with Conflict if an entry is missing or damaged, unless the store is adopted.
  [[nodiscard]] Result<LegacyHistory> read_history() const;
  /// Runs independent reads.
  [[nodiscard]] Result<> read_in_parallel(std::size_t count, const std::function<Result<>(std::size_t)>& read) const;

  /// Only for a directory.
  [[nodiscard]] std::string get_path(const std::string& key) const;
  /// Returns an error that only a repair or an adoption ends.
  [[nodiscard]] tl::unexpected<Error> make_refusal(const std::string& cause) const;

 private:
  explicit LegacyStore(BlobStore& store) : blobs_(&store) {}

  Result<> read_identity(std::uint32_t index, std::uint32_t count);
  Result<> read_copy_id();
  [[nodiscard]] Result<bool> has_copied_format() const;
  [[nodiscard]] Result<S3Response> fetch_object(const std::string& key) const;
  [[nodiscard]] std::string resolve_key(const std::string& key) const;
  Result<> move_area(const std::string& area);
  Result<> move_history_objects();

  BlobStore* blobs_;
  std::unique_ptr<S3Client> client_;  // Null for a directory.
  std::optional<std::string> format_;
  MigrationRecord record_;
  bool has_record_ = false;
  bool is_fenced_ = false;
  std::string copy_id_;
};

/// Returns true for a store of format 1 or 2, and for one whose migration has begun but has not finished.
Result<bool> needs_migration(BlobStore& store);

std::string encode_legacy_identity(const StoreIdentity& identity);
std::optional<StoreIdentity> parse_legacy_identity(const std::string& text);

}  // namespace crossflow
