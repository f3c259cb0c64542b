// Records across restarts which files of a watched directory the spool has accepted.
#pragma once

#include <map>

#include "storage/file_system/file_system.hpp"

namespace crossflow {

/// A file of concatenated digests. Additions are not synced: a file whose entry is lost is submitted again under the
/// same file ID, which the spool or the ground's ledger recognizes.
class FingerprintIndex {
 public:
  static Result<FingerprintIndex> open(FileSystem& file_system, std::string path);

  /// Returns true if the index has `fingerprint`, and marks it.
  bool mark_fingerprint(const Digest& fingerprint);
  /// Adds a marked entry. After an error, the entry is in memory only.
  Result<> add_fingerprint(const Digest& fingerprint);
  /// Clears all marks. If many entries are not marked, first removes those.
  Result<> sweep_fingerprints();

 private:
  FingerprintIndex(FileSystem& file_system, std::string path) : file_system_(&file_system), path_(std::move(path)) {}

  FileSystem* file_system_;
  std::string path_;
  std::map<Digest, bool> marks_;
};

}  // namespace crossflow
