#include "mesh/control/neighbor_table.hpp"

#include <utility>

#include "mesh/control/message_codec.hpp"
#include "mesh/control/state_codec.hpp"

namespace crossflow {
namespace {

/// A link that is unusable for less than this stays in routes and reports.
constexpr Duration kFadeTimeout = 100ms;
/// A link counts as one with fades while two outages have ended within this time. One may have been a failure.
constexpr Duration kFadeHistoryDuration = 60s;
/// About twice the noise of a capacity estimate.
constexpr double kCapacityTolerance = 0.04;
/// A smaller error is corrected once it has lasted for kMaxCapacityErrorDuration, because a share can be a few percent.
constexpr double kLastingCapacityTolerance = 0.01;
constexpr Duration kMaxCapacityErrorDuration = 3s;

}  // namespace

NeighborTable::NeighborTable(const ControlSettings& settings, MemberId member, ControlChannels& channels)
    : settings_(settings),
      member_(member),
      channels_(channels),
      sessions_(settings.port_count),
      neighbors_(settings.port_count) {}

void NeighborTable::reset_session(PortIndex port) {
  sessions_[port] = {};
  neighbors_[port] = {};
}

void NeighborTable::handle_message(PortIndex port, const control::Message& message) {
  Session& session = sessions_[port];
  if (message.has_member()) session.member = message.member();
  if (message.has_capacity()) session.peer_capacity = decode_magnitude(message.capacity());
  if (message.has_backhaul_ratio()) session.backhaul_ratio = decode_magnitude(message.backhaul_ratio());
  if (message.has_has_no_store()) session.has_no_store = message.has_no_store();
  if (message.has_backhaul_claim()) session.backhaul_user.claim = decode_claim(message.backhaul_claim());
}

void NeighborTable::poll(ControlInputs& inputs, bool reaches_store, TimePoint now) {
  wake_time_.reset();
  max_round_trip_ = {};
  for (PortIndex port = 0; port < sessions_.size(); ++port) {
    const std::optional<NeighborLink> link = inputs.get_link(port);
    if (!link || link->peer_role == Role::Ground || sessions_[port].member == member_) {
      neighbors_[port] = {.is_ground_node = link && link->peer_role == Role::Ground};
      continue;
    }
    Session& session = sessions_[port];
    update_capacity(session, *link, now);
    if (settings_.role == Role::Satellite) advertise_link(port);
    const bool is_station = link->peer_role == Role::Station;
    double ratio = is_station ? session.backhaul_ratio.value_or(link->is_one_way ? 1 : 0) : 1;
    const bool has_no_store = is_station && session.has_no_store && session.capacity * ratio > 0;
    if (has_no_store && reaches_store) ratio = 0;
    neighbors_[port] = {
        .member = is_station ? std::nullopt : session.member,
        .has_session = true,
        .is_station = is_station,
        .is_one_way = link->is_one_way,
        .has_backhaul_ratio = session.backhaul_ratio.has_value(),
        .is_active = session.capacity * ratio > 0 && (is_station || (session.member && session.peer_capacity > 0)),
        .has_no_store = has_no_store,
        .has_fades = now < session.recovery_times[0] + kFadeHistoryDuration,
        .capacity = session.capacity * ratio,
        .peer_capacity = session.peer_capacity,
        .delay = link->round_trip / 2,
        .planned_end = link->planned_end};
    max_round_trip_ = std::max(max_round_trip_, link->round_trip + 2 * settings_.poll_interval);
  }
  if (settings_.role == Role::Station)
    advertise_backhaul(inputs.get_ground_capacity().to_bytes_per_second(), inputs.has_no_store(), now);
}

void NeighborTable::update_capacity(Session& session, const NeighborLink& link, TimePoint now) {
  if (link.is_usable) {
    if (std::exchange(session.has_been_usable, true) && session.fade_deadline)
      session.recovery_times = {session.recovery_times[1], now};
    session.fade_deadline.reset();
    const BytesPerSecond capacity = link.capacity.to_bytes_per_second();
    const bool is_error_lasting = now >= session.capacity_match_time + kMaxCapacityErrorDuration;
    const double tolerance = is_error_lasting ? kLastingCapacityTolerance : kCapacityTolerance;
    if (differs_relatively(session.capacity, capacity, tolerance)) session.capacity = capacity;
    if (!differs_relatively(session.capacity, capacity, kLastingCapacityTolerance)) session.capacity_match_time = now;
    return;
  }
  if (!session.fade_deadline) session.fade_deadline = now + kFadeTimeout;
  if (now >= *session.fade_deadline) {
    session.capacity = 0;
  } else {
    wake_time_ = get_earliest(wake_time_, session.fade_deadline);
  }
}

void NeighborTable::advertise_link(PortIndex port) {
  Session& session = sessions_[port];
  if (!session.sent_capacity) channels_.get_message(port).set_member(member_);
  if (std::exchange(session.sent_capacity, session.capacity) != session.capacity)
    channels_.get_message(port).set_capacity(encode_magnitude(session.capacity));
}

void NeighborTable::advertise_backhaul(BytesPerSecond ground_capacity, bool has_no_store, TimePoint now) {
  std::vector<BackhaulUser*> users;
  max_reaction_time_ = {};
  for (Session& session : sessions_) {
    // A session outlives its contact, and its satellite cannot withdraw the capacity then.
    session.backhaul_user.capacity = !session.fade_deadline || session.capacity > 0 ? session.peer_capacity : 0;
    users.push_back(&session.backhaul_user);
    if (const std::optional<BackhaulClaim>& claim = session.backhaul_user.claim)
      max_reaction_time_ = std::max(max_reaction_time_, claim->reaction_time);
  }
  divide_backhaul(users, ground_capacity, now - std::exchange(division_time_, now).value_or(now));
  for (PortIndex port = 0; port < sessions_.size(); ++port) {
    const double ratio = sessions_[port].backhaul_user.ratio;
    std::optional<double>& sent_ratio = sessions_[port].sent_backhaul_ratio;
    if (!neighbors_[port].has_session || channels_.is_congested(port)) continue;
    if (std::exchange(sessions_[port].has_no_store, has_no_store) != has_no_store)
      channels_.get_message(port).set_has_no_store(has_no_store);
    if (sent_ratio && !differs_relatively(*sent_ratio, ratio, kCapacityTolerance)) continue;
    sent_ratio = ratio;
    channels_.get_message(port).set_backhaul_ratio(encode_magnitude(ratio));
  }
}

}  // namespace crossflow
