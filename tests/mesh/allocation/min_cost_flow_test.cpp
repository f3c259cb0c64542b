#include "mesh/allocation/min_cost_flow.hpp"

#include <gtest/gtest.h>

#include "base/core/random.hpp"

namespace crossflow {
namespace {

/// A feasible circulation is optimal if and only if its residual network has no cycle of negative cost.
bool has_negative_cycle(std::size_t vertex_count, std::span<const FlowArc> arcs, std::span<const double> flows) {
  std::vector<std::int64_t> distances(vertex_count);
  for (std::size_t pass = 0; pass <= vertex_count; ++pass) {
    const std::vector<std::int64_t> previous = distances;
    for (std::size_t index = 0; const FlowArc& arc : arcs) {
      const double flow = flows[index++];
      if (flow < arc.capacity) distances[arc.to] = std::min(distances[arc.to], distances[arc.from] + arc.cost);
      if (flow > 0) distances[arc.from] = std::min(distances[arc.from], distances[arc.to] - arc.cost);
    }
    if (distances == previous) return false;
  }
  return true;
}

/// Small ranges make most pivots degenerate. The arcs include loops, parallel arcs and arbitrary initial states.
std::vector<FlowArc> draw_arcs(std::uint32_t vertex_count, Random& random) {
  const std::uint64_t capacity_range = random.draw_below(2) == 0 ? 3 : 1'000'000'000'000;
  const std::int64_t cost_range = random.draw_below(2) == 0 ? 3 : std::int64_t{1} << 31;
  std::vector<FlowArc> arcs(random.draw_below(6 * vertex_count));
  for (FlowArc& arc : arcs) {
    arc = {static_cast<std::uint32_t>(random.draw_below(vertex_count)),
           static_cast<std::uint32_t>(random.draw_below(vertex_count)),
           static_cast<double>(random.draw_below(capacity_range)),
           static_cast<std::int64_t>(random.draw_below(2 * cost_range)) - cost_range,
           static_cast<ArcState>(static_cast<int>(random.draw_below(3)) - 1)};
  }
  return arcs;
}

TEST(MinCostFlowTest, FindsAFeasibleOptimumOfRandomNetworksFromAnyInitialState) {
  int nonzero_count = 0;
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto vertex_count = static_cast<std::uint32_t>(1 + random.draw_below(60));
    const std::vector<FlowArc> arcs = draw_arcs(vertex_count, random);
    const std::vector<double> flows = solve_circulation(vertex_count, random.draw_below(vertex_count), arcs).flows;
    std::vector<double> excesses(vertex_count);
    for (std::size_t index = 0; const FlowArc& arc : arcs) {
      const double flow = flows[index++];
      ASSERT_TRUE(flow >= 0 && flow <= arc.capacity);
      excesses[arc.from] -= flow;
      excesses[arc.to] += flow;
    }
    ASSERT_EQ(excesses, std::vector<double>(vertex_count));
    ASSERT_FALSE(has_negative_cycle(vertex_count, arcs, flows));
    nonzero_count += has_negative_cycle(vertex_count, arcs, std::vector<double>(arcs.size())) ? 1 : 0;
  }
  EXPECT_GT(nonzero_count, 2000);
}

}  // namespace
}  // namespace crossflow
