#include "testbed/baselines/baseline_routing.hpp"

#include "testbed/baselines/backpressure_forwarder.hpp"
#include "testbed/baselines/fewest_hops_forwarder.hpp"

namespace crossflow {

std::unique_ptr<Forwarder> make_baseline_forwarder(const ForwardingContext& context, const NodeSettings& settings) {
  if (settings.routing == RoutingMode::Backpressure)
    return std::make_unique<BackpressureForwarder>(context, settings.policy);
  return std::make_unique<FewestHopsForwarder>(context, /*is_multipath=*/settings.routing == RoutingMode::Ecmp);
}

}  // namespace crossflow
