#include "base/file_system/mount_table.hpp"

#include <gmock/gmock.h>

#include "tests/support/temporary_file_test.hpp"

namespace crossflow {
namespace {

TEST_F(TemporaryFileTest, MountTableFindsTheSourceOfABindMount) {
  append_text(
      "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
      "2 1 8:2 / /data\\040disk rw - ext4 /dev/sda2 rw\n"
      "3 1 8:2 /store/imaging /outgoing/view rw - ext4 /dev/sda2 rw\n"
      "4 2 8:2 /inbox /data\\040disk/inbox rw - ext4 /dev/sda2 rw\n"
      "malformed\n");
  const MountTable table = MountTable::read(path.c_str()).value();
  EXPECT_THAT(table.list_aliases("/outgoing/view/a"),
              testing::ElementsAre("/outgoing/view/a", "/data disk/store/imaging/a"));
  EXPECT_THAT(table.list_aliases("/outgoing/viewer"), testing::ElementsAre("/outgoing/viewer"));
  EXPECT_EQ(table.find_mount_point("/outgoing/view"), "/outgoing/view");
  EXPECT_EQ(table.find_mount_point("/outgoing/viewer"), "/");
  EXPECT_EQ(table.find_mount_point("/data disk/inbox/a"), "/data disk");
  EXPECT_FALSE(MountTable::read("/dev/null/absent"));
}

}  // namespace
}  // namespace crossflow
