// One entry of a node's contact plan.
#pragma once

#include <string>

#include "base/core/identity.hpp"
#include "base/core/time.hpp"
#include "base/core/units.hpp"

namespace crossflow {

/// What the operator expects of one of this node's ports. The actual link may start late, end early or be slower.
struct PlannedContact {
  PortIndex port = 0;
  std::string peer_name;
  WallTime start;
  WallTime end;
  Rate send_rate;
  Rate receive_rate;

  bool operator==(const PlannedContact&) const = default;
};

}  // namespace crossflow
