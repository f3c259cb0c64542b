#include "prices/neighbor_view.hpp"

#include "control/message_codec.hpp"

namespace crossflow::prices {

void NeighborView::handle_message(PortIndex port, const proto::Message& message) {
  if (message.has_domain()) neighbors_[port].is_in_domain = message.domain() == settings_.domain;
}

bool NeighborView::update_neighbors(PriceInputs& inputs) {
  bool has_changed = false;
  for (PortIndex port = 0; port < neighbors_.size(); ++port) {
    const ControlNeighbor& entry = table_.get_neighbors()[port];
    const PeerLink link = inputs.get_peer_link(port).value_or(PeerLink{});
    PriceNeighbor& neighbor = neighbors_[port];
    neighbor.id = link.peer;
    neighbor.has_session = entry.has_session && link.peer != settings_.id;
    neighbor.is_station = entry.is_station;
    const bool is_active = entry.is_active && neighbor.has_session;
    has_changed |= std::exchange(neighbor.is_usable, link.is_usable) != link.is_usable;
    has_changed |= std::exchange(neighbor.is_active, is_active) != is_active;
    const std::pair capacities(entry.capacity, entry.is_station ? entry.capacity : entry.peer_capacity);
    if (std::exchange(sessions_[port].table_capacities, capacities) == capacities) continue;
    // Rounded as on the wire, because both ends must derive the same ADMM penalty.
    neighbor.capacity = {round_to_magnitude(capacities.first), round_to_magnitude(capacities.second)};
    has_changed = true;
  }
  return has_changed;
}

void NeighborView::advertise_domain(ControlOutbox& outbox) {
  for (PortIndex port = 0; port < neighbors_.size(); ++port) {
    if (!neighbors_[port].has_session || neighbors_[port].is_station) continue;
    if (!std::exchange(sessions_[port].has_sent_domain, true)) outbox.get_message(port).set_domain(settings_.domain);
  }
}

}  // namespace crossflow::prices
