#include <gtest/gtest.h>

#include "tests/fuzz/targets/fuzz_target.hpp"

namespace crossflow {

void PrintTo(const FuzzTarget& target, std::ostream* output) { *output << target.name; }

namespace {

using FuzzTargetTest = testing::TestWithParam<FuzzTarget>;

TEST_P(FuzzTargetTest, AcceptsSeedsAndKeepsInvariantsUnderMutation) {
  const FuzzTarget& target = GetParam();
  const std::size_t mutation_count = target.is_edit_script ? 20 : 600;
  Random random(1);
  std::size_t rejected_count = 0;
  for (const Bytes& seed : target.seeds) {
    if (!target.is_edit_script || seed.empty()) {
      EXPECT_TRUE(target.run_input(seed)) << as_string_view(seed);
    }
    for (std::size_t iteration = 0; iteration < mutation_count / target.seeds.size(); ++iteration) {
      rejected_count += !target.run_input(target.mutate_input(seed, random));
    }
  }
  EXPECT_TRUE(target.is_edit_script || rejected_count > 0) << "no mutation had an effect";
}

INSTANTIATE_TEST_SUITE_P(All, FuzzTargetTest, testing::ValuesIn(make_fuzz_targets()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace crossflow
