#include "text/configuration_table.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/storage/test_support.hpp"
#include "text/text_file.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

/// Returns the value of the key "count", or the error.
std::string read_count(std::string_view text) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/settings.toml";
  require_value(write_text_file(path, text));
  std::optional<std::uint64_t> count;
  const Result<> result =
      ConfigurationTable::read_file(path, [&](ConfigurationTable& root) { count = root.get_integer("count", 0); });
  return result ? std::to_string(count.value()) : result.error().message;
}

TEST(ConfigurationTableTest, IntegerMayHaveAnExponentOnlyWithinItsRange) {
  EXPECT_EQ(read_count("count = 5e9"), "5000000000");
  for (const char* value : {"1e19", "-1e308", "inf", "nan", "0.5"}) {
    EXPECT_THAT(read_count(fmt::format("count = {}", value)), HasSubstr("count: expected an integer")) << value;
  }
}

TEST(ConfigurationTableTest, RefusesADottedKeyThatWouldOverflowTheStack) {
  const std::string key = fmt::to_string(fmt::join(std::vector(200'000, 'a'), "."));
  EXPECT_THAT(read_count(key + " = 1"), HasSubstr(":1: a dotted key has more than 256 parts"));
  EXPECT_THAT(read_count(fmt::format("\n[{}]", key)), HasSubstr(":2: a dotted key has more than 256 parts"));
  EXPECT_EQ(read_count(fmt::format("count = 1 # {:.<300}", "")), "1");
}

}  // namespace
}  // namespace crossflow
