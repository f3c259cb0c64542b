#include "prices/price_controller.hpp"

#include "prices/bargaining_agent.hpp"
#include "prices/message_codec.hpp"

namespace crossflow::prices {
namespace {

constexpr Duration kIdlePollInterval = 1s;
constexpr Duration kSendRetryInterval = 100ms;

}  // namespace

struct PriceController::State {
  ControlSettings settings;
  Controller& routes;
  PriceInputs& inputs;
  std::uint64_t seed;
  TimePoint poll_time;
  TimePoint wake_time = poll_time;
  bool has_ground_route = false;
  ControlCounters counters{};
  NeighborView neighbors{settings, routes.get_neighbor_table()};
  BargainingAgent agent{settings, inputs, neighbors, counters, seed, poll_time};

  void request_poll(TimePoint time) { wake_time = std::min(wake_time, time); }
};

PriceController::PriceController(ControlSettings settings, Controller& routes, PriceInputs& inputs, std::uint64_t seed,
                                 TimePoint now)
    : state_(new State{std::move(settings), routes, inputs, seed, now}) {}

PriceController::~PriceController() = default;

void PriceController::set_policy(std::shared_ptr<const FleetPolicy> policy) {
  state_->agent.set_policy(std::move(policy));
  state_->request_poll(state_->poll_time);
}

void PriceController::handle_session_change(PortIndex port) {
  state_->neighbors.reset_session(port);
  state_->agent.reset_session(port);
  state_->request_poll(state_->poll_time);
}

void PriceController::handle_demand_change() {
  state_->agent.invalidate_rates();
  state_->request_poll(state_->poll_time);
}

void PriceController::handle_message(PortIndex port, ByteView message) {
  ++state_->counters.received_messages;
  Result<ParsedPriceMessage> parsed = parse_price_message(message);
  if (!parsed) {
    ++state_->counters.malformed_messages;
    return;
  }
  state_->neighbors.handle_message(port, parsed->message);
  state_->agent.handle_message(port, parsed->message);
  if (parsed->plan) state_->agent.handle_plan(std::move(*parsed->plan));
  state_->request_poll(state_->poll_time);
}

void PriceController::poll(TimePoint now) {
  State& state = *state_;
  if (now >= state.wake_time) {
    // Without allocation, `routes` would read the capacity estimates only once a second.
    state.routes.handle_input_change(now);
    state.routes.poll(now);
  }
  if (state.neighbors.update_neighbors(state.inputs)) handle_demand_change();
  const bool has_ground_route = state.routes.get_hop_distance().has_value();
  if (std::exchange(state.has_ground_route, has_ground_route) == has_ground_route && now < state.wake_time) return;

  ControlOutbox outbox;
  state.neighbors.advertise_domain(outbox);
  state.agent.poll(has_ground_route, outbox, now);
  state.poll_time = now;
  state.wake_time = now + kIdlePollInterval;
  for (const PortIndex port : outbox.send_messages(state.inputs, state.counters, now)) {
    state.neighbors.reset_sent_state(port);
    state.agent.reset_sent_state(port);
    state.request_poll(now + kSendRetryInterval);
  }
  if (const OptionalTime wake_time = state.agent.get_wake_time()) state.request_poll(*wake_time);
}

OptionalTime PriceController::get_wake_time() const { return state_->wake_time; }

BytesPerSecond PriceController::get_planned_rate(PortIndex port) const { return state_->agent.get_planned_rate(port); }

bool PriceController::has_planned_inflow(PortIndex port) const { return state_->agent.has_planned_inflow(port); }

BytesPerSecond PriceController::get_share(std::size_t flow_index) const {
  return std::max(1.0, state_->agent.get_share(flow_index));
}

Duration PriceController::get_deadline_advance(std::size_t flow_index) const {
  return state_->agent.get_deadline_advance(flow_index);
}

const ControlCounters& PriceController::get_counters() const { return state_->counters; }

}  // namespace crossflow::prices
