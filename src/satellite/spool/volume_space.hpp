// The free space of the spool's volume, which other programs may share (journal/five-years-untouched.md).
#pragma once

#include <functional>
#include <mutex>

#include "base/file_system/file_system.hpp"

namespace crossflow {

/// Free space that admission leaves on the volume, for the entries, the index and the node's other state.
inline constexpr std::uint64_t kVolumeMarginBytes = 16 << 20;

/// Blocking and thread-safe.
class VolumeSpace {
 public:
  VolumeSpace(FileSystem& file_system, std::string content_directory, std::uint64_t reserve_file_bytes)
      : file_system_(file_system), directory_(std::move(content_directory)), reserve_file_bytes_(reserve_file_bytes) {}

  /// Fails with NoSpace unless `margin_bytes` stay free once these and all other reserved bytes are written, and
  /// `evicted_bytes` are deleted.
  Result<> reserve_bytes(std::uint64_t byte_count, std::uint64_t margin_bytes, std::uint64_t evicted_bytes = 0);
  /// Returns the free bytes that are not reserved.
  Result<std::uint64_t> get_free_bytes();
  /// Call it when reserved bytes are written or abandoned.
  void release_bytes(std::uint64_t byte_count);

  /// See Spool::run_with_reserve(). It also frees two inodes.
  Result<> run_with_reserve(const std::function<Result<>()>& write);
  /// Allocates as much of the reserve as the volume allows. Cheap if it is complete.
  void refill_reserve();

 private:
  /// Requires mutex_.
  Result<std::uint64_t> read_free_bytes();
  [[nodiscard]] std::string get_reserve_path(std::string_view suffix = "") const;

  FileSystem& file_system_;
  const std::string directory_;
  const std::uint64_t reserve_file_bytes_;
  std::mutex mutex_;  // Guards unwritten_bytes_.
  std::uint64_t unwritten_bytes_ = 0;
  std::mutex reserve_mutex_;  // Guards the members below, and is held while a write uses the reserve.
  std::uint64_t allocated_bytes_ = 0;
  bool has_inode_reserve_ = false;
};

}  // namespace crossflow
