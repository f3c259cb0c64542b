// Converts between the table `files` and ledger records.
#pragma once

#include "ground/database/database.hpp"
#include "ground/store/ledger_record.hpp"

namespace crossflow {

/// At most two copies of a row of `files`, as "STORE ATTEMPT,STORE ATTEMPT". A removed one is empty. NULL without any.
inline constexpr std::string_view kCopyColumn =
    " (SELECT MIN(entry) || ',' || MAX(entry) FROM (SELECT CASE own.state WHEN 'removed' THEN ''"
    " ELSE own.store_id || ' ' || own.attempt_id END AS entry FROM copies AS own WHERE own.tenant = files.tenant"
    " AND own.file_id = files.file_id AND own.claim_number = files.claim_number"
    " AND (own.state = 'removed' OR own.attempt_id <> '' AND own.state IN ('stored', 'degraded') AND own.store_id IN"
    " (SELECT store_id FROM stores WHERE stores.state IN ('active', 'draining')))) AS entries)";
/// A query is "SELECT kFileColumns[, more] FROM kFileTables ...".
inline const std::string kFileColumns =
    "files.tenant, files.file_id, files.outcome, files.store_id, files.manifest_hash, files.attempt_id, files.name,"
    " files.size, files.sha256, files.satellite, files.accept_time, files.release_time, files.metadata,"
    " files.signature, certificates.certificate,"
    " files.entry_number <> 0 AND (files.store_id IN (SELECT store_id FROM stores WHERE stores.state = 'lost')"
    " OR EXISTS (SELECT 1 FROM missing_files WHERE missing_files.file_number = files.file_number)), files.deadline,"
    " files.reason, files.product," +
    std::string(kCopyColumn);
inline constexpr std::size_t kFileColumnCount = 20;
inline constexpr std::string_view kFileTables =
    "files LEFT JOIN certificates ON certificates.certificate_id = files.certificate_id";

inline std::int64_t encode_stored_time(WallTime time) {
  return std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count();
}
inline WallTime parse_stored_time(std::int64_t count) { return WallTime(std::chrono::microseconds(count)); }
inline std::optional<WallTime> parse_stored_deadline(std::int64_t count) {
  return count < 0 ? std::nullopt : std::optional(parse_stored_time(count));
}

enum class FileOutcome : std::uint8_t {
  Release,
  Cancel,
  Unresolved,  ///< Nothing proves whether its tenant has had the file. An operator must decide.
  Lost         ///< An operator has decided that it has not, so the file ID can have another row.
};

struct FileCopy {
  std::size_t store_index = 0;
  std::string attempt_id;
};

struct FileRow {
  LedgerRecord record;  ///< Without its path, which BlobStore::get_release_path() gives.
  FileOutcome outcome = FileOutcome::Release;
  bool lacks_original = false;  ///< Its store has lost the content, unless its tenant had taken it.
  bool is_missing = false;      ///< It lacks its original, has no copy, and is not known to be taken.
  std::vector<FileCopy> copies;
};

/// `row` starts with kFileColumns. Fails with Corrupt.
Result<FileRow> parse_file_row(const SqlRow& row);

/// Which proposal a row of `files` comes from.
struct FileOrigin {
  std::uint64_t claim_number = 0;
  std::uint64_t session_id = 0;
  std::uint64_t entry_number = 0;
};

/// Returns the ID of the product that `record` belongs to, or an empty string.
std::string get_product_id(const LedgerRecord& record);
/// Fails with InvalidArgument if a statement below could not store `record`.
Result<> validate_record(const LedgerRecord& record);

/// Collects the statements that give file IDs their outcomes, and that list the releases among them.
class FileInsertions {
 public:
  explicit FileInsertions(Statements& statements) : statements_(statements) {}

  /// The row is inserted unless the file ID has one, and with `needs_claim` only if its claim is not revoked. Returns
  /// the index of that statement.
  std::size_t add_file(const LedgerRecord& record, FileOutcome outcome, const FileOrigin& origin, bool needs_claim);
  /// Must follow the last add_file(). During a recovery, it leaves watches' markers to make_deferred_marker_listing().
  void add_releases();

 private:
  Statements& statements_;
  std::map<Bytes, std::int64_t> certificate_ids_;
  bool has_imported_marker_ = false;
};

/// A recovery imports one session after the other, so it lists the markers last, after all files that they cover.
Statements make_deferred_marker_listing();
/// `product.file_id` is the ID of the product.
Statement make_product_cancellation(const FileKey& product, std::uint64_t session_id);
/// Returns the statement that lists the row of `key`, which has just changed from unresolved to a release.
Statement make_late_release_insertion(const FileKey& key);

}  // namespace crossflow
