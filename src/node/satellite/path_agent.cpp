#include "node/satellite/path_agent.hpp"

#include "mesh/forwarding/forwarder.hpp"
#include "node/common/port_set.hpp"

namespace crossflow {
namespace {

/// Bounds the messages while routes converge. Links are sampled at the first poll after it, so an idle node does not
/// wake up for them.
constexpr Duration kUpdateInterval = 100ms;

}  // namespace

std::unique_ptr<PathAgent> PathAgent::create(const NodeSettings& settings, NodeId id, PortSet& ports,
                                             const GroundRoutes& ground_routes) {
  if (settings.routing != RoutingMode::Bargaining || settings.coding != CodingMode::Recode) return nullptr;
  return std::make_unique<PathAgent>(settings, id, ports, ground_routes);
}

PathAgent::PathAgent(const NodeSettings& settings, NodeId id, PortSet& ports, const GroundRoutes& ground_routes)
    : ports_(ports),
      ground_routes_(ground_routes),
      poll_interval_(settings.poll_interval),
      routes_(id, settings.ports.size(), /*typical_bytes=*/settings.express_file_bytes / 4),
      egress_(ports, routes_, settings.ports.size(), settings.symbol_format.get_symbol_bytes(), settings.path_count) {}

void PathAgent::poll(Forwarder& forwarder, TimePoint now) {
  if (now >= next_update_time_) update_routes(now);
  for (RelayedBatch& entry : arrived_batches_) {
    if (std::optional<RelayedBatch> unlabeled = egress_.relay_batch(std::move(entry), now))
      forwarder.enqueue_batch(std::move(*unlabeled));
  }
  arrived_batches_.clear();
}

OptionalTime PathAgent::get_wake_time() const {
  if (!arrived_batches_.empty()) return arrived_batches_.front().arrival_time;
  return routes_.has_changes() ? OptionalTime(next_update_time_) : std::nullopt;
}

void PathAgent::update_routes(TimePoint now) {
  next_update_time_ = now + kUpdateInterval;
  for (PortIndex port = 0; port < ports_.size(); ++port) routes_.set_link(port, get_exit_link(port));
  routes_.update_routes();
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    std::optional<Bytes> message = routes_.make_message(port);
    if (message && ports_.get_link(port).send_message(kForwarderChannel, std::move(*message), now))
      routes_.record_sent(port);
  }
}

std::optional<ExitLink> PathAgent::get_exit_link(PortIndex port) const {
  const std::optional<EgressLink> link = ports_.get_egress_link(port);
  if (!link || (link->is_downlink && !ground_routes_.is_closer_to_ground(port))) return std::nullopt;
  // A slow backhaul or store limits a downlink, and so also its budget for redundancy.
  const Rate rate = link->is_downlink ? std::min(link->capacity, ground_routes_.get_route_rate(port)) : link->capacity;
  if (!rate.is_positive()) return std::nullopt;
  return ExitLink{ports_.get_status(port).peer->id, link->round_trip / 2 + poll_interval_, rate, link->is_downlink};
}

}  // namespace crossflow
