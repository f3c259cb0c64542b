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
/// Replaces kMaxQueueTime for a peer that a station bypasses.
constexpr Duration kMaxConfirmingQueueTime = 500ms;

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
  Peer& peer = position->second;
  peer.state = {static_cast<StoreState>(std::min<std::uint32_t>(report.store_state(), UINT8_MAX)),
                !report.has_no_store(), report.is_established(), report.is_leaving(), report.is_store_bound()};
  peer.observations = {{report.detected_terminals().begin(), report.detected_terminals().end()},
                       {report.bypassed_nodes().begin(), report.bypassed_nodes().end()}};
  peer.is_demoted = report.is_demoted();
  selector_.set_fault_level(port, static_cast<int>(peer.state.store_state));
  update_demotions();
}

void GroundPeers::handle_report(PortIndex port, const backhaul::StationReport& report) {
  directory_.handle_report(port, report);
  stations_[port] = {{report.detected_terminals().begin(), report.detected_terminals().end()},
                     {report.bypassed_nodes().begin(), report.bypassed_nodes().end()},
                     {report.delayed_nodes().begin(), report.delayed_nodes().end()}};
  update_demotions();
}

// Peers alone demote no node, because a slow link between two regions would make each demote the other.
void GroundPeers::update_demotions() {
  station_bypass_counts_.clear();
  for (const auto& [port, station] : stations_) {
    for (const NodeId node : station.bypassed_nodes) ++station_bypass_counts_[node];
  }
  demoted_nodes_.clear();
  // A demotion makes the sources send all segments again that the node has not stored, which one blocked station of
  // many does not justify.
  const std::size_t quorum = std::min(stations_.size(), std::max<std::size_t>(2, stations_.size() / 4));
  for (const auto& [node, station_count] : station_bypass_counts_) {
    const auto confirms_bypass = [this, id = node](const auto& entry) {
      return entry.second.observations.bypassed_nodes.contains(id) ||
             (entry.second.id == id && selector_.is_slow(entry.first));
    };
    if (station_count + (std::ranges::any_of(peers_, confirms_bypass) ? 1 : 0) >= quorum) demoted_nodes_.insert(node);
  }
  const bool is_demoted = demoted_nodes_.contains(ports_.get_identity().id);
  selector_.set_path_state(kOwnPort, is_demoted ? PathState::Demoted : PathState::Working);
}

void GroundPeers::remove_port(PortIndex port) {
  sent_reports_.erase(port);
  directory_.remove_port(port);
  selector_.remove_port(port);
  if (const auto entry = peers_.find(port); entry != peers_.end()) {
    while (!entry->second.queue.empty()) orphaned_batches_.push_back(entry->second.queue.pop());
    peers_.erase(entry);
  }
  stations_.erase(port);
  update_demotions();
}

std::optional<PortIndex> GroundPeers::find_owner(GroundAddress address) const {
  const std::optional<PortIndex> port = selector_.select_port(address);
  return port == kOwnPort ? std::nullopt : port;
}

bool GroundPeers::has_established_peer() const {
  return std::ranges::any_of(peers_, [](const auto& entry) { return entry.second.state.is_established; });
}

bool GroundPeers::has_successor() const {
  return std::ranges::any_of(peers_, [](const auto& entry) {
    return entry.second.state.store_state == StoreState::Working && !entry.second.state.is_leaving;
  });
}

std::vector<PortIndex> GroundPeers::find_terminal(TerminalId terminal, bool includes_peers) const {
  std::vector<PortIndex> ports;
  for (const auto& [port, station] : stations_) {
    if (station.detected_terminals.contains(terminal)) ports.push_back(port);
  }
  for (const auto& [port, peer] : peers_) {
    if (includes_peers && ports.empty() && peer.observations.detected_terminals.contains(terminal)) return {port};
  }
  return ports;
}

std::vector<RelayedBatch> GroundPeers::poll(TimePoint now) {
  wake_time_.reset();
  std::vector<RelayedBatch> batches = std::exchange(orphaned_batches_, {});
  for (auto& [port, peer] : peers_) {
    // Only a station can tell whether a node that waits for its store is slower than the others.
    const Duration queue_time = get_queue_time(peer.queue, now);
    if (station_bypass_counts_.contains(peer.id) ? queue_time > kMaxConfirmingQueueTime
                                                 : queue_time > kMaxQueueTime && !peer.state.is_store_bound)
      peer.bypass.start_bypass(now);
    PathState state = peer.bypass.get_path_state(ports_.get_status(port).is_mtu_black_hole, now);
    if (peer.is_demoted || demoted_nodes_.contains(peer.id)) state = std::max(state, PathState::Demoted);
    if (selector_.set_path_state(port, state)) update_demotions();
    if (peer.queue.empty()) continue;
    if (selector_.is_selectable(port)) {
      forwarded_symbols_ += send_queued_batches(peer.queue, ports_, port, now, wake_time_);
    } else {
      while (!peer.queue.empty()) batches.push_back(peer.queue.pop());
    }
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
  peer_report.set_is_store_bound(state.is_store_bound);
  peer_report.set_is_demoted(demoted_nodes_.contains(ports_.get_identity().id));
  backhaul::Message station_message = peer_message;
  peer_report.set_is_established(state.is_established);
  peer_report.set_store_state(static_cast<std::uint32_t>(state.store_state));
  peer_report.set_has_no_store(!state.has_usable_store);
  std::set<TerminalId> terminals;
  std::map<NodeId, int> delayed_station_counts;
  for (const auto& [port, station] : stations_) {
    terminals.insert(station.detected_terminals.begin(), station.detected_terminals.end());
    for (const NodeId node : station.delayed_nodes) ++delayed_station_counts[node];
  }
  peer_report.mutable_detected_terminals()->Add(terminals.begin(), terminals.end());

  backhaul::GroundReport& station_report = *station_message.mutable_ground_report();
  for (const auto& [port, peer] : peers_) {
    state.has_usable_store |= peer.state.has_usable_store;
    station_report.add_peers(peer.id);
    if (selector_.is_slow(port)) peer_report.add_bypassed_nodes(peer.id);
    // A delay that two stations see is at the node or its own access link, which a detour would load further.
    if (!selector_.is_selectable(port) || !ports_.get_status(port).is_usable || delayed_station_counts[peer.id] > 1 ||
        get_queue_time(peer.queue, now) > kMaxDetourQueueTime)
      station_report.add_congested_peers(peer.id);
  }
  station_report.set_peer_address(directory_.get_peer_address());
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
