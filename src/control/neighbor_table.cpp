#include "control/neighbor_table.hpp"

#include "control/message_codec.hpp"

namespace crossflow {
namespace {

/// A link that is unusable for less than this stays in routes and reports.
constexpr Duration kFadeTimeout = 100ms;
constexpr double kCapacityTolerance = 0.05;

}  // namespace

NeighborTable::NeighborTable(const ControlSettings& settings)
    : settings_(settings), sessions_(settings.port_count), neighbors_(settings.port_count) {}

void NeighborTable::reset_session(PortIndex port) { sessions_[port] = {}; }

void NeighborTable::handle_message(PortIndex port, const control::Message& message) {
  Session& session = sessions_[port];
  if (message.has_domain()) session.is_in_domain = message.domain() == settings_.domain;
  if (message.has_capacity()) session.peer_capacity = decode_magnitude(message.capacity());
  if (message.has_backhaul_ratio()) session.backhaul_ratio = decode_magnitude(message.backhaul_ratio());
}

void NeighborTable::poll(ControlInputs& inputs, ControlOutbox& outbox, TimePoint now) {
  wake_time_.reset();
  max_round_trip_ = {};
  for (PortIndex port = 0; port < sessions_.size(); ++port) {
    const std::optional<NeighborLink> link = inputs.get_link(port);
    if (!link || link->peer_role == Role::Ground || link->peer == settings_.id) {
      neighbors_[port] = {};
      continue;
    }
    Session& session = sessions_[port];
    update_capacity(session, *link, now);
    advertise_link(port, outbox);
    const bool is_station = link->peer_role == Role::Station;
    const BytesPerSecond downlink_capacity =
        session.capacity * session.backhaul_ratio.value_or(link->is_one_way ? 1 : 0);
    const LinkCapacity capacity = is_station ? LinkCapacity{downlink_capacity, downlink_capacity}
                                             : LinkCapacity{session.capacity, session.peer_capacity};
    neighbors_[port] = {.id = link->peer,
                        .has_session = true,
                        .is_station = is_station,
                        .is_one_way = link->is_one_way,
                        .is_in_domain = session.is_in_domain && !is_station,
                        .is_usable = link->is_usable,
                        .is_active = capacity.outward > 0 && capacity.inward > 0,
                        .capacity = capacity};
    max_round_trip_ = std::max(max_round_trip_, link->round_trip + 2 * settings_.poll_interval);
  }
  if (settings_.role == Role::Station) advertise_backhaul(inputs.get_ground_capacity(), outbox);
}

void NeighborTable::update_capacity(Session& session, const NeighborLink& link, TimePoint now) {
  if (link.is_usable) {
    session.fade_deadline.reset();
    if (differs_relatively(session.capacity, link.capacity, kCapacityTolerance)) {
      // Rounded as on the wire, because both ends must derive the same ADMM penalty.
      session.capacity = decode_magnitude(encode_magnitude(link.capacity));
    }
    return;
  }
  if (!session.fade_deadline) session.fade_deadline = now + kFadeTimeout;
  if (now >= *session.fade_deadline) {
    session.capacity = 0;
  } else {
    wake_time_ = get_earliest(wake_time_, session.fade_deadline);
  }
}

void NeighborTable::advertise_link(PortIndex port, ControlOutbox& outbox) {
  Session& session = sessions_[port];
  if (settings_.role != Role::Satellite) return;
  if (!std::exchange(session.sent.has_domain, true)) outbox.get_message(port).set_domain(settings_.domain);
  if (std::exchange(session.sent.capacity, session.capacity) != session.capacity) {
    outbox.get_message(port).set_capacity(encode_magnitude(session.capacity));
  }
}

void NeighborTable::advertise_backhaul(BytesPerSecond ground_capacity, ControlOutbox& outbox) {
  BytesPerSecond downlink_capacity = 0;
  for (const Session& session : sessions_) downlink_capacity += session.peer_capacity;
  const double ratio = ground_capacity > 0 ? ground_capacity / std::max(ground_capacity, downlink_capacity) : 0;
  for (PortIndex port = 0; port < sessions_.size(); ++port) {
    std::optional<double>& sent_ratio = sessions_[port].sent.backhaul_ratio;
    if (!neighbors_[port].has_session) continue;
    if (sent_ratio && !differs_relatively(*sent_ratio, ratio, kCapacityTolerance)) continue;
    sent_ratio = ratio;
    outbox.get_message(port).set_backhaul_ratio(encode_magnitude(ratio));
  }
}

}  // namespace crossflow
