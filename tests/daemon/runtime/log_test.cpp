#include "daemon/runtime/log.hpp"

#include <gmock/gmock.h>

namespace crossflow {
namespace {

TEST(LogTest, EscapesTextAndLimitsEachEvent) {
  testing::internal::CaptureStderr();
  for (int index = 0; index < 1000; ++index) log_event(LogLevel::Info, "frequent", {{"index", index}});
  log_event(LogLevel::Error, "rare", {{"name", "a\nlevel=info"}});
  const std::string output = testing::internal::GetCapturedStderr();
  EXPECT_LT(std::ranges::count(output, '\n'), 40);
  EXPECT_THAT(output, testing::HasSubstr("event=frequent index=19\n"));
  EXPECT_THAT(output, testing::EndsWith(" level=error event=rare name=\"a\\nlevel=info\"\n"));
}

}  // namespace
}  // namespace crossflow
