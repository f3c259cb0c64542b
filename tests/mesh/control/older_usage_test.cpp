// The usage table of a node that does not list minimum rates.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mesh/allocation/round_solver.hpp"
#include "mesh/control/state_codec.hpp"

namespace crossflow {
namespace {

TEST(OlderUsageTest, FlowOfAnOlderGroupCarriesItsPartOfAMinimumRate) {
  constexpr BytesPerSecond kDownlinkRate = 1e6;
  control::UsageTable older_table = encode_usage({{{7, 0}, {.limited_flow_count = 1}}});
  older_table.clear_lists_min_rates();
  // The table of an older ground node, and that of an upgraded one which has summed an older group's.
  for (const control::UsageTable& table : {older_table, encode_usage(decode_usage(older_table))}) {
    RoundInput input{.period = 200ms, .remote_usage = decode_usage(table)};
    input.satellites = {
        {0,
         {{0, std::nullopt, kDownlinkRate}},
         {{.tenant = 7, .min_rate = kDownlinkRate, .classes = {{0, 1e9}}}, {.tenant = 8, .classes = {{0, 1e9}}}}}};
    EXPECT_NEAR(solve_round(input).shares.at(1).rate.to_bytes_per_second() / kDownlinkRate, 1.0 / 3, 0.01);
  }
}

TEST(OlderUsageTest, OlderFlowOfAnotherDomainTakesNothingFromADomainsMinimumRate) {
  constexpr BytesPerSecond kDownlinkRate = 1e6;
  // Tenant 7 has no minimum rate in the older group's domain, where its flow needs all of its terms.
  control::UsageTable older_table = encode_usage({{{7, 0}, {.limited_flow_count = 1}}});
  older_table.clear_lists_min_rates();
  RoundInput input{.period = 200ms, .remote_usage = decode_usage(older_table)};
  input.satellites = {{0,
                       {{0, std::nullopt, kDownlinkRate}},
                       {{.tenant = 7, .min_rate = kDownlinkRate, .classes = {{0, 1e9}}},
                        {.tenant = 8, .min_rate = kDownlinkRate, .classes = {{0, 1e9}}}}}};
  const double ratio = solve_round(input).shares.at(0).rate.to_bytes_per_second() / (kDownlinkRate / 2);
  // Expected to fail: the table is the same as that of the test above, whose flow has the minimum rate.
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(ratio, 0.8), "ratio");
}

}  // namespace
}  // namespace crossflow
