// The mounts of this process. Each path is canonical, and no function accesses a volume.
#pragma once

#include <filesystem>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

class MountTable {
 public:
  static Result<MountTable> read(const char* table_path = "/proc/self/mountinfo");

  [[nodiscard]] bool has_mount_point(const std::filesystem::path& path) const;
  /// Returns the mount point of the volume that holds `path`. It ignores the mount of a directory onto itself.
  [[nodiscard]] std::filesystem::path find_mount_point(const std::filesystem::path& path) const;
  /// Returns the paths that may lead to the same file as `path`, including itself.
  [[nodiscard]] std::vector<std::filesystem::path> list_aliases(const std::filesystem::path& path) const;

 private:
  struct Mount {
    dev_t device;
    std::filesystem::path root;  ///< The directory or file of the volume that appears at `mount_point`.
    std::filesystem::path mount_point;
  };

  std::vector<Mount> mounts_;
};

}  // namespace crossflow
