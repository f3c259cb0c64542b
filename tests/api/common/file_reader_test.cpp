#include "api/common/file_reader.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "api/common/guarded_file.hpp"
#include "tests/support/temporary_file_test.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

class FileReaderTest : public TemporaryFileTest {
 protected:
  FileReaderTest() { append_text("12345678"); }

  /// The mapping outlives its descriptor.
  [[nodiscard]] std::shared_ptr<char> map_for_writing() const {
    const FileDescriptor writer(open(path.c_str(), O_RDWR | O_CLOEXEC));
    return {static_cast<char*>(mmap(nullptr, 8, PROT_READ | PROT_WRITE, MAP_SHARED, writer.get(), 0)),
            [](char* mapping) { munmap(mapping, 8); }};
  }

  static WriterState report_unknown_writer() { return WriterState::Unknown; }

  Bytes buffer = Bytes(4);
};

TEST_F(FileReaderTest, FileThatGrowsIsNeitherReadCompletelyNorRemoved) {
  FileReader reader = FileReader::open(path).value();
  GuardedFile guard(reader, report_unknown_writer);
  EXPECT_EQ(reader.read_bytes(buffer).value(), 4);
  append_text("9");
  EXPECT_FALSE(reader.read_bytes(buffer));
  EXPECT_FALSE(guard.remove_file());
  EXPECT_TRUE(fs::exists(path));
}

TEST_F(FileReaderTest, SecondReadFindsAWriteThroughAMapping) {
  const std::shared_ptr<char> mapping = map_for_writing();
  *mapping = 'a';  // Only the first write to a page sets the modification time.
  FileReader reader = FileReader::open(path).value();
  reader.enable_second_read();
  EXPECT_TRUE(hash_contents(reader));
  ASSERT_TRUE(reader.rewind_contents() && reader.read_bytes(buffer));
  *mapping = 'b';
  EXPECT_FALSE(reader.read_bytes(buffer));
}

TEST_F(FileReaderTest, MappingCountsAsAWriter) {
  const std::shared_ptr<char> mapping = map_for_writing();
  FileReader reader = FileReader::open(path).value();
  GuardedFile guard(reader, [] { return WriterState::Absent; });
  EXPECT_FALSE(hash_contents(guard));
  EXPECT_FALSE(guard.remove_file());
}

TEST_F(FileReaderTest, WriterThatOpensAnotherLinkAfterTheReadPreventsTheRemoval) {
  fs::create_hard_link(path, path + ".link");
  FileReader reader = FileReader::open(path).value();
  GuardedFile guard(reader, report_unknown_writer);
  EXPECT_TRUE(hash_contents(guard));
  const TimePoint start = TimePoint::clock::now();
  const FileDescriptor writer(open((path + ".link").c_str(), O_WRONLY | O_CLOEXEC));
  EXPECT_LT(TimePoint::clock::now() - start, 30s);  // The kernel would break the lease after 45 s.
  fs::remove(path + ".link");
  EXPECT_FALSE(guard.remove_file());
  EXPECT_TRUE(fs::exists(path));
}

TEST_F(FileReaderTest, ReplacementWithTheSameSizeAndTimeIsKept) {
  FileReader reader = FileReader::open(path).value();
  GuardedFile guard(reader, report_unknown_writer);
  const fs::file_time_type time = fs::last_write_time(path);
  fs::remove(path);
  append_text("abcdefgh");
  fs::last_write_time(path, time);
  EXPECT_FALSE(guard.remove_file());
  EXPECT_TRUE(fs::exists(path));
}

TEST_F(FileReaderTest, FinishedFileIsRemovedAlsoIfItsNameHasTheMaximumLength) {
  const std::string long_path = path + std::string(255 - fs::path(path).filename().string().size(), 'x');
  fs::copy_file(path, long_path);
  for (const std::string& removed_path : {path, long_path}) {
    FileReader reader = FileReader::open(removed_path).value();
    EXPECT_TRUE(GuardedFile(reader, report_unknown_writer).remove_file());
    EXPECT_EQ(reader.read_status().st_nlink, 0);
  }
}

}  // namespace
}  // namespace crossflow
