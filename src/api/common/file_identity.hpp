// Identifies a file or directory independently of the path, link or mount that leads to it.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <compare>
#include <filesystem>
#include <optional>

namespace crossflow {

struct FileIdentity {
  dev_t device = 0;
  ino_t inode = 0;

  static FileIdentity from_status(const struct stat& status) { return {status.st_dev, status.st_ino}; }
  auto operator<=>(const FileIdentity&) const = default;
};

/// Follows symbolic links.
inline std::optional<FileIdentity> find_file_identity(const std::filesystem::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? std::optional(FileIdentity::from_status(status)) : std::nullopt;
}

/// Resolves the symbolic links of the part of `path` that exists.
inline std::filesystem::path resolve_links(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(path, error);
  return ((error ? path : resolved) / "").parent_path();
}

/// Returns true if `path` is `directory` or below it. It compares only the text of their components.
inline bool is_within_directory(const std::filesystem::path& path, const std::filesystem::path& directory) {
  return std::mismatch(directory.begin(), directory.end(), path.begin(), path.end()).first == directory.end();
}

}  // namespace crossflow
