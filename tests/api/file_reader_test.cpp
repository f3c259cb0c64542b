#include "api/file_reader.hpp"

#include <gmock/gmock.h>

#include "tests/support/temporary_file_test.hpp"

namespace crossflow {
namespace {

TEST_F(TemporaryFileTest, FileThatGrowsIsNeitherReadCompletelyNorRemoved) {
  append_text("12345678");
  FileReader reader = FileReader::open(path).value();
  Bytes buffer(4);
  EXPECT_EQ(reader.read_bytes(buffer).value(), 4);
  append_text("9");
  EXPECT_FALSE(reader.read_bytes(buffer));
  EXPECT_FALSE(reader.remove_file());
  EXPECT_TRUE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace crossflow
