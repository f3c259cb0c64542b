#include "testbed/simulator/scaled_summary_codec.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

TEST(ScaledSummaryCodecTest, ScalesTheSizeAndKeepsTheContentOfRecentSummaries) {
  Scenario scenario{.nodes = {{.name = "sat"}}};
  EXPECT_EQ(make_summary_codec(scenario), nullptr);
  scenario.scale = 0.02;
  const std::shared_ptr<SummaryCodec> codec = make_summary_codec(scenario);
  const std::string summary(5000, 's');
  const std::string encoded = codec->encode_summary(summary);
  EXPECT_EQ(encoded.size(), 100U);
  EXPECT_EQ(codec->decode_summary(codec->encode_summary("short")), "short");
  EXPECT_EQ(codec->decode_summary(encoded), summary);
  for (int index = 0; index < 1000; ++index) codec->encode_summary("later");
  EXPECT_EQ(codec->decode_summary(encoded), std::string(1, '\0'));
}

}  // namespace
}  // namespace crossflow
