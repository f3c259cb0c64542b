// A station's choice of ground node.
#pragma once

#include <map>
#include <optional>

#include "wire/ground_message.hpp"

namespace crossflow {

/// Rendezvous hashing: stations that reach the same ground nodes agree without communicating, and the loss of a ground
/// node moves only that node's keys.
class GroundSelector {
 public:
  void add_ground_node(PortIndex port, NodeId node) { nodes_[port] = {node}; }
  void remove_port(PortIndex port) { nodes_.erase(port); }
  [[nodiscard]] bool has_port(PortIndex port) const { return nodes_.contains(port); }
  /// A stalled node is selected only if all are stalled, even by its own ID. Requires has_port().
  void set_stalled(PortIndex port, bool is_stalled) { nodes_.at(port).is_stalled = is_stalled; }

  /// Returns nullopt if no ground node is reachable.
  [[nodiscard]] std::optional<PortIndex> select_port(GroundAddress address) const;

 private:
  struct Candidate {
    NodeId id = 0;
    bool is_stalled = false;
  };

  std::map<PortIndex, Candidate> nodes_;
};

}  // namespace crossflow
