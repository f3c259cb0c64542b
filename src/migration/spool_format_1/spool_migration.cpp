#include "migration/spool_format_1/spool_migration.hpp"

#include <algorithm>

#include "migration/spool_format_1/legacy_database.hpp"

namespace crossflow {
namespace {

/// Small files that share a sync. A batch needs at most about 2 MiB, so a nearly full volume migrates as it drains.
constexpr std::size_t kMaxBatchFileCount = 64;

bool can_finish_by_itself(const SpoolStatus& status) {
  return status.state == SpoolState::Cancelling || (status.state == SpoolState::Active && !status.is_paused);
}

/// Returns whether the database may have the bytes for whose lack `imported` has failed. It has no content file.
bool may_restore_failed_import(const NewSpoolFile& file, const SpoolRecord& imported, MigrationTarget& target) {
  if (imported.status.state != SpoolState::Failed || file.record.status.state == SpoolState::Failed) return false;
  return file.record.handle.content_file == 0 || !target.has_manifest(imported, file.manifest);
}

/// Fails with Corrupt if the database has something that was not imported.
Result<> import_database(FileSystem& file_system, const std::string& path, MigrationTarget& target) {
  std::vector<NewSpoolFile> batch;
  std::vector<SpoolRecord> final_records;
  Result<> conflict;
  Result<> import_result = target.import_held_files();
  // On a full volume, only a delivery frees the space for an import.
  const auto import_files = [&](std::span<NewSpoolFile> files) -> Result<> {
    if (import_result) import_result = target.import_open_files(files);
    if (import_result || import_result.error().code != ErrorCode::NoSpace) return import_result;
    for (NewSpoolFile& file : files) {
      if (can_finish_by_itself(file.record.status) && !target.hold_open_file(std::move(file))) return import_result;
    }
    return {};
  };
  const auto flush_batch = [&] {
    std::vector<NewSpoolFile> files = std::exchange(batch, {});
    return files.empty() ? Result<>() : import_files(files);
  };
  const Result<> result = read_legacy_database(file_system, path, [&](NewSpoolFile file) -> Result<> {
    const FileKey& key = file.record.key;
    if (is_final(file.record.status.state)) {
      final_records.push_back(std::move(file.record));
    } else if (const std::optional<SpoolRecord> known = target.find_imported_record(key)) {
      // Otherwise an interrupted migration has imported it.
      if (known->manifest_hash != file.record.manifest_hash || may_restore_failed_import(file, *known, target))
        conflict = make_error(ErrorCode::Corrupt, "{} and the spool differ on {}/{}", path, key.tenant, key.file_id);
    } else if (file.record.handle.content_file != 0) {
      RETURN_IF_ERROR(flush_batch());
      return import_files({&file, 1});
    } else if (std::ranges::none_of(batch, [&](const NewSpoolFile& other) { return other.record.key == key; })) {
      batch.push_back(std::move(file));
      if (batch.size() == kMaxBatchFileCount) return flush_batch();
    }
    return {};
  });
  RETURN_IF_ERROR(ignore_error(ErrorCode::Corrupt, result));
  RETURN_IF_ERROR(flush_batch());
  RETURN_IF_ERROR(import_result);
  RETURN_IF_ERROR(target.import_final_records(std::move(final_records)));
  return result ? conflict : result;
}

}  // namespace

Result<> migrate_spool(FileSystem& file_system, const std::string& directory, MigrationTarget& target) {
  const std::string path = directory + "/spool.db";
  const std::string log_path = path + "-wal";
  const std::string migrated_path = path + ".migrated";  // Shows that the log is obsolete too.
  ASSIGN_OR_RETURN(const bool has_database, file_system.has_path(path));
  ASSIGN_OR_RETURN(const bool has_log, file_system.has_path(log_path));
  ASSIGN_OR_RETURN(const bool is_migrated, file_system.has_path(migrated_path));
  if (!has_database && !has_log && !is_migrated) return {};
  if (has_database || !is_migrated) {
    const Result<> result = import_database(file_system, path, target);
    RETURN_IF_ERROR(ignore_error(ErrorCode::Corrupt, result));
    if (!result) {
      RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, target.keep_damaged_file(path, result.error())));
      return ignore_error(ErrorCode::NotFound, target.keep_damaged_file(log_path, result.error()));
    }
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, file_system.rename_path(path, migrated_path)));
  }
  for (const std::string& obsolete_path : {log_path, migrated_path}) {
    RETURN_IF_ERROR(file_system.sync_directory(directory));
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, file_system.remove_path(obsolete_path)));
  }
  return {};
}

}  // namespace crossflow
