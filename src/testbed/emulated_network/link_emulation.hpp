// The [emulation] section of a node's configuration (docs/testbed.md).
#pragma once

#include "daemon/configuration/configuration.hpp"

namespace crossflow {

class IntakeObserver;
class ReceiverObserver;

/// Acts as its base class if the configuration has no such section.
class LinkEmulation : public NetworkDriver {
 public:
  /// Returns null if the configuration names no decode log.
  virtual Result<std::unique_ptr<ReceiverObserver>> open_observer() = 0;
  /// Returns null if the configuration names no intake log.
  virtual Result<std::unique_ptr<IntakeObserver>> open_intake_observer(std::uint64_t spool_bytes) = 0;
};

std::unique_ptr<LinkEmulation> make_link_emulation();

}  // namespace crossflow
