#include "mesh/bargaining/excess_router.hpp"

#include <gtest/gtest.h>

#include "base/core/random.hpp"
#include "mesh/bargaining/min_cut.hpp"

namespace crossflow {
namespace {

TEST(ExcessRouterTest, FindsTheCutsOfDinicsAlgorithmForChangingGroupsAndSupplies) {
  constexpr std::uint32_t kVertexCount = 40;
  constexpr std::uint32_t kSource = kVertexCount;
  constexpr std::uint32_t kSink = kVertexCount + 1;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    const auto draw_vertex = [&] { return static_cast<std::uint32_t>(random.draw_below(kVertexCount)); };
    std::vector<BargainingProblem::Crosslink> links(120);
    for (auto& link : links) link = {draw_vertex(), draw_vertex(), 1e6 * static_cast<double>(random.draw_below(20))};
    ExcessRouter router(kVertexCount, links);
    for (int call = 0; call < 5; ++call) {
      MinCutSolver reference;
      reference.reset_network(kSink + 1);
      std::vector<std::uint32_t> group;
      std::vector<double> supplies;
      for (std::uint32_t vertex = 0; vertex < kVertexCount; ++vertex) {
        if (random.draw_below(4) == 0) continue;
        group.push_back(vertex);
        supplies.push_back(1e6 * (static_cast<double>(random.draw_below(41)) - 20));
        reference.add_arc(kSource, vertex, std::max(0.0, supplies.back()));
        reference.add_arc(vertex, kSink, std::max(0.0, -supplies.back()));
      }
      for (const auto& [from, to, capacity] : links) {
        if (std::ranges::binary_search(group, from) && std::ranges::binary_search(group, to))
          reference.add_arc(from, to, capacity);
      }
      reference.solve_cut(kSource, kSink);
      router.route_supplies(group, supplies);
      for (const std::uint32_t vertex : group)
        ASSERT_EQ(router.is_on_source_side(vertex), reference.is_on_source_side(vertex)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace crossflow
