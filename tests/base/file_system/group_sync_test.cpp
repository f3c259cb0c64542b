#include "base/file_system/group_sync.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

std::string format_memory_information(int dirty_mebibytes, int writeback_mebibytes) {
  return fmt::format("MemTotal: 32937276 kB\nDirty: {:10} kB\nWriteback: {:6} kB\nWritebackTmp: 0 kB\n",
                     dirty_mebibytes << 10, writeback_mebibytes << 10);
}

TEST(VolumeSyncTest, RequiresAKernelThatReportsEveryError) {
  const std::string memory_information = format_memory_information(0, 0);
  for (const char* release : {"5.17.0", "6.1.0-28-amd64", "10.0.3"})
    EXPECT_TRUE(should_sync_volume(release, memory_information)) << release;
  for (const char* release : {"5.16.20", "5.8.0", "4.19.0-27-amd64", "unknown"})
    EXPECT_FALSE(should_sync_volume(release, memory_information)) << release;
}

TEST(VolumeSyncTest, RequiresLittleUnwrittenData) {
  EXPECT_TRUE(should_sync_volume("6.1.0", format_memory_information(200, 56)));
  EXPECT_FALSE(should_sync_volume("6.1.0", format_memory_information(200, 57)));
  EXPECT_FALSE(should_sync_volume("6.1.0", "MemTotal: 1 kB\n"));
}

}  // namespace
}  // namespace crossflow
