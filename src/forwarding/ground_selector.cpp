#include "forwarding/ground_selector.hpp"

#include "base/random.hpp"

namespace crossflow {

std::optional<PortIndex> GroundSelector::select_port(GroundAddress address) const {
  std::optional<PortIndex> best_port;
  std::uint64_t best_score = 0;
  for (const auto& [port, node] : nodes_) {
    if (address.is_node_id && address.value == node) return port;
    const std::uint64_t score = derive_seed(node, address.value);
    if (score >= best_score) {
      best_score = score;
      best_port = port;
    }
  }
  return best_port;
}

}  // namespace crossflow
