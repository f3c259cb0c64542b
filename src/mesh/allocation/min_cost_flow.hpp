// A minimum-cost circulation, solved in integers by LEMON's network simplex.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/core/units.hpp"

namespace crossflow {

struct FlowArc {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  BytesPerSecond capacity = 0;  ///< Rounded up to a whole number.
  std::int64_t cost = 0;        ///< Only cycles of negative cost carry flow.
};

/// Returns the flow on each arc.
std::vector<BytesPerSecond> solve_circulation(std::size_t vertex_count, std::span<const FlowArc> arcs);

}  // namespace crossflow
