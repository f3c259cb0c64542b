#include "satellite/watch/checksum_format.hpp"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

namespace crossflow {
namespace {

const Digest kHash = compute_sha256(as_byte_view(std::string_view("pixels")));

Result<std::vector<ChecksumLine>> parse_with_hash(std::string_view pattern) {
  return parse_checksum_lines(
      fmt::format(fmt::runtime(pattern), to_hex(kHash), fmt::format("{:02X}", fmt::join(kHash, ""))));
}

TEST(ChecksumFormatTest, ReadsTheLinesOfEachTool) {
  const std::pair<std::string_view, std::string> cases[] = {{"{0}  scene\n", "scene"},
                                                            {"{0} *./a b\r\n", "./a b"},
                                                            {"\xEF\xBB\xBF{1} scene", "scene"},
                                                            {"# comment\n\n  {0}\tscene\n\r\n", "scene"},
                                                            {"{0}  *star \n", "*star "},
                                                            {"{0}  a\\nb\n", "a\\nb"},
                                                            {"\\{0}  a\\nb\\\\c\\r\n", "a\nb\\c\r"},
                                                            {"SHA256 (a (1) = b) = {1}\n", "a (1) = b"},
                                                            {"\\SHA256 (a\\\\b) = {0}\n", "a\\b"},
                                                            {"SHA2-256(scene)= {0}\n", "scene"},
                                                            {"SHA256 (scene) = {0} \r\n", "scene"},
                                                            {"{0}  -\n", ""},
                                                            {"{0}\n", ""}};
  for (const auto& [pattern, name] : cases)
    EXPECT_EQ(parse_with_hash(pattern), (std::vector<ChecksumLine>{{name, kHash}})) << pattern;
}

TEST(ChecksumFormatTest, DistinguishesAnIncompleteMarkerFromAnInvalidOne) {
  for (const std::string_view pattern : {"", "\n# comment\n", "{0}  a\n12ab", "SHA256 (scene", "SHA256 (scene) = 12"})
    EXPECT_EQ(parse_with_hash(pattern).error().code, ErrorCode::Unavailable) << pattern;
  for (const std::string_view pattern : {"{0}0  a\n", "{0:.32}  md5\n", "{0:.63}g  a\n", "-{0:.63}  a\n",
                                         "\\{0}  a\\b\n", "\\{0}  a\\\n", "SHA512 (a) = {0}{0}\n", "\xFF\xFE"})
    EXPECT_EQ(parse_with_hash(pattern).error().code, ErrorCode::InvalidArgument) << pattern;
  EXPECT_THAT(parse_with_hash("{0}  a\n\ndone\n").error().message, testing::HasSubstr("line 3"));
}

}  // namespace
}  // namespace crossflow
