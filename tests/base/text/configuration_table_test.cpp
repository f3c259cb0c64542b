#include "base/text/configuration_table.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/text/text_file.hpp"
#include "tests/support/storage_support.hpp"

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

std::string repeat_text(std::string_view text, std::size_t count, std::string_view separator = "") {
  return fmt::to_string(fmt::join(std::vector(count, text), separator));
}

TEST(ConfigurationTableTest, CountsQuotedKeyPartsWhateverTheyContain) {
  for (const char* part : {R"(",")", R"("=")", "'='", R"("#")", R"("\",")", R"('\')", R"("")", R"("a.b")"}) {
    EXPECT_THAT(read_count(repeat_text(part, 256, ".") + " = 1"), HasSubstr("unknown key")) << part;
    EXPECT_THAT(read_count(repeat_text(part, 257, ".") + " = 1"), HasSubstr("more than 256 parts")) << part;
    EXPECT_THAT(read_count(fmt::format("[[{}]]", repeat_text(part, 200'000, " . "))), HasSubstr("more than 256 parts"))
        << part;
  }
}

TEST(ConfigurationTableTest, QuotesInStringsAndCommentsDoNotHideALaterKey) {
  for (const char* value : {"1 # it's", R"("""a"""")", R"("""\"""'""")", R"('''\''')", "''''a'''''"}) {
    EXPECT_THAT(read_count(fmt::format("count = {}\n{} = 1", value, repeat_text("','", 257, "."))),
                HasSubstr(":2: a dotted key has more than 256 parts"))
        << value;
  }
}

TEST(ConfigurationTableTest, AddsTheKeyPartsOfEnclosingInlineTables) {
  const std::string key = repeat_text("a", 250, ".");
  EXPECT_THAT(read_count(repeat_text(key + " = {b = 1, ", 250) + "c = 1" + repeat_text("}", 250)),
              HasSubstr("more than 256 parts"));
  EXPECT_THAT(read_count(fmt::format("{0} = [\n{{}},\n{{{0} = 1}}]", key)), HasSubstr("more than 256 parts"));
  EXPECT_THAT(read_count(fmt::format("list = [{{{0} = 1}}, {{{0} = 1}}]", key)), HasSubstr("unknown key"));
}

TEST(ConfigurationTableTest, DoesNotCountDotsOutsideKeys) {
  EXPECT_EQ(read_count("count = 1 # " + repeat_text("a.", 300)), "1");
  EXPECT_THAT(read_count(fmt::format("count = '{}'", repeat_text("a.", 300))), HasSubstr("expected an integer"));
  EXPECT_THAT(read_count(fmt::format("count = [{}]", repeat_text("0.5,", 300))), HasSubstr("expected an integer"));
}

}  // namespace
}  // namespace crossflow
