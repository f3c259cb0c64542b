// Derives log events from a node's statistics, because protocol code performs no I/O.
#pragma once

#include <functional>
#include <map>

#include "node/common/node_statistics.hpp"

namespace crossflow {

class ChangeLogger {
 public:
  /// Compares the statistics with their previous values, at most once a second.
  void log_changes(const std::function<NodeStatistics()>& get_statistics, TimePoint now);

 private:
  /// Logs each distinct error of a port at most once a minute.
  void log_connection_error(std::size_t port, const PortStatistics& current, TimePoint now);

  std::map<std::pair<std::size_t, std::string>, TimePoint> error_repeat_times_;  ///< By port and error.
  NodeStatistics previous_;
  TimePoint next_comparison_;
};

}  // namespace crossflow
