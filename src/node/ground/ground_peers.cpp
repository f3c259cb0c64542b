#include "node/ground/ground_peers.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/wire/protobuf_bytes.hpp"
#include "mesh/forwarding/station_forwarder.hpp"
#include "node/common/port_set.hpp"
#include "node/ground/backhaul.pb.h"

namespace crossflow {
namespace {

constexpr PortIndex kOwnPort = std::numeric_limits<PortIndex>::max();
/// Stations send no detours for a peer whose batches wait this long, and this node bypasses it after the second time.
constexpr Duration kMaxDetourQueueTime = 100ms;
constexpr Duration kMaxQueueTime = 2s;

Duration get_queue_time(const RelayQueue& queue, TimePoint now) {
  return queue.empty() ? Duration() : now - queue.front().arrival_time;
}

}  // namespace

GroundPeers::GroundPeers(const BackhaulSettings& settings, PortSet& ports)
    : ports_(ports), directory_(settings, ports) {
  selector_.add_ground_node(kOwnPort, ports.get_identity().id);
}

void GroundPeers::handle_report(PortIndex port, const backhaul::GroundReport& report) {
  const NodeId id = ports_.get_status(port).peer->id;
  // A node with the same ID is a clone, which the node registry reports.
  if (id == ports_.get_identity().id) return;
  directory_.handle_report(port, report);
  const auto [position, is_new] = peers_.try_emplace(port, Peer{id});
  if (is_new) selector_.add_ground_node(port, id);
  position->second.state = {static_cast<StoreState>(std::min<std::uint32_t>(report.store_state(), UINT8_MAX)),
                            !report.has_no_store(),
                            {report.detected_terminals().begin(), report.detected_terminals().end()},
                            report.is_established(),
                            report.is_leaving()};
  selector_.set_fault_level(port, static_cast<int>(position->second.state.store_state));
}

void GroundPeers::remove_port(PortIndex port) {
  sent_reports_.erase(port);
  directory_.remove_port(port);
  selector_.remove_port(port);
  auto entry = peers_.extract(port);
  while (entry && !entry.mapped().queue.empty()) orphaned_batches_.push_back(entry.mapped().queue.pop());
}

std::optional<PortIndex> GroundPeers::find_owner(GroundAddress address) const {
  const std::optional<PortIndex> port = selector_.select_port(address);
  return port == kOwnPort ? std::nullopt : port;
}

bool GroundPeers::has_peer(NodeId node) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) { return entry.second.id == node; });
}

bool GroundPeers::has_established_peer() const {
  return std::ranges::any_of(peers_, [](const auto& entry) { return entry.second.state.is_established; });
}

bool GroundPeers::has_successor() const {
  return std::ranges::any_of(peers_, [](const auto& entry) {
    return entry.second.state.store_state == StoreState::Working && !entry.second.state.is_leaving;
  });
}

std::optional<PortIndex> GroundPeers::find_terminal(TerminalId terminal) const {
  for (const auto& [port, peer] : peers_) {
    if (peer.state.detected_terminals.contains(terminal)) return port;
  }
  return std::nullopt;
}

std::vector<RelayedBatch> GroundPeers::poll(TimePoint now) {
  wake_time_.reset();
  std::vector<RelayedBatch> batches = std::exchange(orphaned_batches_, {});
  for (auto& [port, peer] : peers_) {
    forwarded_symbols_ += send_queued_batches(peer.queue, ports_, port, now, wake_time_);
    if (get_queue_time(peer.queue, now) > kMaxQueueTime) peer.bypass.start_bypass(now);
    selector_.set_path_state(port, peer.bypass.get_path_state(ports_.get_status(port).is_mtu_black_hole, now));
    if (peer.queue.empty() || selector_.is_selectable(port)) continue;
    while (!peer.queue.empty()) batches.push_back(peer.queue.pop());
  }
  // They wait anew, so that the next owner is not bypassed for the time that this one has cost.
  for (RelayedBatch& entry : batches) entry.arrival_time = now;
  if (!batches.empty()) wake_time_ = now;
  return batches;
}

void GroundPeers::report_state(GroundState state, TimePoint now) {
  selector_.set_fault_level(kOwnPort, static_cast<int>(state.store_state));
  backhaul::Message peer_message;
  backhaul::GroundReport& peer_report = *peer_message.mutable_ground_report();
  directory_.write_records(peer_report);
  peer_report.set_is_leaving(state.is_leaving);
  backhaul::Message station_message = peer_message;
  peer_report.set_is_established(state.is_established);
  peer_report.set_store_state(static_cast<std::uint32_t>(state.store_state));
  peer_report.set_has_no_store(!state.has_usable_store);
  peer_report.mutable_detected_terminals()->Add(state.detected_terminals.begin(), state.detected_terminals.end());

  backhaul::GroundReport& station_report = *station_message.mutable_ground_report();
  for (const auto& [port, peer] : peers_) {
    state.has_usable_store |= peer.state.has_usable_store;
    station_report.add_peers(peer.id);
    if (!selector_.is_selectable(port) || !ports_.get_status(port).is_usable ||
        get_queue_time(peer.queue, now) > kMaxDetourQueueTime)
      station_report.add_congested_peers(peer.id);
  }
  station_report.set_has_no_store(!state.has_usable_store);

  const Bytes encoded_for_peer = encode_protobuf(peer_message);
  const Bytes encoded_for_station = encode_protobuf(station_message);
  for (PortIndex port = 0; port < ports_.size(); ++port) {
    const LinkStatus& status = ports_.get_status(port);
    if (!status.peer || (status.features & kBackhaulFeature) == 0) continue;
    const Bytes& encoded = status.peer->role == Role::Ground ? encoded_for_peer : encoded_for_station;
    if (sent_reports_[port] != encoded && ports_.get_link(port).send_message(MessageChannel::Backhaul, encoded, now))
      sent_reports_[port] = encoded;
  }
}

}  // namespace crossflow
