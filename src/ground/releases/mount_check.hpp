// Detects that the volume of a tenant's directory is not mounted, because the next mount would hide a copy.
#pragma once

#include "base/file_system/detached_mounts.hpp"
#include "ground/releases/tenant_delivery.hpp"

namespace crossflow {

/// Returns the mount point of the volume that holds the canonical `path`. Both are escaped as in `mount_table`, the
/// text of /proc/self/mountinfo. It ignores a mount of a directory onto itself, as a service's sandbox creates.
std::string find_mount_point(std::string_view mount_table, const std::string& path);

/// Blocking and thread-safe. Keeps the mount points of a tenant's destinations in the store.
class MountCheck {
 public:
  explicit MountCheck(const DeliveryContext& context)
      : records_(context.records), check_store_(context.check_store), key_("delivery-mounts/" + context.tenant) {}

  /// Fails if the canonical `directory` is at or below a recorded mount point that has no volume now, or below
  /// one that the host has unmounted since the construction.
  Result<> check_directory(const std::string& directory);
  /// Fails once check_directory() has refused a detached mount, which only a new process can replace.
  Result<> check_detachment();

 private:
  StoreBackend& records_;
  const std::function<Result<>()> check_store_;
  const std::string key_;
  const DetachedMountCheck detached_mounts_;
  std::mutex mutex_;
  std::pair<std::string, std::string> accepted_paths_;  // A directory and its mount point.
  Result<> detachment_result_;
};

}  // namespace crossflow
