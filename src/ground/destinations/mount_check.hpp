// Detects that the volume of a tenant's directory is not mounted, because the next mount would hide a copy.
#pragma once

#include <functional>
#include <mutex>

#include "base/core/error.hpp"
#include "base/file_system/detached_mounts.hpp"

namespace crossflow {

/// Returns the mount point of the volume that holds the canonical `path`. Both are escaped as in `mount_table`, the
/// text of /proc/self/mountinfo. It ignores a mount of a directory onto itself, as a service's sandbox creates.
std::string find_mount_point(std::string_view mount_table, const std::string& path);

/// The durable list of the mount points of a tenant's destinations, one a line.
struct MountRecord {
  std::function<Result<std::string>()> read_text;
  std::function<Result<>(const std::string& text)> write_text;
  std::string removal_hint;  ///< Tells an operator how to clear the list.
};

/// Blocking and thread-safe.
class MountCheck {
 public:
  explicit MountCheck(MountRecord record) : record_(std::move(record)) {}

  /// Fails if the canonical `directory` is at or below a recorded mount point that has no volume now, or below
  /// one that the host has unmounted since the construction.
  Result<> check_directory(const std::string& directory);
  /// Fails once check_directory() has refused a detached mount, which only a new process can replace.
  Result<> check_detachment();

 private:
  const MountRecord record_;
  const DetachedMountCheck detached_mounts_;
  std::mutex mutex_;
  std::pair<std::string, std::string> accepted_paths_;  // A directory and its mount point.
  Result<> detachment_result_;
};

}  // namespace crossflow
