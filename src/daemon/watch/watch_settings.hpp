// One [[watch]] entry of the configuration (docs/configuration.md).
#pragma once

#include <string>
#include <vector>

#include "transfer/format/transfer_types.hpp"

namespace crossflow {

struct WatchSettings {
  std::string directory;
  std::string tenant;
  Priority priority = Priority::Normal;
  bool removes_files = false;
  Duration settle_time = 2s;
  Duration rescan_interval = 5min;
  std::vector<std::string> ignore_patterns = {".*", "*.tmp", "*.part", "*.partial", "*~"};
};

}  // namespace crossflow
