// Recognizes a copy of a directory store, such as a restored backup.
//
// A backup of a running store can hold the proof of a publication without the published file. Evidence therefore counts
// only in the copy of the store in which it was written. The record `origin` holds the identity of its own inode, so
// its text is wrong in every copy.
#pragma once

#include "ground/store/store_backend.hpp"

namespace crossflow {

inline constexpr const char* kOriginKey = "origin";
/// Matches no inode and no time.
inline constexpr const char* kCopyText = "copy\n";

/// Gives a store a new copy ID. A restore in place needs this, because it can leave `origin` untouched.
Result<> mark_store_as_copy(StoreBackend& backend);
/// Returns whether one of the history chains `names` began before the record `format`, which is then a copy.
bool has_chain_before_format(std::span<const std::string> names, std::uint64_t format_time_ms);

/// Blocking and thread-safe.
class StoreOrigin {
 public:
  StoreOrigin(FileSystem& file_system, const std::string& root, std::uint64_t seed)
      : file_system_(file_system), state_path_(fmt::format("{}/{}", root, kStoreStateDirectory)), names_(seed) {}

  /// Returns a text that differs for each copy of the store, and is empty for the original. Creates an absent record.
  Result<std::string> read_copy_id();
  /// Makes `origin` and `format` differ from every earlier backup, so that a restore of only the changed files replaces
  /// their inodes. A backup of an earlier version has only `format`. A failure is ignored.
  void update_modification_time();

 private:
  Result<> create_record(const std::string& path);

  FileSystem& file_system_;
  const std::string state_path_;
  RandomNames names_;
};

}  // namespace crossflow
