#include "mesh/forwarding/ground_selector.hpp"

#include <tuple>

#include "base/core/random.hpp"

namespace crossflow {

std::pair<bool, std::uint64_t> score_ground_node(NodeId node, GroundAddress address) {
  return {address.is_node_id && address.value == node, derive_seed(node, address.value)};
}

void BypassTimer::start_bypass(TimePoint now) {
  if (now < end_time_) return;
  if (now > end_time_ + kMaxDuration) backoff_.reset_delay();
  end_time_ = now + backoff_.take_delay();
}

PathState BypassTimer::get_path_state(bool is_blocked, TimePoint now) const {
  if (is_blocked) return PathState::Blocked;
  return now < end_time_ ? PathState::Slow : PathState::Working;
}

std::optional<PortIndex> GroundSelector::select_port(GroundAddress address) const {
  std::optional<PortIndex> best_port;
  std::tuple<bool, int, int, std::pair<bool, std::uint64_t>> best_score;
  for (const auto& [port, node] : nodes_) {
    const std::tuple score(node.path_state != PathState::Blocked, -node.fault_level, -static_cast<int>(node.path_state),
                           score_ground_node(node.id, address));
    if (!best_port || score >= best_score) {
      best_score = score;
      best_port = port;
    }
  }
  return best_port;
}

}  // namespace crossflow
