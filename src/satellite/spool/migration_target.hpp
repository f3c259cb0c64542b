// What a spool offers to SpoolSettings::migrate_spool.
#pragma once

#include "satellite/spool/spool_encoding.hpp"

namespace crossflow {

class MigrationTarget {
 public:
  virtual ~MigrationTarget() = default;

  [[nodiscard]] virtual std::optional<SpoolRecord> find_imported_record(const FileKey& key) const = 0;
  /// Returns whether the manifest of `record` is readable, and equals `manifest`.
  virtual bool has_manifest(const SpoolRecord& record, const Bytes& manifest) = 0;
  /// Durably adds small files, or one file with a content file.
  virtual Result<> import_open_files(std::span<NewSpoolFile> files) = 0;
  /// For a file whose import has failed with NoSpace: lets the spool send it, but stores nothing, so the caller must
  /// keep it until import_held_files() has succeeded. Returns false if the spool has no memory for it.
  virtual bool hold_open_file(NewSpoolFile file) = 0;
  /// Durably adds the held files that are not final yet.
  virtual Result<> import_held_files() = 0;
  /// Adds `records` to the history, and removes content files that they have left.
  virtual Result<> import_final_records(std::vector<SpoolRecord> records) = 0;
  /// Moves the file at `path` into the content directory, and reports it.
  virtual Result<> keep_damaged_file(const std::string& path, const Error& cause) = 0;
};

}  // namespace crossflow
