// Names the entries of a directory tree that may have changed, with inotify. A lost event only delays a file.
#pragma once

#include <map>
#include <string>

#include "api/common/file_identity.hpp"
#include "base/core/error.hpp"
#include "base/core/posix.hpp"

namespace crossflow {

class TreeMonitor {
 public:
  /// The union of the inotify masks of each entry, by its path relative to the root.
  using Changes = std::map<std::string, std::uint32_t>;

  /// Fails unless `root` is a readable directory.
  static Result<TreeMonitor> open(std::string root);

  /// Reports the entries of the directory at `path` from now on, below `name`. Returns false if it already did.
  Result<bool> add_directory(const std::string& name, const std::string& path);
  /// Does not block. Returns nullopt if the kernel has dropped events.
  std::optional<Changes> read_changes();
  /// Is readable when read_changes() has work.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  /// Returns false once `path` no longer leads to the directory that open() found.
  [[nodiscard]] bool has_root_at(const std::string& path) const;

 private:
  TreeMonitor(std::string root, FileDescriptor descriptor)
      : root_(std::move(root)), descriptor_(std::move(descriptor)), root_identity_(find_file_identity(root_)) {}

  std::string root_;
  FileDescriptor descriptor_;
  std::optional<FileIdentity> root_identity_;  // Reset when the root is deleted, because its inode is then reused.
  std::map<int, std::string> directories_;     // By watch descriptor.
};

}  // namespace crossflow
