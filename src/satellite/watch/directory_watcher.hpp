// Submits each finished file that appears in a directory tree (docs/sending.md).
#pragma once

#include <thread>

#include "daemon/runtime/fault_table.hpp"
#include "satellite/watch/watch_status.hpp"
#include "satellite/watch/watched_file.hpp"

namespace crossflow {

struct NodeReport;

/// Works on its own threads until it is destroyed. While the directory is missing, it reports a fault and retries.
class DirectoryWatcher {
 public:
  /// `environment` must outlive the watcher.
  DirectoryWatcher(WatchSettings settings, const WatchEnvironment& environment);

  // All are thread-safe.
  [[nodiscard]] WatchStatus& get_status() { return status_; }
  void add_report(NodeReport& report) const;
  void add_faults(std::vector<ComponentFault>& faults) const { faults_.add_faults(faults); }

 private:
  void run_sessions(const std::stop_token& stop_token);

  const WatchSettings settings_;
  const WatchEnvironment& environment_;
  WatchStatus status_;
  FaultTable faults_;
  std::jthread thread_;
};

}  // namespace crossflow
