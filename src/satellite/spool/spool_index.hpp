// The spool's log of records. The packs suffice to deliver every file; the index adds the history of final files and
// failure reasons, and reveals content that has disappeared.
#pragma once

#include <mutex>

#include "base/core/group_commit.hpp"
#include "satellite/spool/spool_encoding.hpp"

namespace crossflow {

/// Blocking and thread-safe.
class SpoolIndex {
 public:
  SpoolIndex(FileSystem& file_system, std::string path) : file_system_(file_system), path_(std::move(path)) {}

  [[nodiscard]] const std::string& get_path() const { return path_; }
  /// Visits the intact records in `contents`, which are those of the file. Later records follow the last of them.
  void load_records(ByteView contents, const std::function<void(StoredRecord)>& visit_record);
  /// Allocates blocks for at least `byte_count` more bytes, so that a full volume cannot refuse them.
  Result<> reserve_space(std::uint64_t byte_count);
  /// Appends and syncs. Concurrent calls share a write and a sync.
  Result<> commit_records(std::span<const StoredRecord> records);
  /// Atomically replaces the file by the `frame_count` frames that `encode_frames` returns.
  Result<> replace_records(std::uint64_t frame_count, const std::function<Bytes()>& encode_frames);
  [[nodiscard]] std::uint64_t get_frame_count() const;
  [[nodiscard]] std::uint64_t get_allocated_bytes() const;

 private:
  Result<> open_file();
  Result<> append_frames(const std::vector<Bytes>& frame_list);

  FileSystem& file_system_;
  const std::string path_;
  GroupCommit<Bytes> group_commit_;  // Of frames.
  std::mutex sync_mutex_;            // Keeps file_ open from a write to its sync.
  mutable std::mutex mutex_;         // Guards the members below.
  std::unique_ptr<File> file_;
  std::uint64_t end_ = 0;
  std::uint64_t allocated_bytes_ = 0;
  std::uint64_t frame_count_ = 0;
};

}  // namespace crossflow
