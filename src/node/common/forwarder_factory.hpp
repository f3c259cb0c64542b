// How the testbed gives a satellite the forwarder of a baseline.
#pragma once

#include <memory>

namespace crossflow {

class Forwarder;
struct ForwardingContext;
struct NodeSettings;

/// Serves every RoutingMode but Bargaining.
using ForwarderFactory = std::unique_ptr<Forwarder> (*)(const ForwardingContext&, const NodeSettings&);

}  // namespace crossflow
