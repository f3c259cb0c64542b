#include "node/ground/ground_relay.hpp"

#include <algorithm>
#include <iterator>

#include "base/wire/protobuf_bytes.hpp"
#include "mesh/forwarding/station_forwarder.hpp"
#include "node/common/port_set.hpp"
#include "node/ground/backhaul.pb.h"

namespace crossflow {
namespace {

/// Two ground nodes that relay to each other could wait for each other's credit. This timeout breaks the cycle.
constexpr Duration kMaxQueueTime = 2s;

}  // namespace

GroundRelay::GroundRelay(NodeId id, PortSet& ports) : id_(id), ports_(ports), stations_(ports.size()) {}

void GroundRelay::handle_report(PortIndex port, const backhaul::StationReport& report) {
  set_ground_nodes(port, {report.ground_nodes().begin(), report.ground_nodes().end()});
  stations_[port].detected_terminals = {report.detected_terminals().begin(), report.detected_terminals().end()};
  stations_[port].prefers_other_stores =
      !stations_[port].ground_nodes.contains(id_) && std::ranges::count(report.bypassed_ground_nodes(), id_) == 0;
}

void GroundRelay::remove_station(PortIndex port) {
  set_ground_nodes(port, {});
  stations_[port] = {};
}

void GroundRelay::set_ground_nodes(PortIndex port, std::set<NodeId> nodes) {
  for (const NodeId node : nodes) ++station_counts_[node];
  for (const NodeId node : stations_[port].ground_nodes) {
    if (--station_counts_[node] == 0) station_counts_.erase(node);
  }
  stations_[port].ground_nodes = std::move(nodes);
}

std::optional<NodeId> GroundRelay::find_missed_owner(PortIndex arrival_port, GroundAddress address) const {
  const std::set<NodeId>& reached_nodes = stations_[arrival_port].ground_nodes;
  if (reached_nodes.size() == station_counts_.size()) return std::nullopt;
  // Only a strictly healthier node takes this node's files, so two nodes never yield to each other.
  const auto get_score = [&](const auto& entry) {
    const bool is_healthier = std::ranges::any_of(stations_, [&](const Station& station) {
      return station.prefers_other_stores && station.ground_nodes.contains(entry.first);
    });
    return std::pair(is_healthier, score_ground_node(entry.first, address));
  };
  const NodeId owner = std::ranges::max_element(station_counts_, {}, get_score)->first;
  return owner == id_ || reached_nodes.contains(owner) ? std::nullopt : std::optional(owner);
}

std::optional<PortIndex> GroundRelay::find_station(NodeId owner) const {
  for (PortIndex port = 0; port < stations_.size(); ++port) {
    if (stations_[port].ground_nodes.contains(owner) && ports_.get_status(port).is_usable) return port;
  }
  return std::nullopt;
}

std::vector<RelayedBatch> GroundRelay::poll(TimePoint now) {
  wake_time_.reset();
  std::vector<RelayedBatch> expired_batches;
  for (auto& [owner, queue] : queues_) {
    for (PortIndex port = 0; port < stations_.size() && !queue.empty(); ++port) {
      if (!stations_[port].ground_nodes.contains(owner)) continue;
      request_credit(port, now);
      relayed_symbols_ += send_queued_batches(queue, ports_, port, now, wake_time_);
    }
    if (!station_counts_.contains(owner)) {
      while (!queue.empty()) expired_batches.push_back(queue.pop());
    } else if (now >= next_expiry_time_) {
      std::ranges::move(queue.extract_arrived_before(now - kMaxQueueTime), std::back_inserter(expired_batches));
    }
  }
  if (now >= next_expiry_time_) next_expiry_time_ = now + kMaxQueueTime / 4;
  std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
  if (!queues_.empty()) wake_time_ = get_earliest(wake_time_, next_expiry_time_);
  return expired_batches;
}

void GroundRelay::request_credit(PortIndex port, TimePoint now) {
  if (stations_[port].has_credit_request) return;
  backhaul::Message message;
  message.mutable_credit_request();
  stations_[port].has_credit_request =
      ports_.get_link(port).send_message(MessageChannel::Backhaul, encode_protobuf(message), now);
}

}  // namespace crossflow
