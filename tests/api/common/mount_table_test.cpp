#include "api/common/mount_table.hpp"

#include <gmock/gmock.h>

#include <sstream>

namespace crossflow {
namespace {

TEST(MountTableTest, FindsTheSourceOfABindMount) {
  std::istringstream input(
      "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
      "2 1 8:2 / /data\\040disk rw - ext4 /dev/sda2 rw\n"
      "3 1 8:2 /store/imaging /outgoing/view rw - ext4 /dev/sda2 rw\n"
      "malformed\n");
  const MountTable table(input);
  EXPECT_THAT(table.list_aliases("/outgoing/view/a"),
              testing::ElementsAre("/outgoing/view/a", "/data disk/store/imaging/a"));
  EXPECT_THAT(table.list_aliases("/outgoing/viewer"), testing::ElementsAre("/outgoing/viewer"));
}

}  // namespace
}  // namespace crossflow
