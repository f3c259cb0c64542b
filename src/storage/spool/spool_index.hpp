// The spool's database: records, manifests and the content of small files.
#pragma once

#include "storage/spool/database.hpp"
#include "storage/spool/spool.hpp"

namespace crossflow {

/// The space that a file occupies until it is final.
struct SpooledContent {
  std::string tenant;
  std::uint64_t size = 0;
  std::uint64_t content_file = 0;
};

/// Blocking and thread-safe.
class SpoolIndex {
 public:
  SpoolIndex(FileSystem& file_system, std::uint64_t max_final_record_count)
      : database_(file_system), max_final_record_count_(static_cast<std::int64_t>(max_final_record_count)) {}

  /// Fails with Corrupt if the database is empty and `may_create` is false.
  Result<> open_file(const std::string& path, bool may_create);
  Result<> visit_contents(const std::function<void(const SpooledContent&)>& visitor);

  Result<SpoolCommit> insert_record(SpoolRecord record, ByteView manifest, ByteView inline_content);
  /// Returns the content of the files that became final.
  Result<std::vector<SpooledContent>> update_records(std::span<const SpoolUpdate> updates);
  /// Overwrites what failed commits left in the log, so that none of them can take effect at the next start.
  Result<> invalidate_failed_commits();

  Result<std::optional<SpoolRecord>> find_record(const FileKey& key);
  Result<std::vector<SpoolRecord>> list_records(const SpoolQuery& query);
  Result<Bytes> read_manifest(std::int64_t sequence);
  Result<Bytes> read_inline_content(std::int64_t sequence);

 private:
  Result<> write_format_version();
  Result<> update_record(const SpoolUpdate& update, std::vector<SpooledContent>& freed_contents);
  Result<std::int64_t> query_integer(std::string_view sql);
  Result<Bytes> query_blob(std::string_view sql, std::int64_t sequence);

  Database database_;
  const std::int64_t max_final_record_count_;
  std::int64_t last_sequence_ = 0;  ///< Changed only in transactions. Pruning a record never frees its sequence.
};

}  // namespace crossflow
