// How the testbed replaces a node's network without the daemon depending on it.
#pragma once

#include <memory>

#include "base/error.hpp"

namespace crossflow {

class ConfigurationTable;
class Network;
struct NodeConfiguration;

/// The daemon uses it only if the configuration has an [emulation] section.
class Emulation {
 public:
  virtual ~Emulation() = default;

  /// Runs at the start and at each reload. Sets `configuration.emulation`, and does not change an open network.
  virtual void read_settings(ConfigurationTable& root, NodeConfiguration& configuration) = 0;
  /// Uses the settings that were read last. The previous network, if any, has been destroyed.
  virtual Result<std::unique_ptr<Network>> open_network(const NodeConfiguration& configuration) = 0;
  /// Gives the settings that were read last to the open network. Runs on the node's thread.
  virtual void apply_settings() = 0;
};

}  // namespace crossflow
