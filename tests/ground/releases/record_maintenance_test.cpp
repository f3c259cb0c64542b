#include "ground/releases/record_maintenance.hpp"

#include <gtest/gtest.h>

#include "ground/ledger/rollback_detection/guarded_store.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "tests/support/storage_support.hpp"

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

/// Returns whether a compaction packs old records `idle_duration` after the last release of a node of version 0.2.0.
/// `unseen_signers` has node names by file ID. That node has released "legacy", and an upgraded one "later".
Result<bool> is_packed_after_legacy_release(Duration idle_duration,
                                            const std::map<std::string, std::string>& unseen_signers = {}) {
  const TemporaryDirectory directory;
  GuardedStore ground(make_directory_location(get_posix_file_system(), directory.get_path()), {}, {.seed = 1}, 1);
  for (const char* file_id : {"a", "b"}) require_value(SampleFile({"imaging", file_id}, 1, 10).deliver_file(ground));
  require_value(compact_due_records({directory.get_path()}, kStartTime));
  SampleFile legacy_file({"imaging", "legacy"}, 1, 10);
  const WallTime release_time = legacy_file.release.release_time = kStartTime + 100 * 24h;
  // As in version 0.2.0, its record has no log position, and the history lists it.
  require_value(legacy_file.deliver_file(
      *require_value(open_directory_store(get_posix_file_system(), directory.get_path(), {.seed = 2}))));
  require_value(legacy_file.deliver_file(ground));
  GuardedStore upgraded_ground(make_directory_location(get_posix_file_system(), directory.get_path()), {}, {.seed = 3},
                               2);
  SampleFile later_file({"imaging", "later"}, 1, 10);
  later_file.release.release_time = release_time + 1s;
  require_value(later_file.deliver_file(upgraded_ground));
  const auto find_unseen_signer = [&](const LedgerRecord& record) -> std::optional<std::string> {
    const auto position = unseen_signers.find(record.key.file.file_id);
    return position == unseen_signers.end() ? std::nullopt : std::optional(position->second);
  };
  const std::string record_path = directory.get_path() + "/.crossflow/ledger/imaging/a.json";
  const Result<> result = compact_due_records({directory.get_path()}, release_time + idle_duration, find_unseen_signer);
  const bool is_packed = std::filesystem::hard_link_count(record_path) > 1;
  EXPECT_TRUE(result || !is_packed);
  return result.map([&] { return is_packed; });
}

TEST(RecordMaintenanceTest, PacksNothingWhileALegacyNodeReleasesFiles) {
  EXPECT_FALSE(require_value(is_packed_after_legacy_release(1h)));
  EXPECT_TRUE(require_value(is_packed_after_legacy_release(kCompactionStartDelay)));
}

TEST(RecordMaintenanceTest, PacksNothingWhileALegacyNodeIsIdle) {
  const Duration idle_duration = kCompactionStartDelay + 24h;
  const Result<bool> result = is_packed_after_legacy_release(idle_duration, {{"legacy", "north"}, {"later", "south"}});
  ASSERT_FALSE(result.has_value());
  EXPECT_EQ(result.error().code, ErrorCode::Conflict);
  EXPECT_NE(result.error().message.find("ground node north"), std::string::npos);
  EXPECT_TRUE(require_value(is_packed_after_legacy_release(idle_duration, {{"legacy", "north"}, {"later", "north"}})));
}

TEST(RecordMaintenanceTest, PacksNothingBesideALegacyNodeWithoutReleases) {
  const TemporaryDirectory directory;
  GuardedStore ground(make_directory_location(get_posix_file_system(), directory.get_path()), {}, {.seed = 1}, 1);
  for (const char* file_id : {"a", "b"}) require_value(SampleFile({"imaging", file_id}, 1, 10).deliver_file(ground));
  const auto count_links = [&](WallTime now) {
    for (int count = 0; count < 2; ++count) require_value(ground.collect_staging(now));
    require_value(compact_due_records({directory.get_path()}, now));
    return std::filesystem::hard_link_count(directory.get_path() + "/.crossflow/ledger/imaging/a.json");
  };
  const WallTime stop_time = kStartTime + 100 * 24h;
  for (const WallTime now : {kStartTime, stop_time}) {
    // All that an idle node of version 0.2.0 changes in a store: its collector empties this directory.
    for (const auto& entry : std::filesystem::directory_iterator(directory.get_path() + "/.crossflow/temporary"))
      std::filesystem::remove(entry);
    EXPECT_EQ(count_links(now), 1);
  }
  EXPECT_EQ(count_links(stop_time + kMinLegacyProbeAge - 1s), 1);
  EXPECT_GT(count_links(stop_time + kMinLegacyProbeAge), 1);
}

TEST(RecordMaintenanceTest, FailedCompactionStopsOnlyItsStore) {
  const TemporaryDirectory directory;
  const std::vector stores{directory.get_path() + "/first", directory.get_path() + "/second"};
  for (std::size_t index = 0; index < stores.size(); ++index) {
    std::filesystem::create_directory(stores[index]);
    GuardedStore ground(make_directory_location(get_posix_file_system(), stores[index]), {index, stores.size()},
                        {.seed = index + 1}, 1);
    for (const char* file_id : {"a", "b"}) require_value(SampleFile({"imaging", file_id}, 1, 10).deliver_file(ground));
  }
  require_value(compact_due_records(stores, kStartTime));
  // A directory can be neither read nor replaced as a record.
  const std::string start_path = stores[0] + "/.crossflow/compaction/start";
  ASSERT_TRUE(std::filesystem::remove(start_path));
  ASSERT_TRUE(std::filesystem::create_directory(start_path));
  EXPECT_FALSE(compact_due_records(stores, kStartTime + 100 * 24h));
  EXPECT_GT(std::filesystem::hard_link_count(stores[1] + "/.crossflow/ledger/imaging/a.json"), 1);
}

TEST(RecordMaintenanceTest, WritesNothingIntoAnEmptyMountPoint) {
  const TemporaryDirectory directory;
  EXPECT_FALSE(update_usage_index({directory.get_path()}));
  EXPECT_FALSE(compact_due_records({directory.get_path()}, kStartTime));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace crossflow
