#include "prices/price_solver.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "base/random.hpp"
#include "prices/fleet_scales.hpp"
#include "prices/tenant_fraction.hpp"

namespace crossflow::prices {
namespace {

constexpr BytesPerSecond kRateScale = 1e6;
constexpr BytesPerSecond kUnlimitedDemand = 1e15;

/// One claim per node.
struct Mesh {
  std::vector<FlowClaim> claims;
  PriceProblem problem{.reference_level = 1e8};

  void add_crosslink(std::size_t from, std::size_t to, LinkCapacity capacity) {
    problem.edges.push_back({from, to, LinkLaw::for_whole_link(capacity, kRateScale)});
  }
  void add_downlink(std::size_t node, BytesPerSecond capacity) {
    problem.boundaries.push_back({node, 0, LinkLaw::for_whole_link({capacity, capacity}, kRateScale)});
  }
};

std::vector<BytesPerSecond> solve_rates(const Mesh& mesh, double initial_price = 0) {
  PriceProblem problem = mesh.problem;
  for (std::size_t node = 0; node < mesh.claims.size(); ++node)
    problem.sources.push_back({node, {&mesh.claims[node], 1}});
  std::vector<double> prices(mesh.claims.size(), initial_price);
  EXPECT_TRUE(solve_prices(problem, prices).has_converged);
  EXPECT_EQ(solve_prices(problem, prices).iteration_count, 0U);
  std::vector<BytesPerSecond> rates;
  for (std::size_t node = 0; node < prices.size(); ++node) {
    rates.push_back(ShareLevel(prices[node], problem.reference_level).evaluate_claim(mesh.claims[node]).rate);
  }
  return rates;
}

bool contains_node(unsigned subset, std::size_t node) { return (subset >> node & 1) != 0; }

/// Returns a subset of the nodes whose rates exceed the capacity of the links that leave it, or 0.
unsigned find_overloaded_cut(const Mesh& mesh, const std::vector<BytesPerSecond>& rates) {
  for (unsigned subset = 1; subset < 1U << rates.size(); ++subset) {
    BytesPerSecond slack = 0;
    for (const auto& edge : mesh.problem.edges) {
      if (contains_node(subset, edge.from) == contains_node(subset, edge.to)) continue;
      slack += contains_node(subset, edge.from) ? edge.law.get_capacity().outward : edge.law.get_capacity().inward;
    }
    for (const auto& downlink : mesh.problem.boundaries) {
      if (contains_node(subset, downlink.node)) slack += downlink.law.get_capacity().outward;
    }
    for (std::size_t node = 0; node < rates.size(); ++node) slack -= contains_node(subset, node) ? rates[node] : 0;
    if (slack < 0) return subset;
  }
  return 0;
}

/// Progressive filling over every cut. With one sink, its weighted max-min rates are the Nash solution.
std::vector<BytesPerSecond> compute_exact_rates(const Mesh& mesh) {
  std::vector<BytesPerSecond> rates(mesh.claims.size());
  unsigned frozen_nodes = 0;
  const auto apply_level = [&](double level) {
    for (std::size_t node = 0; node < rates.size(); ++node) {
      const FlowClaim& claim = mesh.claims[node];
      if (!contains_node(frozen_nodes, node))
        rates[node] = std::min(claim.demand, claim.min_rate + claim.weight * level);
    }
    return find_overloaded_cut(mesh, rates);
  };
  double feasible_level = 0;
  while (apply_level(1e9) != 0) {
    double infeasible_level = 1e9;
    while (infeasible_level - feasible_level > 1) {
      const double level = std::midpoint(feasible_level, infeasible_level);
      (apply_level(level) == 0 ? feasible_level : infeasible_level) = level;
    }
    const unsigned tight_cut = apply_level(infeasible_level);
    apply_level(feasible_level);
    frozen_nodes |= tight_cut;
  }
  return rates;
}

Mesh generate_mesh(Random& random) {
  const auto draw_capacity = [&] { return 1e5 + 1e6 * random.draw_fraction(); };
  Mesh mesh;
  const std::size_t node_count = 2 + random.draw_below(7);
  for (std::size_t node = 0; node < node_count; ++node) {
    mesh.claims.push_back({.weight = 0.25 + 4 * random.draw_fraction(),
                           .min_rate = random.draw_below(3) == 0 ? 8e3 : 0,
                           .demand = random.draw_below(4) == 0 ? 300 : kUnlimitedDemand});
    for (std::size_t count = node == 0 ? 0 : 1 + random.draw_below(2); count > 0; --count) {
      const std::size_t peer = random.draw_below(node);
      mesh.add_crosslink(node, peer, {draw_capacity(), draw_capacity()});
    }
    if (node == 0 || random.draw_below(3) == 0) mesh.add_downlink(node, 2 * draw_capacity());
  }
  return mesh;
}

TEST(PriceSolverTest, MatchesExactSolutionOnRandomMeshesFromAnyStart) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const Mesh mesh = generate_mesh(random);
    const std::vector<BytesPerSecond> expected = compute_exact_rates(mesh);
    const std::vector<BytesPerSecond> actual = solve_rates(mesh, kMaxPrice * random.draw_fraction());
    // Each hop costs up to 3% of a flow's level, which moves rate between flows but leaves no capacity unused.
    for (std::size_t node = 0; node < actual.size(); ++node) EXPECT_NEAR(actual[node] / expected[node], 1, 0.08);
    EXPECT_NEAR(std::reduce(actual.begin(), actual.end()) / std::reduce(expected.begin(), expected.end()), 1, 0.01);
  }
}

TEST(PriceSolverTest, ShrinksInfeasibleMinimumRatesInProportion) {
  Mesh mesh{.claims = {{1, 3e6, kUnlimitedDemand}, {1, 1e6, kUnlimitedDemand}, {1, 0, kUnlimitedDemand}}};
  mesh.add_crosslink(0, 2, {1e7, 1e7});
  mesh.add_crosslink(1, 2, {1e7, 1e7});
  mesh.add_downlink(2, 1e6);
  const std::vector<BytesPerSecond> rates = solve_rates(mesh);
  EXPECT_NEAR(rates[0], 7.5e5, 1e4);
  EXPECT_NEAR(rates[1], 2.5e5, 1e4);
  EXPECT_LT(rates[2], 1e3);
}

TEST(PriceSolverTest, AdmitsNothingWithoutDownlink) {
  Mesh mesh{.claims = {{1, 1e5, kUnlimitedDemand}, {1, 0, kUnlimitedDemand}}};
  mesh.add_crosslink(0, 1, {1e6, 1e6});
  for (const BytesPerSecond rate : solve_rates(mesh)) EXPECT_LT(rate, 1e3);
}

TEST(LinkLawTest, HalvesReproduceWholeLinkAtFixedPointOfExchange) {
  const LinkLaw whole = LinkLaw::for_whole_link({1000, 300}, kRateScale);
  const LinkLaw near_half = LinkLaw::for_half_link({1000, 300}, kRateScale);
  const LinkLaw far_half = LinkLaw::for_half_link({300, 1000}, kRateScale);
  for (const double drop : {-2.0, -0.02, -0.002, 0.0, 0.002, 0.008, 0.02, 2.0}) {
    const double near_price = near_half.compute_equivalent_boundary_price(5 + drop, 5);
    const double far_price = near_half.compute_peer_boundary_price(5 + drop, near_price);
    EXPECT_NEAR(near_half.evaluate_drop(5 + drop - near_price).rate, whole.evaluate_drop(drop).rate, 1e-6);
    EXPECT_NEAR(far_half.evaluate_drop(5 - far_price).rate, -whole.evaluate_drop(drop).rate, 1e-6);
    EXPECT_NEAR(far_half.compute_peer_boundary_price(5, far_price), near_price, 1e-9);
  }
}

TEST(TenantFractionTest, GivesBackloggedFlowsWhatSatisfiedFlowsLeave) {
  for (double fraction : {1e-3, 1.0}) {
    for (int step = 0; step < 30; ++step) {
      fraction = refine_tenant_fraction(fraction, {.backlogged_flow_count = 4, .satisfied_fraction = 0.2});
    }
    EXPECT_NEAR(fraction, 0.2, 1e-3);
  }
  EXPECT_EQ(refine_tenant_fraction(0.9, {.satisfied_fraction = 0.1}), 1);
  EXPECT_EQ(refine_tenant_fraction(1, {.backlogged_flow_count = 100}), 0.01);
}

TEST(TenantFractionTest, OnlyALongActiveTenantIsReducedForSendingAboveItsShare) {
  const FlowUsage usage{.backlogged_flow_count = 1, .share_rate = 1e6, .send_rate = 2e6};
  EXPECT_EQ(refine_compensation(1, usage, /*fleet_ratio=*/1, /*activity=*/5, 1s), 1);
  EXPECT_LT(refine_compensation(1, usage, /*fleet_ratio=*/1, /*activity=*/18, 1s), 0.95);
}

TEST(TenantFractionTest, ReturnPriorityFadesWithActivityAndTime) {
  EXPECT_EQ(compute_return_priority(/*activity=*/0, 1s), 1);
  EXPECT_LT(compute_return_priority(kMaxActivitySeconds, 1s), 0.1);
  EXPECT_EQ(compute_return_priority(/*activity=*/0, 10s), 0);
}

class FleetScalesTest : public testing::Test {
 protected:
  /// Returns the reference level in units of the downlink capacity.
  double apply_load(double admitted_ratio, double downlink_utilization, int step_count) {
    const FleetLoad load{.admitted_rate = admitted_ratio * kRateScale,
                         .downlink_rate = downlink_utilization * kRateScale,
                         .downlink_capacity = kRateScale};
    for (int step = 0; step < step_count; ++step)
      scales = refine_scales(scales, load, /*min_weight=*/1, {.small_error = 0.1, .large_error = 0.3});
    return scales.reference_level / kRateScale;
  }

  FleetScales scales = kInitialScales;
};

TEST_F(FleetScalesTest, LevelExceedsItsRangeOnlyWhilePricesPlanFullDownlinks) {
  const double idle_level = apply_load(/*admitted_ratio=*/0.3, /*downlink_utilization=*/0.3, 100);
  EXPECT_GT(apply_load(/*admitted_ratio=*/0.3, /*downlink_utilization=*/1, 5), 4 * idle_level);
  EXPECT_DOUBLE_EQ(apply_load(/*admitted_ratio=*/0.3, /*downlink_utilization=*/0.3, 30), idle_level);
}

TEST_F(FleetScalesTest, PricesAreLoweredOnlyIfTheyPlanFullDownlinksAtAHighLevel) {
  apply_load(/*admitted_ratio=*/0.3, /*downlink_utilization=*/0.3, 30);
  EXPECT_EQ(scales.price_decrement, 0);
  apply_load(/*admitted_ratio=*/1, /*downlink_utilization=*/1, 1);
  EXPECT_GT(scales.price_decrement, 0);
  apply_load(/*admitted_ratio=*/2, /*downlink_utilization=*/1, 30);
  EXPECT_EQ(scales.price_decrement, 0);
}

}  // namespace
}  // namespace crossflow::prices
