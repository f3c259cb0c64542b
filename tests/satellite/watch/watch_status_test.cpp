#include "satellite/watch/watch_status.hpp"

#include <gmock/gmock.h>

#include <filesystem>

#include "tests/support/temporary_file_test.hpp"

namespace crossflow {
namespace {

TEST_F(TemporaryFileTest, DeclarationDoesNotCoverAWriteThatFollowsItsSelection) {
  const std::string name = std::filesystem::path(path).filename();
  const auto read_fingerprint = [&] {
    struct stat status{};
    EXPECT_EQ(lstat(path.c_str(), &status), 0);
    return compute_fingerprint(name, status);
  };
  append_text("finished");
  const Digest selected_fingerprint = read_fingerprint();
  WatchStatus status(std::filesystem::path(path).parent_path(), "imaging");
  status.record_entry(name, EntryState::Waiting, "no marker");
  const auto select_and_write = [&](const std::string& /*file_path*/) {
    append_text(" half");
    return true;
  };
  const auto files = status.select_files({path, select_and_write}, [] {});
  ASSERT_NE(read_fingerprint(), selected_fingerprint);
  EXPECT_THAT(files, testing::ElementsAre(testing::Pair(name, selected_fingerprint)));
}

}  // namespace
}  // namespace crossflow
