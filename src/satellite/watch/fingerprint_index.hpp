// A map from digests to values of one size, which survives restarts.
#pragma once

#include <map>

#include "base/file_system/file_system.hpp"

namespace crossflow {

/// A file of concatenated entries, each a digest and its value. The last entry of a digest applies. Only sync_entries()
/// syncs additions.
class FingerprintIndex {
 public:
  static Result<FingerprintIndex> open(FileSystem& file_system, std::string path, std::size_t value_bytes = 0);

  /// Returns the value of `fingerprint` and marks it, or returns nullptr.
  const Bytes* mark_fingerprint(const Digest& fingerprint);
  /// Adds or replaces a marked entry. After an error, the entry is in memory only, until a later write succeeds.
  Result<> add_fingerprint(const Digest& fingerprint, const Bytes& value = {});
  Result<> write_missing_entries();
  /// Does nothing if no entry has changed since its last success.
  Result<> sync_entries();
  /// The file keeps the entry until a sweep rewrites it.
  void erase_fingerprint(const Digest& fingerprint) { entries_.erase(fingerprint); }
  /// Clears all marks. If many entries of the file are not marked, first removes those.
  Result<> sweep_fingerprints();

 private:
  struct Entry {
    Bytes value;
    bool is_marked = false;
  };

  FingerprintIndex(FileSystem& file_system, std::string path, std::size_t value_bytes)
      : file_system_(&file_system), path_(std::move(path)), entry_bytes_(sizeof(Digest) + value_bytes) {}

  FileSystem* file_system_;
  std::string path_;
  std::size_t entry_bytes_;
  std::size_t file_entry_count_ = 0;
  std::map<Digest, Entry> entries_;
  Bytes unwritten_entries_;
  bool needs_sync_ = true;
};

}  // namespace crossflow
