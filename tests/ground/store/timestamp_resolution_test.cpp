#include <gtest/gtest.h>
#include <sched.h>
#include <sys/stat.h>

#include <cstdlib>
#include <thread>

#include "tests/support/test_stores.hpp"

namespace crossflow {
namespace {

/// ext4 with inodes of 128 bytes has timestamps in seconds.
TEST(TimestampResolutionTest, ReleasesSeveralFilesWithinOneTimestamp) {
  constexpr int kMaxFileCount = 12;
  const TemporaryDirectory directory;
  const std::string volume = directory.get_path() + "/volume";
  const std::string command = fmt::format(
      "mount --make-rprivate / && mkdir {0} && mkfs.ext4 -q -I 128 {0}.image 32M && mount -o loop {0}.image {0}",
      volume);
  bool is_mounted = false;
  bool has_equal_times = false;
  // The mount namespace ends with the thread.
  std::thread([&] {
    is_mounted = ::unshare(CLONE_NEWNS) == 0 && std::system(command.c_str()) == 0;
    if (!is_mounted) return;
    const auto store = create_local_store(volume);
    struct stat status{};
    for (int index = 0; index < kMaxFileCount && !has_equal_times; ++index) {
      const LedgerRecord record =
          require_value(SampleFile({"acme", std::to_string(index)}, 1, 10).deliver_file(*store));
      const std::time_t previous_time = status.st_mtime;
      ASSERT_EQ(::stat((volume + "/" + record.path).c_str(), &status), 0);
      has_equal_times = status.st_mtime == previous_time;
    }
  }).join();
  if (!is_mounted) GTEST_SKIP() << "cannot mount ext4";
  EXPECT_TRUE(has_equal_times);
}

}  // namespace
}  // namespace crossflow
