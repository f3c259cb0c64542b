// The limit on the rate of a satellite's own flows.
#include <gtest/gtest.h>

#include "mesh/allocation/local_round.hpp"
#include "mesh/allocation/round_solver.hpp"

namespace crossflow {
namespace {

constexpr BytesPerSecond kDownlinkRate = 1e6;

/// In the chain 0 - 1 - 2, satellite 0 has the downlink. Both tenants have their shorter file on satellite 1.
RoundInput make_input() {
  RoundInput input{.period = 200ms, .activation_delay = 100ms};
  input.satellites = {
      {0, {{0, std::nullopt, kDownlinkRate}, {2, 1, 1e7}}}, {1, {{1, 0, 1e7}, {2, 2, 1e7}}}, {2, {{1, 1, 1e7}}}};
  for (const TenantKey tenant : {7, 8}) {
    input.satellites[1].flows.push_back({.tenant = tenant, .classes = {{kRanksPerPriority + 40, 1e9}}});
    input.satellites[2].flows.push_back({.tenant = tenant, .classes = {{kRanksPerPriority + 60, 1e9}}});
  }
  input.satellites[1].max_source_rate = 0.25 * kDownlinkRate;
  return input;
}

double get_granted_ratio(const RoundOutput& output, std::size_t satellite) {
  Rate rate;
  for (const Grant& grant : output.satellites[satellite].grants) rate += grant.next_file_rate + grant.oldest_file_rate;
  return rate.to_bytes_per_second() / kDownlinkRate;
}

TEST(SourceRateTest, LimitsAllFlowsOfASatelliteTogetherAndNotItsRelayedData) {
  const RoundInput input = make_input();
  const RoundOutput plan = solve_round(input);
  for (const RoundOutput& output : {plan, solve_local_round(input, {true, true, true}, plan).output}) {
    EXPECT_NEAR(get_granted_ratio(output, 1), 0.25, 0.001);
    EXPECT_NEAR(get_granted_ratio(output, 2), 0.75, 0.001);
  }
}

TEST(SourceRateTest, LimitsTheShareOfATenantWithoutAnotherSatellite) {
  RoundInput input = make_input();
  input.satellites[1].flows.pop_back();
  input.satellites[2].flows.erase(input.satellites[2].flows.begin());
  const RoundOutput output = solve_round(input);
  EXPECT_NEAR(output.shares.at(0).rate.to_bytes_per_second() / kDownlinkRate, 0.25, 0.001);
  EXPECT_NEAR(output.shares.at(1).rate.to_bytes_per_second() / kDownlinkRate, 0.75, 0.001);
}

TEST(SourceRateTest, IsIgnoredWhileAnOlderCoordinatorTakesPart) {
  RoundInput input = make_input();
  input.has_strict_order = false;
  EXPECT_NEAR(get_granted_ratio(solve_round(input), 1), 1, 0.001);
}

}  // namespace
}  // namespace crossflow
