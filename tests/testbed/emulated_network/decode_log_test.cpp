#include "testbed/emulated_network/decode_log.hpp"

#include <gmock/gmock.h>

#include "tests/support/temporary_file_test.hpp"

namespace crossflow {
namespace {

TEST_F(TemporaryFileTest, DecodeLogContinuesAfterAnInterruptedLine) {
  DecodeLogReader reader(path);
  std::vector<std::string> ranges;
  const auto add_range = [&](const DecodedRange& range, WallTime /*decode_time*/) {
    ranges.push_back(
        fmt::format("{}|{}|{}|{}|{}", range.source_name, range.tenant, range.file_id, range.offset, range.length));
  };
  open_decode_log(path).value()->on_decoded({"sat", "a tenant", "first", 1, 2});
  append_text("123\tsat\tten");
  ASSERT_TRUE(reader.read_new_ranges(add_range));
  open_decode_log(path).value()->on_decoded({"sat", "a tenant", "second", 3, 4});
  ASSERT_TRUE(reader.read_new_ranges(add_range));
  EXPECT_THAT(ranges, testing::ElementsAre("sat|a tenant|first|1|2", "sat|a tenant|second|3|4"));
}

}  // namespace
}  // namespace crossflow
