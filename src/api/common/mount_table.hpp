// Finds the other paths at which a bind mount's files are visible.
#pragma once

#include <filesystem>
#include <istream>
#include <vector>

namespace crossflow {

class MountTable {
 public:
  MountTable() = default;
  /// Reads the format of /proc/self/mountinfo.
  explicit MountTable(std::istream& input);

  [[nodiscard]] bool has_mount_point(const std::filesystem::path& canonical_path) const;
  /// Returns the paths that may lead to the same file as the canonical `path`, including itself.
  [[nodiscard]] std::vector<std::filesystem::path> list_aliases(const std::filesystem::path& path) const;

 private:
  struct Mount {
    std::string device;
    std::filesystem::path root;  ///< The directory or file of the volume that appears at `mount_point`.
    std::filesystem::path mount_point;
  };

  std::vector<Mount> mounts_;
};

}  // namespace crossflow
