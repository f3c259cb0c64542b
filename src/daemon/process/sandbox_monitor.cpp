#include "daemon/process/sandbox_monitor.hpp"

#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <thread>

#include "base/file_system/detached_mounts.hpp"
#include "base/file_system/path_attributes.hpp"
#include "base/naming/s3_scheme.hpp"
#include "daemon/runtime/log.hpp"

namespace crossflow {
namespace {

constexpr Duration kCheckInterval = 1s;

void log_restart(const std::string& reason) { log_event(LogLevel::Error, "process_restarting", {{"reason", reason}}); }

/// A directory that is still read-only after the restart has its initial identity, so it causes no further one.
void monitor_directory(const std::string& path, bool is_initial) {
  const std::string initial_identity = is_initial ? read_inode_identity(path).value_or("") : "";
  while (::access(path.c_str(), W_OK) == 0 || errno != EROFS ||
         read_inode_identity(path).value_or(initial_identity) == initial_identity)
    std::this_thread::sleep_for(kCheckInterval);
  log_restart(path + " is a new directory, and is read-only");
  ::kill(::getpid(), SIGTERM);
}

}  // namespace

SandboxMonitor::SandboxMonitor(const NodeConfiguration& configuration) {
  start_threads(configuration, /*is_initial=*/true);
}

void SandboxMonitor::start_threads(const NodeConfiguration& configuration, bool is_initial) {
  if (!is_restarted_on_exit()) return;
  std::vector<std::string> paths = configuration.store.locations;
  std::erase_if(paths, [](const std::string& location) { return location.starts_with(kS3Scheme); });
  for (const WatchSettings& watch : configuration.watches) {
    if (watch.removes_files) paths.push_back(watch.directory);
  }
  try {
    if (is_initial) mount_monitor_ = start_detached_mount_monitor(log_restart);
    // A volume that hangs must delay neither the other directories nor the exit.
    for (const std::string& path : paths) {
      if (paths_.insert(path).second) std::thread(monitor_directory, path, is_initial).detach();
    }
  } catch (const std::system_error& error) {
    log_event(LogLevel::Error, "sandbox_monitor_failed", {{"error", error.what()}});
  }
}

}  // namespace crossflow
