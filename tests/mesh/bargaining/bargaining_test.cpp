#include <gmock/gmock.h>

#include <cmath>

#include "base/core/random.hpp"
#include "mesh/bargaining/nash_shares.hpp"

namespace crossflow {
namespace {

constexpr double kBacklog = 1e12;

auto has_rates(const std::vector<double>& rates) { return testing::Pointwise(testing::DoubleNear(2), rates); }

BargainingProblem make_problem(std::vector<BytesPerSecond> downlinks,
                               std::vector<BargainingProblem::Crosslink> crosslinks,
                               std::vector<BargainingProblem::Flow> flows) {
  return {std::move(downlinks), std::move(crosslinks), std::move(flows), std::vector<TenantUsage>(16)};
}

TEST(BargainingTest, GrantsMinimumRatesAndDividesTheRestByWeight) {
  BargainingProblem problem = make_problem({1000}, {}, {{0, 0, 3, 0, kBacklog}, {0, 1, 1, 200, kBacklog}});
  EXPECT_THAT(solve_bargaining(problem).flow_rates, has_rates({600, 400}));
  problem.flows[1].demand = 100;
  EXPECT_THAT(solve_bargaining(problem).flow_rates, has_rates({900, 100}));
}

TEST(BargainingTest, InfeasibleMinimumRatesShrinkInProportion) {
  const BargainingProblem problem =
      make_problem({400}, {}, {{0, 0, 1, 600, kBacklog}, {0, 1, 9, 200, kBacklog}, {0, 2, 1, 0, kBacklog}});
  EXPECT_THAT(solve_bargaining(problem).flow_rates, has_rates({300, 100, 0}));
}

TEST(BargainingTest, SlowFlowsPassOnTheMinimumRateThatTheyCannotUse) {
  const BargainingProblem problem = make_problem(
      {2000, 0, 0}, {{1, 0, 100}, {2, 0, 100}},
      {{0, 0, 1, 1500, kBacklog}, {1, 0, 1, 1500, kBacklog}, {2, 0, 1, 1500, kBacklog}, {0, 1, 3, 0, kBacklog}});
  EXPECT_THAT(solve_bargaining(problem).flow_rates, has_rates({1350, 100, 100, 450}));
}

TEST(BargainingTest, AMinimumRateYieldsWhereAnotherSatelliteCanMeetIt) {
  const BargainingProblem problem = make_problem(
      {12'000, 2000}, {}, {{0, 0, 1, 8000, kBacklog}, {1, 0, 1, 8000, kBacklog}, {1, 1, 1, 1500, kBacklog}});
  EXPECT_THAT(solve_bargaining(problem).flow_rates, has_rates({12'000, 500, 1500}));
}

TEST(BargainingTest, FlowsOfOtherDomainsDoNotDiluteADomainsMinimumRate) {
  const BargainingProblem problem = make_problem(
      {4000, 0}, {{1, 0, 9000}}, {{0, 0, 1, 3000, kBacklog}, {1, 0, 1, 0, kBacklog}, {0, 1, 9, 0, kBacklog}});
  EXPECT_THAT(solve_bargaining(problem).flow_rates, has_rates({3050, 50, 900}));
}

TEST(BargainingTest, EachDomainGetsItsOwnMinimumRate) {
  const BargainingProblem problem = make_problem(
      {8000, 0}, {{1, 0, 9000}}, {{0, 0, 1, 3000, kBacklog}, {1, 0, 1, 2000, kBacklog}, {0, 1, 9, 0, kBacklog}});
  EXPECT_THAT(solve_bargaining(problem).flow_rates, has_rates({3150, 2150, 2700}));
}

TEST(BargainingTest, TenantsCompeteOnlyAtACommonBottleneck) {
  const BargainingSolution solution =
      solve_bargaining(make_problem({0, 1000}, {{0, 1, 300}}, {{0, 0, 3, 0, kBacklog}, {1, 1, 1, 0, kBacklog}}));
  EXPECT_THAT(solution.flow_rates, has_rates({300, 700}));
  EXPECT_LT(solution.levels[0], solution.levels[1]);
}

TEST(BargainingTest, AFlowPassesTheWeightThatItDoesNotNeedToItsTenant) {
  const BargainingProblem problem =
      make_problem({1000, 0}, {{1, 0, 5000}}, {{0, 0, 1, 0, 100}, {1, 0, 1, 0, kBacklog}, {1, 1, 1, 0, kBacklog}});
  EXPECT_THAT(solve_bargaining(problem).flow_rates, has_rates({100, 400, 500}));
}

TEST(BargainingTest, RemoteFlowsUseAPartOfTheWeight) {
  BargainingProblem problem = make_problem({900}, {}, {{0, 0, 1, 0, kBacklog}, {0, 1, 1, 0, kBacklog}});
  problem.remote_usage[0].limited_flow_count = 1;
  EXPECT_THAT(solve_bargaining(problem).flow_rates, has_rates({300, 600}));
}

// The rates are optimal if they fit every cut, and every flow below its demand is behind a full cut in which no flow
// has a higher rate for its weight.
TEST(BargainingTest, RandomProblemsAreMaxMinFairAtAnyScale) {
  constexpr std::uint32_t kSatelliteCount = 6;
  Random random(1);
  const auto draw_magnitude = [&](double orders) { return std::pow(10, orders * random.draw_fraction()); };
  for (int trial = 0; trial < 300; ++trial) {
    const double rate_unit = 1e4 * draw_magnitude(5);
    const double weight_unit = 1e-6 * draw_magnitude(12);
    BargainingProblem problem = make_problem({}, {}, {});
    for (std::uint32_t index = 0; index < kSatelliteCount; ++index) {
      problem.downlink_capacities.push_back(index % 3 == 0 ? rate_unit * draw_magnitude(2) : 0);
      for (const std::uint32_t step : {1, 4})
        problem.crosslinks.push_back({index, (index + step) % kSatelliteCount, rate_unit * draw_magnitude(2)});
      problem.flows.push_back({index, index, weight_unit * draw_magnitude(2), 0, rate_unit * draw_magnitude(2)});
    }
    const std::vector<BytesPerSecond> rates = solve_bargaining(problem).flow_rates;

    std::uint32_t optimal_mask = 0;
    for (std::uint32_t cut = 1; cut < 1U << kSatelliteCount; ++cut) {
      const auto contains = [cut](std::uint32_t index) { return (cut >> index & 1) != 0; };
      double slack = 0;
      double max_level = 0;
      for (const auto& link : problem.crosslinks)
        slack += contains(link.from) && !contains(link.to) ? link.capacity : 0;
      for (std::uint32_t index = 0; index < kSatelliteCount; ++index) {
        if (!contains(index)) continue;
        slack += problem.downlink_capacities[index] - rates[index];
        max_level = std::max(max_level, rates[index] / problem.flows[index].weight);
      }
      ASSERT_GT(slack, -1e-4 * rate_unit) << "trial " << trial;
      for (std::uint32_t index = 0; index < kSatelliteCount; ++index) {
        const bool is_limited = contains(index) && slack < 1e-4 * rate_unit &&
                                rates[index] / problem.flows[index].weight > 0.999 * max_level;
        if (is_limited || rates[index] == problem.flows[index].demand) optimal_mask |= 1U << index;
      }
    }
    ASSERT_EQ(optimal_mask, (1U << kSatelliteCount) - 1) << "trial " << trial;
  }
}

}  // namespace
}  // namespace crossflow
