#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <thread>

#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

/// On every kernel, ramfs has the timestamps of the coarse clock, as all file systems had before Linux 6.13.
TEST(ChangeTimeTest, WriteWithinOneClockTickIsDetected) {
  const TemporaryDirectory directory;
  bool is_mounted = false;
  // The mount namespace ends with the thread.
  std::thread([&] {
    is_mounted = ::unshare(CLONE_NEWNS) == 0 && ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                 ::mount("volume", directory.get_path().c_str(), "ramfs", 0, nullptr) == 0;
    if (!is_mounted) return;
    FileSystem& file_system = get_posix_file_system();
    const std::string path = directory.get_path() + "/scene";
    const auto file = require_value(file_system.open_file(path, OpenMode::Create));
    for (int index = 0; index < 50; ++index) {
      require_value(file->write_bytes(0, Bytes{1}));
      ChangeTime change_time = require_value(file->get_change_time());
      if (index % 2 == 1) {  // As a publication does after its read-back.
        require_value(file_system.link_file(path, path + std::to_string(index)));
        change_time = require_value(file->get_change_time());
      }
      require_value(file->write_bytes(0, Bytes{2}));
      ASSERT_NE(require_value(file->get_change_time()), change_time) << index;
    }
  }).join();
  if (!is_mounted) GTEST_SKIP() << "cannot mount ramfs";
}

}  // namespace
}  // namespace crossflow
