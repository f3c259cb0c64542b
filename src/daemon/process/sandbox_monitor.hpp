// Repairs the mounts of a service's sandbox by a restart. systemd creates those of ReadWritePaths= only at the start,
// so a directory that appears or is replaced later is read-only, and the process has no privilege to change that.
#pragma once

#include <set>
#include <thread>

#include "daemon/configuration/configuration.hpp"

namespace crossflow {

/// Sends SIGTERM to this process once a store or the directory of a watch with `move` is read-only, and is another
/// directory than at the construction, or once the host has unmounted a volume that the sandbox keeps. Has no effect
/// unless is_restarted_on_exit(). For one thread at a time. Does not block.
class SandboxMonitor {
 public:
  explicit SandboxMonitor(const NodeConfiguration& configuration);

  /// Also monitors the directories that `configuration` adds. Each counts as absent at the construction.
  void add_directories(const NodeConfiguration& configuration) { start_threads(configuration, /*is_initial=*/false); }

 private:
  void start_threads(const NodeConfiguration& configuration, bool is_initial);

  std::set<std::string> paths_;
  std::jthread mount_monitor_;
};

}  // namespace crossflow
