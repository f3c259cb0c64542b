#include "daemon/process/state_directory.hpp"

#include <gmock/gmock.h>

#include "tests/support/temporary_file_test.hpp"

namespace crossflow {
namespace {

TEST_F(TemporaryFileTest, StateDirectoryRequiresTheVolumesAboveIt) {
  append_text(
      "# A comment\n"
      "/dev/sdb1 /image\\040data ext4 nofail 0 2\n"
      "/dev/sdc1 /image ext4 defaults 0 2\n"
      "/other /image\\040data/state none bind 0 0\n"
      "/dev/sdd1 none swap sw 0 0\n");
  const std::vector<std::string> mount_points = list_required_mount_points(path, "/image data/state");
  ASSERT_THAT(mount_points, testing::ElementsAre("/image data"));
  EXPECT_FALSE(StateDirectory(path + ".state", mount_points).get_status());
  EXPECT_FALSE(std::filesystem::exists(path + ".state"));
  EXPECT_TRUE(StateDirectory(path + ".state", {"/", "/proc"}).get_status());
  std::filesystem::remove_all(path + ".state");
}

}  // namespace
}  // namespace crossflow
