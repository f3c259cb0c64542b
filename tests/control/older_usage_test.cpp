// The usage table of a node that does not list minimum rates.
#include <gtest/gtest.h>

#include "allocation/round_solver.hpp"
#include "control/state_codec.hpp"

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

}  // namespace
}  // namespace crossflow
