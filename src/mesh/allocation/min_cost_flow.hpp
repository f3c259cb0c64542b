// A minimum-cost circulation, solved in integers by the network simplex method.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/core/units.hpp"

namespace crossflow {

/// An arc's part in a basis. The value is the sign of the change that its flow can make by entering the tree.
enum class ArcState : std::int8_t { Saturated = -1, InTree = 0, Empty = 1 };

struct FlowArc {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  BytesPerSecond capacity = 0;  ///< Rounded up to a whole number.
  std::int64_t cost = 0;        ///< Only cycles of negative cost carry flow. The magnitude must be below 2^32.
  /// A guess of the optimum. Any guess is valid, and a good one saves pivots.
  ArcState initial_state = ArcState::Empty;
};

struct Circulation {
  std::vector<BytesPerSecond> flows;  ///< By arc.
  std::uint64_t pivot_count = 0;
};

/// `root` should be the vertex with the most arcs.
Circulation solve_circulation(std::size_t vertex_count, std::uint32_t root, std::span<const FlowArc> arcs);

}  // namespace crossflow
