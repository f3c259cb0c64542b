// The [emulation] section of a node's configuration (docs/configuration.md).
#pragma once

#include "daemon/configuration/emulation.hpp"

namespace crossflow {

class ReceiverObserver;

class LinkEmulation : public Emulation {
 public:
  /// Returns null if the configuration names no decode log.
  virtual Result<std::unique_ptr<ReceiverObserver>> open_observer() = 0;
};

std::unique_ptr<LinkEmulation> make_link_emulation();

}  // namespace crossflow
