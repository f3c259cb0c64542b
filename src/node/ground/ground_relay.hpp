// Passes on, through a station, what belongs to a ground node that has no link to this one
// (journal/partial-backhaul.md).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "mesh/forwarding/relay_queue.hpp"
#include "node/common/return_tunnel.hpp"

namespace crossflow {

namespace backhaul {
class StationReport;
}

class PortSet;

/// The owner of an address is its best ground node among all that any of this node's stations reach. Traffic for
/// another owner leaves through a station that reaches it, and that station's own choice is then the same node. A
/// station's choice is never overruled if it reaches the owner, so nothing circulates. While a station avoids this node
/// for the state of its stores, only that station's healthier nodes are owners.
class GroundRelay {
 public:
  GroundRelay(NodeId id, PortSet& ports);

  void add_port() { stations_.emplace_back(); }
  void handle_report(PortIndex port, const backhaul::StationReport& report);
  /// Call it when a session starts or ends. Calls no link.
  void remove_station(PortIndex port);

  /// Returns the owner of `address`, if that is another node and the station at `arrival_port` does not reach it.
  [[nodiscard]] std::optional<NodeId> find_missed_owner(PortIndex arrival_port, GroundAddress address) const;
  [[nodiscard]] std::optional<PortIndex> find_station(NodeId owner) const;
  [[nodiscard]] const std::set<TerminalId>& get_detected_terminals(PortIndex port) const {
    return stations_[port].detected_terminals;
  }

  /// The batch keeps its credit until it leaves. Calls no link.
  void enqueue_batch(NodeId owner, RelayedBatch entry) { queues_[owner].push(std::move(entry)); }
  /// Starts the handoffs that the links allow. Returns the batches that have waited too long, for this node to decode.
  std::vector<RelayedBatch> poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return wake_time_; }
  [[nodiscard]] std::uint64_t get_relayed_symbols() const { return relayed_symbols_; }

 private:
  struct Station {
    std::set<NodeId> ground_nodes;
    std::set<TerminalId> detected_terminals;
    bool prefers_other_stores = false;  ///< Its ground_nodes have stores in a better state than this node.
    bool has_credit_request = false;
  };

  void set_ground_nodes(PortIndex port, std::set<NodeId> nodes);
  void request_credit(PortIndex port, TimePoint now);

  NodeId id_;
  PortSet& ports_;
  std::vector<Station> stations_;                 ///< By port.
  std::map<NodeId, std::size_t> station_counts_;  ///< For each ground node that any station reaches.
  std::map<NodeId, RelayQueue> queues_;           ///< By owner.
  TimePoint next_expiry_time_;
  OptionalTime wake_time_;
  std::uint64_t relayed_symbols_ = 0;
};

}  // namespace crossflow
