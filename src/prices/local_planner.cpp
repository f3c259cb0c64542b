#include "prices/local_planner.hpp"

#include "prices/message_codec.hpp"
#include "prices/price_solver.hpp"

namespace crossflow::prices {
namespace {

/// Below 1, so that the exchange of boundary prices is damped.
constexpr double kRelaxation = 0.8;
/// A lower rate is an artifact of the link law. Data sent at that rate would take long detours and delay its file.
constexpr double kMinIdleRateMultiple = 1.2;
/// A lower inflow is not near a bottleneck.
constexpr double kMinInflowUtilization = 0.1;

}  // namespace

LocalPlanner::LocalPlanner(const NeighborView& neighbors)
    : neighbors_(neighbors), ports_(neighbors.get_neighbors().size()) {}

bool LocalPlanner::handle_boundary_price(PortIndex port, double price) {
  Port& state = ports_[port];
  state.received_price = price;
  const bool is_surge = state.planned_price && price > *state.planned_price + kBoundaryPriceJump;
  if (is_surge) state.planned_price = price;
  return is_surge;
}

void LocalPlanner::set_planned_price(PortIndex port, double price, bool is_interior) {
  Port& state = ports_[port];
  state.planned_price = price;
  state.is_interior = is_interior;
  if (!is_interior) return;
  // If the link becomes a border, the exchange starts from the planned rate.
  state.received_price = price;
  state.sent_price.reset();
}

void LocalPlanner::discard_plan() {
  for (Port& port : ports_) {
    port.planned_price.reset();
    port.is_interior = false;
  }
}

void LocalPlanner::reset_prices(double price) {
  price_ = price;
  // An unknown boundary price follows this node's price, which would then rise with every solution.
  std::ranges::fill(ports_, price > 0 ? Port{.received_price = price} : Port{});
}

void LocalPlanner::solve_rates(std::span<const FlowClaim> claims, const FleetScales& scales) {
  PriceProblem problem{.reference_level = scales.reference_level, .price_offset = scales.price_offset};
  if (!claims.empty()) problem.sources.push_back({0, claims});
  std::vector<Port*> boundary_ports;
  boundary_ports.reserve(ports_.size());
  problem.boundaries.reserve(ports_.size());
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const PriceNeighbor& neighbor = neighbors_.get_neighbors()[port];
    Port& state = ports_[port];
    state.rate = 0;
    state.peer_price.reset();
    if (!neighbor.is_active || !neighbor.is_usable) continue;
    boundary_ports.push_back(&state);
    if (neighbor.is_station) {
      problem.boundaries.push_back({0, 0, LinkLaw::for_whole_link(neighbor.capacity, scales.rate_scale)});
    } else {
      const double boundary_price = state.planned_price.value_or(get_border_price(port));
      problem.boundaries.push_back({0, boundary_price, LinkLaw::for_half_link(neighbor.capacity, scales.rate_scale)});
    }
  }
  if (boundary_ports.empty()) return;
  solve_prices(problem, {&price_, 1});

  for (std::size_t index = 0; index < boundary_ports.size(); ++index) {
    const PriceProblem::Boundary& boundary = problem.boundaries[index];
    const BytesPerSecond rate = boundary.law.evaluate_drop(price_ - boundary.price).rate;
    if (rate > kMinIdleRateMultiple * boundary.law.get_idle_rate()) boundary_ports[index]->rate = rate;
    boundary_ports[index]->has_planned_inflow = -rate > kMinInflowUtilization * boundary.law.get_capacity().inward;
    boundary_ports[index]->peer_price = boundary.law.compute_peer_boundary_price(price_, boundary.price);
  }
}

BytesPerSecond LocalPlanner::sum_downlink_rates() const {
  BytesPerSecond sum = 0;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    if (neighbors_.get_neighbors()[port].is_station) sum += ports_[port].rate;
  }
  return sum;
}

bool LocalPlanner::send_boundary_prices(double price_decrement, ControlOutbox& outbox) {
  bool has_sent = false;
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    Port& state = ports_[port];
    if (state.is_interior || !state.peer_price || !neighbors_.get_neighbors()[port].is_active_crosslink()) continue;
    const double price = *state.peer_price - price_decrement * std::clamp(price_, 0.0, 1.0);
    if (state.sent_price && std::abs(price - *state.sent_price) < kBoundaryPriceTolerance) continue;
    state.sent_price = std::lerp(state.sent_price.value_or(price), price, kRelaxation);
    outbox.get_message(port).set_boundary_price(encode_price(*state.sent_price));
    has_sent = true;
  }
  return has_sent;
}

void LocalPlanner::record_planned_solution() {
  for (Port& port : ports_) port.expected_peer_price = port.peer_price.value_or(port.expected_peer_price);
}

void LocalPlanner::send_surges(ControlOutbox& outbox) {
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    Port& state = ports_[port];
    if (state.rate == 0 || !state.peer_price || !neighbors_.get_neighbors()[port].is_active_crosslink()) continue;
    if (*state.peer_price < state.expected_peer_price + kBoundaryPriceJump) continue;
    state.expected_peer_price = *state.peer_price;
    if (!state.is_interior) state.sent_price = state.peer_price;
    outbox.get_message(port).set_boundary_price(encode_price(*state.peer_price));
  }
}

}  // namespace crossflow::prices
