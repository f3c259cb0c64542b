// Converts between the table `files` and ledger records.
#pragma once

#include "ground/database/database.hpp"
#include "ground/store/ledger_record.hpp"

namespace crossflow {

/// A query is "SELECT kFileColumns[, more] FROM kFileTables ...".
inline constexpr std::string_view kFileColumns =
    "files.tenant, files.file_id, files.outcome, files.store_id, files.manifest_hash, files.attempt_id, files.name,"
    " files.size, files.sha256, files.satellite, files.accept_time, files.release_time, files.metadata,"
    " files.signature, certificates.certificate,"
    " files.entry_number <> 0 AND (files.store_id IN (SELECT store_id FROM stores WHERE stores.state = 'lost')"
    " OR EXISTS (SELECT 1 FROM missing_files WHERE missing_files.file_number = files.file_number)), files.deadline,"
    " files.reason, files.product";
inline constexpr std::size_t kFileColumnCount = 19;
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

struct FileRow {
  LedgerRecord record;  ///< Without its path, which BlobStore::get_release_path() gives.
  FileOutcome outcome = FileOutcome::Release;
  bool is_missing = false;  ///< Its store has lost the content, unless its tenant had taken it.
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
  /// Must follow the last add_file().
  void add_releases();

 private:
  Statements& statements_;
  std::map<Bytes, std::int64_t> certificate_ids_;
};

/// Returns the statement that lists the row of `key`, which has just changed from unresolved to a release.
Statement make_late_release_insertion(const FileKey& key);

}  // namespace crossflow
