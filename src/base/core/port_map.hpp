// State for each port. A ground node or a station iterates over up to a hundred ports in each step, so it is
// contiguous.
#pragma once

#include <boost/container/flat_map.hpp>

#include "base/core/identity.hpp"

namespace crossflow {

/// Adding or removing a port invalidates all references and iterators.
template <typename Value>
using PortMap = boost::container::flat_map<PortIndex, Value>;

}  // namespace crossflow
