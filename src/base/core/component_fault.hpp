// A part of a node that does not work at present. The rest of the node keeps running (docs/operations.md).
#pragma once

#include <string>

namespace crossflow {

struct ComponentFault {
  /// A short, stable name such as "spool", "store" or "port 2". It is a metric label; several faults may share it.
  std::string component;
  /// The cause and the remedy. Each change is logged, so it must not contain a time or a running count.
  std::string message;

  bool operator==(const ComponentFault&) const = default;
};

}  // namespace crossflow
