// A station's choice of ground node.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "wire/ground_message.hpp"

namespace crossflow {

/// `address` belongs to the candidate ground node with the highest score.
std::pair<bool, std::uint64_t> score_ground_node(NodeId node, GroundAddress address);

/// A slow path ranks below the others of its fault level. A blocked one carries no data, and ranks below all.
enum class PathState : std::uint8_t { Working, Slow, Blocked };

/// Rendezvous hashing: stations that reach the same ground nodes agree without communicating, and the loss of a ground
/// node moves only that node's keys.
class GroundSelector {
 public:
  void add_ground_node(PortIndex port, NodeId node) { nodes_[port] = {node}; }
  void remove_port(PortIndex port) { nodes_.erase(port); }
  [[nodiscard]] bool has_port(PortIndex port) const { return nodes_.contains(port); }
  /// A node is selected only if none has a lower level, even by its own ID. Requires has_port().
  void set_fault_level(PortIndex port, int fault_level) { nodes_.at(port).fault_level = fault_level; }
  /// Returns whether the state has changed. Requires has_port().
  bool set_path_state(PortIndex port, PathState state) {
    return std::exchange(nodes_.at(port).path_state, state) != state;
  }

  /// Records the ground nodes to which that of `port` relays through other stations. Requires has_port().
  void set_relay_targets(PortIndex port, std::vector<NodeId> nodes) {
    nodes_.at(port).relay_targets = std::move(nodes);
  }

  /// Returns nullopt if no ground node is reachable. With `may_relay`, a node also stands for its relay targets that
  /// this station does not reach.
  [[nodiscard]] std::optional<PortIndex> select_port(GroundAddress address, bool may_relay = false) const;
  /// Only traffic from a satellite may take a relay, so no two ground nodes return it to each other.
  [[nodiscard]] std::optional<PortIndex> select_next_port(GroundAddress address, PortIndex arrival_port) const {
    return select_port(address, /*may_relay=*/!has_port(arrival_port));
  }
  /// Returns whether select_port() can return `port`.
  [[nodiscard]] bool is_selectable(PortIndex port) const {
    return has_port(port) && select_port({nodes_.at(port).id, /*is_node_id=*/true}) == port;
  }
  /// Returns whether `port` has a higher fault level than the selectable nodes.
  [[nodiscard]] bool is_outranked(PortIndex port) const {
    return has_port(port) && nodes_.at(port).fault_level > nodes_.at(select_port({}).value_or(port)).fault_level;
  }

 private:
  struct Candidate {
    NodeId id = 0;
    int fault_level = 0;
    PathState path_state = PathState::Working;
    std::vector<NodeId> relay_targets{};
  };

  [[nodiscard]] bool has_ground_node(NodeId id) const;

  std::map<PortIndex, Candidate> nodes_;
};

}  // namespace crossflow
