#include "forwarding/ground_selector.hpp"

#include <tuple>

#include "base/random.hpp"

namespace crossflow {

std::optional<PortIndex> GroundSelector::select_port(GroundAddress address) const {
  std::optional<PortIndex> best_port;
  std::tuple<int, bool, std::uint64_t> best_score;
  for (const auto& [port, node] : nodes_) {
    const bool is_addressed = address.is_node_id && address.value == node.id;
    const std::tuple score(-node.fault_level, is_addressed, derive_seed(node.id, address.value));
    if (!best_port || score >= best_score) {
      best_score = score;
      best_port = port;
    }
  }
  return best_port;
}

}  // namespace crossflow
