// Admits a file to a directory store only together with all its blocks, so that partial files cannot fill the volume.
// A part of the volume's blocks and inodes stays free for the records that commit, cancel and remove files.
#pragma once

#include <mutex>

#include "base/file_system/file_system.hpp"

namespace crossflow {

/// Blocking and thread-safe. Only the operating system's file system has a size.
class StagingSpace {
 public:
  StagingSpace(FileSystem& file_system, std::string directory)
      : has_size_(&file_system == &get_posix_file_system()), directory_(std::move(directory)) {}

  /// Fails with NoSpace unless the volume can take `size` bytes of content.
  [[nodiscard]] Result<> check_space(std::uint64_t size) const;
  /// Allocates `size` bytes for the empty `file`, or fails with NoSpace.
  Result<> allocate_file(File& file, std::uint64_t size);

 private:
  const bool has_size_;
  const std::string directory_;
  std::mutex mutex_;
};

}  // namespace crossflow
