#include "releases/record_maintenance.hpp"

#include <gtest/gtest.h>

#include "storage/rollback_detection/guarded_store.hpp"
#include "tests/storage/test_support.hpp"

namespace crossflow {
namespace {

TEST(RecordMaintenanceTest, PacksOldRecordsOnlyAfterTheStartDelay) {
  const TemporaryDirectory directory;
  GuardedStore ground(make_directory_location(get_posix_file_system(), directory.get_path()), {}, {.seed = 1}, 1);
  for (const char* file_id : {"a", "b"}) require_value(SampleFile({"imaging", file_id}, 1, 10).deliver_file(ground));
  const auto count_links = [&](WallTime now) {
    require_value(compact_due_records({directory.get_path()}, now));
    return std::filesystem::hard_link_count(directory.get_path() + "/.crossflow/ledger/imaging/a.json");
  };
  const WallTime upgrade_time = kStartTime + 100 * 24h;
  EXPECT_EQ(count_links(upgrade_time), 1);
  EXPECT_EQ(count_links(upgrade_time + kCompactionStartDelay - 1s), 1);
  EXPECT_GT(count_links(upgrade_time + kCompactionStartDelay), 1);
}

TEST(RecordMaintenanceTest, WritesNothingIntoAnEmptyMountPoint) {
  const TemporaryDirectory directory;
  EXPECT_FALSE(update_usage_index({directory.get_path()}));
  EXPECT_FALSE(compact_due_records({directory.get_path()}, kStartTime));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace crossflow
