// Records across restarts which files of a watched directory the spool has accepted.
#pragma once

#include "satellite/watch/file_ids.hpp"
#include "satellite/watch/fingerprint_index.hpp"

namespace crossflow {

/// A file whose record is lost is submitted again under the same file ID, which the spool or the ground's ledger
/// recognizes. Write errors are therefore only logged.
class SentFiles {
 public:
  static Result<SentFiles> open(const std::string& index_path, std::string node_name);

  /// Returns what was accepted with this file's version key. The file's contents can differ.
  std::optional<SentVersion> find_version(const std::string& name, const struct stat& status);
  /// Returns true if a file was accepted with `fingerprint`.
  bool has_fingerprint(const Digest& fingerprint) { return fingerprints_.mark_fingerprint(fingerprint) != nullptr; }
  /// As has_fingerprint(), but returns false after erase_file().
  bool has_file(const std::string& name, const struct stat& status);
  void add_file(const std::string& name, const struct stat& status, const SentVersion& version);
  /// Records that the file no longer has the contents that were accepted.
  void erase_file(const std::string& name, const struct stat& status);
  /// Call it after a complete scan. It can drop the records that the scan has not used. Returns false if the
  /// scan has used none, and so may have read an empty mount point.
  bool sweep_files();

 private:
  SentFiles(FingerprintIndex fingerprints, FingerprintIndex versions, std::string node_name)
      : fingerprints_(std::move(fingerprints)), versions_(std::move(versions)), node_name_(std::move(node_name)) {}

  FingerprintIndex fingerprints_;
  FingerprintIndex versions_;  // From version keys to a content hash and a file ID, or to zeros after erase_file().
  std::string node_name_;
  bool has_used_record_ = false;
};

void log_index_error(const Result<>& result);

}  // namespace crossflow
