#include "forwarding/ground_selector.hpp"

#include <algorithm>
#include <tuple>

#include "base/random.hpp"

namespace crossflow {

std::pair<bool, std::uint64_t> score_ground_node(NodeId node, GroundAddress address) {
  return {address.is_node_id && address.value == node, derive_seed(node, address.value)};
}

std::optional<PortIndex> GroundSelector::select_port(GroundAddress address, bool may_relay) const {
  std::optional<PortIndex> best_port;
  using NodeScore = std::pair<bool, std::uint64_t>;
  std::tuple<bool, int, bool, NodeScore, NodeScore> best_score;
  for (const auto& [port, node] : nodes_) {
    const NodeScore own_score = score_ground_node(node.id, address);
    NodeScore owner_score = own_score;
    for (const NodeId target : node.relay_targets) {
      if (may_relay && !has_ground_node(target))
        owner_score = std::max(owner_score, score_ground_node(target, address));
    }
    const std::tuple score(node.path_state != PathState::Blocked, -node.fault_level, node.path_state != PathState::Slow,
                           owner_score, own_score);
    if (!best_port || score >= best_score) {
      best_score = score;
      best_port = port;
    }
  }
  return best_port;
}

bool GroundSelector::has_ground_node(NodeId id) const {
  return std::ranges::any_of(nodes_, [id](const auto& entry) { return entry.second.id == id; });
}

}  // namespace crossflow
