// Detects a volume that the host has unmounted, but that stays mounted in this process's mount namespace. An unmount
// does not propagate to a mount with children, and ReadWritePaths= of a systemd service creates such a child. The
// remaining mount loses its master in /proc/self/mountinfo, unless the host has another mount of that peer group.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace crossflow {

class DetachedMountCheck {
 public:
  DetachedMountCheck();

  /// Returns the mount points, escaped as in /proc/self/mountinfo, whose mounts have lost their master since the
  /// construction. Accesses no volume.
  [[nodiscard]] std::vector<std::string> list_detached_mounts() const;

 private:
  const std::map<std::pair<std::string, std::string>, bool> initial_mounts_;
};

/// Returns whether CROSSFLOW_RESTARTS_ON_EXIT=1 says that a supervisor restarts this process.
bool is_restarted_on_exit();

/// Calls `report_restart` with the reason, and sends SIGTERM to this process, once a mount is detached. Does nothing
/// unless is_restarted_on_exit(). The monitor stops when the result is destroyed.
[[nodiscard]] std::jthread start_detached_mount_monitor(std::function<void(const std::string&)> report_restart);

}  // namespace crossflow
