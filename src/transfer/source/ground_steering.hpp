// Keeps a source's new streams away from slow ground nodes (journal/slow-ground-nodes.md).
#pragma once

#include <utility>
#include <vector>

#include "base/core/time.hpp"
#include "base/wire/ground_message.hpp"

namespace crossflow {

namespace status_format {
class GroundWeights;
}

/// An address starts a fixed sequence of hashing keys. A stream takes the first key that the weight of its ground node
/// accepts. The result is an ordinary key, so every station maps it to the same node, whatever its own weights are.
class GroundSteering {
 public:
  void set_weights(const status_format::GroundWeights& weights, TimePoint now);

  /// Returns a node's ID unchanged. Small files use the squares of the weights, which leaves it mostly to large ones
  /// to find out whether a node has recovered.
  [[nodiscard]] GroundAddress steer_address(GroundAddress address, bool is_small_file, TimePoint now) const;
  /// Returns the keys, one for each node, to which an earlier process has most likely steered `address`.
  [[nodiscard]] std::vector<GroundAddress> list_likely_addresses(GroundAddress address, TimePoint now) const;
  /// True if `address` belongs to a node without weight.
  [[nodiscard]] bool is_avoided(GroundAddress address, TimePoint now) const;
  /// As is_avoided(), if `reporter` has answered instead of that node.
  [[nodiscard]] bool is_owner_replaced(GroundAddress address, NodeId reporter, TimePoint now) const;

 private:
  using Weight = std::pair<NodeId, std::uint32_t>;  ///< In percent.

  [[nodiscard]] const Weight& find_owner(GroundAddress address) const;

  std::vector<Weight> weights_;
  TimePoint expiry_time_ = TimePoint::min();  ///< In the past while `weights_` is empty.
};

}  // namespace crossflow
