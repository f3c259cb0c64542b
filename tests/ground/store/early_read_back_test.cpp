#include "ground/store/early_read_back.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "tests/support/test_stores.hpp"

namespace crossflow {
namespace {

class EarlyReadBackTest : public testing::Test {
 protected:
  void SetUp() override {
    require_value(replace_file(get_posix_file_system(), path_, Bytes(100)));
    if (!AccessWatch::start(path_)) GTEST_SKIP() << "fanotify is not available for " << path_;
  }

  void verify_two_segments() {
    read_back_.watch_upload(attempt_, path_, EarlyReadBack::kMinFileBytes);
    require_value(require_value(get_posix_file_system().open_file(path_, OpenMode::Write))->write_bytes(0, Bytes(1)));
    for (const std::uint32_t index : {0, 1}) read_back_.set_verified(attempt_, index, /*is_verified=*/true);
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() + "/file";
  const Attempt attempt_{{"acme", "scene"}, "u1"};
  EarlyReadBack read_back_;
};

void run_in_other_process(const std::function<bool()>& action) {
  const pid_t process_id = ::fork();
  if (process_id == 0) ::_exit(action() ? 0 : 1);
  int status = -1;
  ::waitpid(process_id, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST_F(EarlyReadBackTest, CountsOnceAndOnlyWithEverySegment) {
  verify_two_segments();
  EXPECT_FALSE(read_back_.finish_upload(attempt_, 3));
  verify_two_segments();
  EXPECT_TRUE(read_back_.finish_upload(attempt_, 2));
  EXPECT_FALSE(read_back_.finish_upload(attempt_, 2));
}

TEST_F(EarlyReadBackTest, TruncationByAnotherProcessVoidsIt) {
  verify_two_segments();
  run_in_other_process([&] { return ::truncate(path_.c_str(), 1) == 0; });
  EXPECT_FALSE(read_back_.finish_upload(attempt_, 2));
}

TEST_F(EarlyReadBackTest, CommitDetectsALaterWriteThroughAMapping) {
  const auto store = create_local_store(directory_.get_path());
  const SampleFile file(attempt_.file, 1, EarlyReadBack::kMinFileBytes, EarlyReadBack::kMinFileBytes / 2);
  for (const std::uint32_t index : {0, 1}) require_value(file.write_segment(*store, index));
  std::string path = directory_.get_path() + "/.crossflow/staging";
  while (const auto names = get_posix_file_system().list_directory(path)) path += "/" + names->back();
  run_in_other_process([&] {
    void* const mapping = ::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, ::open(path.c_str(), O_RDWR), 0);
    if (mapping != MAP_FAILED) *static_cast<std::uint8_t*>(mapping) ^= 1;
    return mapping != MAP_FAILED;
  });
  EXPECT_TRUE(describe_result(file.commit_file(*store)).starts_with("corrupt: segment 0"));
}

}  // namespace
}  // namespace crossflow
