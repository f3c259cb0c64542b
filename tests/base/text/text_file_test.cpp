#include "base/text/text_file.hpp"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

class TextFileTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path() + "/links.csv";
};

TEST_F(TextFileTest, WriteChangesNoOtherFile) {
  require_value(write_text_file(path_ + ".tmp", "unrelated"));
  require_value(write_text_file(path_, "output"));
  EXPECT_EQ(require_value(read_text_file(path_ + ".tmp")), "unrelated");
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory_.get_path())), 2);
}

TEST_F(TextFileTest, ConcurrentWritesDoNotMix) {
  require_value(write_text_chunks(path_, [&](const TextSink& append_text) {
    append_text("outer ");
    require_value(write_text_file(path_, "the longer text of the inner write"));
    append_text("write");
  }));
  EXPECT_EQ(require_value(read_text_file(path_)), "outer write");
}

TEST_F(TextFileTest, WriteDoesNotReplaceASpecialFile) {
  ASSERT_EQ(::mkfifo(path_.c_str(), 0600), 0);
  EXPECT_THAT(describe_result(write_text_file(path_, "output")), HasSubstr("not a regular file"));
  EXPECT_TRUE(std::filesystem::is_fifo(path_));
}

TEST_F(TextFileTest, ConvertsUtf16CharactersThatSpanChunks) {
  std::string input = "\xFF\xFE";
  std::string expected;
  for (int index = 0; index < 50'000; ++index) {
    input += "\x3D\xD8\xF0\xDE";
    expected += "\U0001F6F0";
  }
  require_value(write_text_file(path_, input));
  EXPECT_TRUE(require_value(read_text_file(path_, input.size())) == expected);
  EXPECT_THAT(describe_result(read_text_file(path_, input.size() - 1)), HasSubstr("exceeds the limit"));
  require_value(write_text_file(path_, input + "\x3D\xD8"));
  EXPECT_THAT(describe_result(read_text_file(path_)), HasSubstr("invalid UTF-16"));
}

}  // namespace
}  // namespace crossflow
