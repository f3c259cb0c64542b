#include "mesh/control/controller.hpp"

#include <climits>

#include "base/core/random.hpp"
#include "mesh/allocation/name_hash.hpp"
#include "mesh/control/allocation_agent.hpp"
#include "mesh/control/message_codec.hpp"
#include "mesh/control/usage_exchange.hpp"

namespace crossflow {
namespace {

/// Capacity estimates change without notice, so the links are read at least this often.
constexpr Duration kIdlePollInterval = 1s;
constexpr Duration kSendRetryInterval = 100ms;
/// A member ID is a node ID followed by this many random bits, and then takes four bytes in a fleet of 16,000.
constexpr int kMemberNonceBits = 14;

}  // namespace

struct Controller::State {
  ControlSettings settings;
  ControlInputs& inputs;
  std::uint64_t seed;
  TimePoint wake_time;
  MemberId member = MemberId{settings.id} << kMemberNonceBits | mix_bits(seed) >> (64 - kMemberNonceBits);
  ControlCounters counters{};
  ControlChannels channels{settings.port_count, wake_time};
  NeighborTable neighbors{settings, member, channels};
  DistanceVector ground_routes{RouteTarget::Ground, neighbors};
  DistanceVector uplink_routes{RouteTarget::Uplink, neighbors};
  std::optional<AllocationAgent> agent{};
  std::vector<std::pair<PortIndex, control::Message>> inbox{};  ///< For the parts that use `inputs`.
  std::map<PortIndex, TimePoint> usage_reply_times{};
  bool is_working_station = false;
  OptionalTime requested_time = wake_time;

  [[nodiscard]] bool reaches_store() const {
    return uplink_routes.get_distance().value_or(UINT_MAX) <= kStorelessDistance;
  }
  void request_poll(TimePoint time) {
    wake_time = std::min(wake_time, time);
    requested_time = get_earliest(requested_time, time);
  }
};

Controller::Controller(ControlSettings settings, ControlInputs& inputs, std::uint64_t seed, TimePoint now)
    : state_(new State{std::move(settings), inputs, seed, now}) {
  State& state = *state_;
  if (state.settings.role != Role::Satellite || !state.settings.has_allocation) return;
  state.agent.emplace(ControlContext{state.settings, state.member, hash_name(state.settings.domain), inputs,
                                     state.channels, state.neighbors, state.ground_routes, state.uplink_routes,
                                     state.counters});
}

Controller::~Controller() = default;

void Controller::add_port() {
  ++state_->settings.port_count;
  state_->channels.add_port();
  state_->neighbors.add_port();
  state_->ground_routes.add_port();
  state_->uplink_routes.add_port();
}

void Controller::handle_session_change(PortIndex port, TimePoint now) {
  state_->channels.reset_session(port);
  state_->neighbors.reset_session(port);
  state_->ground_routes.reset_session(port);
  state_->uplink_routes.reset_session(port);
  if (state_->agent) state_->agent->reset_session(port);
  state_->request_poll(now);
}

void Controller::handle_input_change(TimePoint now) { state_->request_poll(now); }

void Controller::handle_message(PortIndex port, ByteView message, TimePoint now) {
  State& state = *state_;
  ++state.counters.received_messages;
  // A message waits for the receiver's next poll.
  const Duration poll_wait = state.settings.poll_interval / 2;
  const Duration transit_time = std::max(state.neighbors.get_neighbors()[port].delay, poll_wait) + poll_wait;
  Result<std::optional<control::Message>> received = state.channels.receive_part(port, message, transit_time, now);
  if (!received) ++state.counters.malformed_messages;
  if (!received || !*received) return;
  control::Message& parsed = **received;
  state.neighbors.handle_message(port, parsed);
  if (parsed.has_ground_route()) state.ground_routes.handle_route(port, parsed.ground_route());
  if (parsed.has_uplink_route()) state.uplink_routes.handle_route(port, parsed.uplink_route());
  state.inbox.emplace_back(port, std::move(parsed));
  state.request_poll(now);
}

void Controller::poll(TimePoint now) {
  State& state = *state_;
  if (now < state.wake_time && !(state.agent && state.agent->has_solution())) return;
  const bool had_store_route = state.reaches_store();
  state.neighbors.poll(state.inputs, had_store_route, now);
  if (state.settings.role == Role::Station) {
    state.is_working_station = state.inputs.get_ground_capacity().is_positive();
  } else {
    if (state.agent) state.ground_routes.set_weight(state.agent->get_downlink_weight());
    state.ground_routes.poll(state.channels, now);
    state.uplink_routes.poll(state.channels, now);
  }
  for (auto& [port, message] : state.inbox) {
    relay_usage(port, state.is_working_station ? state.inputs.select_ground_port() : get_uplink_port(), state.neighbors,
                state.channels, message, state.usage_reply_times, now);
    if (state.agent) state.agent->handle_message(port, message, now);
  }
  state.inbox.clear();
  if (state.agent) state.agent->poll(now);

  const bool has_sent_all = state.channels.send_messages(state.inputs, state.counters, now);
  state.wake_time = now + kIdlePollInterval;
  state.requested_time.reset();
  if (state.reaches_store() != had_store_route &&
      std::ranges::any_of(state.neighbors.get_neighbors(), &ControlNeighbor::has_no_store))
    state.request_poll(now);
  if (!has_sent_all) state.request_poll(now + kSendRetryInterval);
  for (const OptionalTime wake_time :
       {state.neighbors.get_wake_time(), state.ground_routes.get_wake_time(), state.uplink_routes.get_wake_time(),
        state.agent ? state.agent->get_wake_time() : std::nullopt}) {
    if (wake_time) state.request_poll(*wake_time);
  }
}

OptionalTime Controller::get_wake_time() const { return state_->wake_time; }

OptionalTime Controller::get_standby_wake_time() const { return state_->requested_time; }

std::optional<unsigned> Controller::get_hop_distance() const {
  return state_->is_working_station ? 0 : state_->ground_routes.get_distance();
}

std::optional<unsigned> Controller::get_neighbor_distance(PortIndex port) const {
  return state_->ground_routes.get_neighbor_distance(port);
}

Rate Controller::get_route_rate(PortIndex port) const {
  return Rate::from_bytes_per_second(state_->ground_routes.get_route_rate(port));
}

double Controller::get_route_weight() const { return state_->ground_routes.get_route_weight(); }

std::optional<PortIndex> Controller::get_uplink_port() const { return state_->uplink_routes.get_parent_port(); }

Duration Controller::get_reaction_time() const { return state_->neighbors.get_max_reaction_time(); }

const ControlCounters& Controller::get_counters() const { return state_->counters; }

}  // namespace crossflow
