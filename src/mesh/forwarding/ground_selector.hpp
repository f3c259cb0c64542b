// A station's choice of ground node.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "base/core/backoff.hpp"
#include "base/core/port_map.hpp"
#include "base/wire/ground_message.hpp"

namespace crossflow {

/// `address` belongs to the candidate ground node with the highest score.
std::pair<bool, std::uint64_t> score_ground_node(NodeId node, GroundAddress address);

/// Orders the nodes of one fault level. Others bypass a demoted node, and the selector's owner bypasses a slow one. A
/// blocked path carries no data, and ranks below all fault levels.
enum class PathState : std::uint8_t { Working, Demoted, Slow, Blocked };

/// Treats a slow ground node as failed for a time that grows while this recurs. Only data shows that it has recovered.
class BypassTimer {
 public:
  /// Has no effect during a bypass.
  void start_bypass(TimePoint now);
  [[nodiscard]] PathState get_path_state(bool is_blocked, TimePoint now) const;

 private:
  static constexpr Duration kMaxDuration = 5min;

  Backoff backoff_{10s, kMaxDuration, /*factor=*/4};
  TimePoint end_time_ = TimePoint::min();
};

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

  /// Returns nullopt if no ground node is reachable.
  [[nodiscard]] std::optional<PortIndex> select_port(GroundAddress address) const;
  /// Returns whether select_port() can return `port`.
  [[nodiscard]] bool is_selectable(PortIndex port) const {
    return has_port(port) && select_port({nodes_.at(port).id, /*is_node_id=*/true}) == port;
  }
  [[nodiscard]] bool is_slow(PortIndex port) const {
    return has_port(port) && nodes_.at(port).path_state == PathState::Slow;
  }

 private:
  struct Candidate {
    NodeId id = 0;
    int fault_level = 0;
    PathState path_state = PathState::Working;
  };

  PortMap<Candidate> nodes_;
};

}  // namespace crossflow
