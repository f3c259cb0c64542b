// Derives log events from a node's statistics, because protocol code performs no I/O.
#pragma once

#include "node/node.hpp"
#include "node/node_statistics.hpp"

namespace crossflow {

class ChangeLogger {
 public:
  /// Compares the statistics with their previous values, at most once a second.
  void log_changes(const Node& node, TimePoint now);

 private:
  NodeStatistics previous_;
  TimePoint next_comparison_;
};

}  // namespace crossflow
