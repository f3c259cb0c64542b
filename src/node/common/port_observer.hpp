// The events that a node's ports report.
#pragma once

#include "mesh/link/link_types.hpp"

namespace crossflow {

struct RelayedBatch;

class PortObserver {
 public:
  virtual ~PortObserver() = default;

  // These three must not send or release anything.

  /// `peer` is null if the session has ended.
  virtual void on_session_change(PortIndex /*port*/, const NodeIdentity* /*peer*/, TimePoint /*now*/) {}
  virtual void on_usability_change(PortIndex /*port*/, TimePoint /*now*/) {}
  /// The batch has arrived, or a failed link has returned it. It holds credit until the observer releases it.
  virtual void on_batch(RelayedBatch entry, TimePoint now) = 0;

  /// May send on any port.
  virtual void on_message(PortIndex port, MessageChannel channel, ByteView message, TimePoint now) = 0;
};

}  // namespace crossflow
