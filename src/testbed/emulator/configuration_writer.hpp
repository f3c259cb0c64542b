// Writes the configuration files of a run's nodes (docs/configuration.md).
#pragma once

#include "testbed/emulator/deployment.hpp"

namespace crossflow {

class ConfigurationWriter {
 public:
  ConfigurationWriter(const Deployment& deployment, const ProtocolOptions& protocol);

  /// Creates or replaces the file of each local node. `time_origin` is the wall time of second 0.
  [[nodiscard]] Result<> write_files(WallTime time_origin) const;

 private:
  const Deployment& deployment_;
  std::map<NodeIndex, std::string> texts_;  // Without `time_origin`.
};

}  // namespace crossflow
