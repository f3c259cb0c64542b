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
  void add_ground_node(PortIndex port, NodeId node) { nodes_[port] = node; }
  void remove_port(PortIndex port) { nodes_.erase(port); }

  /// Returns nullopt if no ground node is reachable.
  [[nodiscard]] std::optional<PortIndex> select_port(GroundAddress address) const;

 private:
  std::map<PortIndex, NodeId> nodes_;
};

}  // namespace crossflow
