// Derives log events from a node's statistics, because protocol code performs no I/O.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/core/backoff.hpp"
#include "node/common/node_statistics.hpp"

namespace crossflow {

class ChangeLogger {
 public:
  /// Compares the statistics with their previous values, at most once a second.
  void log_changes(const std::function<NodeStatistics()>& get_statistics, TimePoint now);

 private:
  struct LoggedFaults {
    std::set<std::string> messages;
    Backoff backoff{2s, 5min, /*factor=*/4};
    TimePoint next_time;  ///< The earliest time at which a changed message is logged.
  };

  /// A fault whose message changes, as with the request that has failed last, is raised again without being cleared.
  void log_fault_changes(const std::vector<ComponentFault>& faults, TimePoint now);
  /// Logs each distinct error of a port at most once a minute.
  void log_connection_error(std::size_t port, const PortStatistics& current, TimePoint now);

  std::map<std::pair<std::size_t, std::string>, TimePoint> error_repeat_times_;  ///< By port and error.
  std::map<std::string, LoggedFaults> logged_faults_;                            ///< By component.
  NodeStatistics previous_;
  TimePoint next_comparison_;
};

}  // namespace crossflow
