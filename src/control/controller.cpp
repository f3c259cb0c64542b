#include "control/controller.hpp"

#include "control/bargaining_agent.hpp"
#include "control/message_codec.hpp"

namespace crossflow {
namespace {

/// Capacity estimates change without notice, so the links are read at least this often.
constexpr Duration kIdlePollInterval = 1s;
constexpr Duration kSendRetryInterval = 100ms;
/// The ground is one destination, so every station advertises the same root.
constexpr std::uint64_t kGroundRootKey = 0;

std::optional<unsigned> get_distance(const std::optional<DistanceVector::Route>& route) {
  return route ? std::optional(route->distance) : std::nullopt;
}

}  // namespace

struct Controller::State {
  ControlSettings settings;
  ControlInputs& inputs;
  TimePoint poll_time;
  TimePoint wake_time = poll_time;
  ControlCounters counters{};
  NeighborTable neighbors{settings};
  DistanceVector ground_routes{RouteScope::Ground, neighbors};
  DistanceVector uplink_routes{RouteScope::Uplink, neighbors};
  std::optional<BargainingAgent> agent{};  ///< Absent on stations and under the baselines.

  void request_poll(TimePoint time) { wake_time = std::min(wake_time, time); }
};

Controller::Controller(ControlSettings settings, ControlInputs& inputs, std::uint64_t seed, TimePoint now)
    : state_(new State{std::move(settings), inputs, now}) {
  if (state_->settings.role == Role::Satellite && state_->settings.routing == RoutingMode::Bargaining) {
    state_->agent.emplace(state_->settings, inputs, state_->neighbors, state_->counters, seed, now);
  }
}

Controller::~Controller() = default;

void Controller::set_policy(std::shared_ptr<const FleetPolicy> policy) {
  if (state_->agent) state_->agent->set_policy(std::move(policy));
  state_->request_poll(state_->poll_time);
}

void Controller::handle_session_change(PortIndex port, TimePoint now) {
  state_->neighbors.reset_session(port);
  state_->ground_routes.reset_session(port);
  state_->uplink_routes.reset_session(port);
  if (state_->agent) state_->agent->reset_session(port);
  state_->request_poll(now);
}

void Controller::handle_link_change(PortIndex /*port*/, TimePoint now) { handle_demand_change(now); }

void Controller::handle_ground_change(TimePoint now) { state_->request_poll(now); }

void Controller::handle_demand_change(TimePoint now) {
  if (state_->agent) state_->agent->invalidate_rates();
  state_->request_poll(now);
}

void Controller::handle_message(PortIndex port, ByteView message, TimePoint now) {
  ++state_->counters.received_messages;
  Result<ParsedControlMessage> parsed = parse_control_message(message);
  if (!parsed) {
    ++state_->counters.malformed_messages;
    return;
  }
  state_->neighbors.handle_message(port, parsed->message);
  if (parsed->message.has_ground_route()) state_->ground_routes.handle_route(port, parsed->message.ground_route());
  if (parsed->message.has_uplink_route()) state_->uplink_routes.handle_route(port, parsed->message.uplink_route());
  if (state_->agent) state_->agent->handle_message(port, parsed->message);
  if (state_->agent && parsed->plan) state_->agent->handle_plan(std::move(*parsed->plan));
  state_->request_poll(now);
}

void Controller::poll(TimePoint now) {
  State& state = *state_;
  if (now < state.wake_time) return;
  ControlOutbox outbox;
  state.neighbors.poll(state.inputs, outbox, now);
  if (state.settings.role == Role::Station) {
    const auto root_key = state.inputs.get_ground_capacity() > 0 ? std::optional(kGroundRootKey) : std::nullopt;
    state.ground_routes.set_root_key(root_key);
    state.uplink_routes.set_root_key(root_key);
  }
  state.ground_routes.poll(outbox, now);
  state.uplink_routes.poll(outbox, now);
  if (state.agent) state.agent->poll(state.ground_routes.get_route().has_value(), outbox, now);

  state.poll_time = now;
  state.wake_time = now + kIdlePollInterval;
  for (const PortIndex port : outbox.send_messages(state.inputs, state.counters, now)) {
    state.neighbors.reset_sent_state(port);
    state.ground_routes.reset_sent_state(port);
    state.uplink_routes.reset_sent_state(port);
    if (state.agent) state.agent->reset_sent_state(port);
    state.request_poll(now + kSendRetryInterval);
  }
  for (const OptionalTime wake_time :
       {state.neighbors.get_wake_time(), state.ground_routes.get_wake_time(), state.uplink_routes.get_wake_time(),
        state.agent ? state.agent->get_wake_time() : std::nullopt}) {
    if (wake_time) state.request_poll(*wake_time);
  }
}

OptionalTime Controller::get_wake_time() const { return state_->wake_time; }

std::optional<unsigned> Controller::get_hop_distance() const { return get_distance(state_->ground_routes.get_route()); }

std::optional<PortIndex> Controller::get_uplink_port() const { return state_->uplink_routes.get_parent_port(); }

std::optional<unsigned> Controller::get_neighbor_distance(PortIndex port) const {
  return get_distance(state_->ground_routes.get_neighbor_route(port));
}

bool Controller::has_independent_route(PortIndex port) const {
  return state_->ground_routes.get_neighbor_route(port) && !state_->ground_routes.is_child(port);
}

BytesPerSecond Controller::get_planned_rate(PortIndex port) const {
  return state_->agent ? state_->agent->get_planned_rate(port) : 0;
}

bool Controller::has_planned_inflow(PortIndex port) const {
  return state_->agent && state_->agent->has_planned_inflow(port);
}

BytesPerSecond Controller::get_share(std::size_t flow_index) const {
  return std::max(1.0, state_->agent ? state_->agent->get_share(flow_index) : 0);
}

Duration Controller::get_deadline_advance(std::size_t flow_index) const {
  return state_->agent ? state_->agent->get_deadline_advance(flow_index) : Duration{};
}

const ControlCounters& Controller::get_counters() const { return state_->counters; }

}  // namespace crossflow
