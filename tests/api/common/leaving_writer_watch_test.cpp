#include "api/common/leaving_writer_watch.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

TEST(LeavingWriterWatch, ReportsOnlyLaterWritersOfItsOwnFile) {
  const TemporaryDirectory directory;
  const auto write_file = [&](const std::string& name) {
    const std::string path = directory.get_path() + '/' + name;
    std::ofstream(path) << "pixels";
    return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  };
  const FileDescriptor file = write_file("scene");
  const FileDescriptor other_file = write_file("other");
  const LeavingWriterWatch other_watch(other_file.get());
  std::optional<LeavingWriterWatch> first_watch(std::in_place, file.get());
  write_file("scene");
  const LeavingWriterWatch second_watch(file.get());
  EXPECT_EQ(other_watch.get_writer_state(), WriterState::Absent);
  EXPECT_EQ(first_watch->get_writer_state(), WriterState::Present);
  first_watch.reset();
  EXPECT_EQ(second_watch.get_writer_state(), WriterState::Absent);
  write_file("scene");
  EXPECT_EQ(second_watch.get_writer_state(), WriterState::Present);
}

}  // namespace
}  // namespace crossflow
