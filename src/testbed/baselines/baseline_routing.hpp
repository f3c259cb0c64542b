// The forwarders with which the testbed compares the product. Flight code has none of them.
#pragma once

#include "node/common/node.hpp"

namespace crossflow {

/// A ForwarderFactory.
std::unique_ptr<Forwarder> make_baseline_forwarder(const ForwardingContext& context, const NodeSettings& settings);

}  // namespace crossflow
