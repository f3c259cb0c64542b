// The removal of a release, by its tenant or at the end of its retention.
#include <gmock/gmock.h>

#include "tests/support/test_stores.hpp"

namespace crossflow {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

TEST(ReleaseRemovalTest, RetryAfterAFailedSyncDeletesTheContentDurably) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedDisk disk(seed);
    const auto process = disk.mount_file_system();
    SimulatedCatalog catalog;
    const auto store = open_test_store(catalog, *process, {.seed = seed});
    const FileKey key{"imaging", "scene"};
    require_value(SampleFile(key, 1, 10).deliver_file(*store));
    const LedgerRecord record = require_value(store->read_record(key)).value();

    process->set_operation_hook([](std::string_view operation, const std::string& path) -> Result<> {
      if (operation == "sync_directory" && path == "store/imaging") return make_error(ErrorCode::Io, "injected");
      return {};
    });
    ASSERT_FALSE(store->remove_release(record));
    process->set_operation_hook({});
    require_value(store->remove_release(record));
    require_value(store->collect_staging(kStartTime));

    EXPECT_THAT(require_value(process->list_directory("store/.crossflow/publishing/imaging")),
                Not(Contains(HasSubstr("removed-"))));
    disk.lose_power();
    EXPECT_EQ(disk.mount_observer()->has_path("store/imaging/scene"), false);
  }
}

TEST(ReleaseRemovalTest, FailsIfThePublicationAreaIsDeletedBeforeTheRename) {
  SimulatedDisk disk(1);
  const auto process = disk.mount_file_system();
  const auto observer = disk.mount_observer();
  SimulatedCatalog catalog;
  const auto store = open_test_store(catalog, *process);
  const FileKey key{"imaging", "scene"};
  require_value(SampleFile(key, 1, 10).deliver_file(*store));
  const LedgerRecord record = require_value(store->read_record(key)).value();

  process->set_operation_hook([&](std::string_view operation, const std::string& /*path*/) {
    return operation.starts_with("rename") ? remove_tree(*observer, "store/.crossflow/publishing") : Result<>();
  });
  EXPECT_FALSE(store->remove_release(record));
  EXPECT_EQ(observer->has_path("store/imaging/scene"), true);
}

TEST(TenantRemovalTest, PowerLossAfterAnUnsyncedRemovalCanOnlyBringBackTheSameFile) {
  const SampleFile file({"acme", "scene"}, 1, 100);
  const std::string directory = "store/acme/scene";
  const std::string path = directory + "/" + file.release.name;
  std::map<std::string, int> outcome_counts;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    SimulatedDisk disk(seed);
    SimulatedCatalog catalog;
    const auto tenant = disk.mount_observer();
    const auto process = disk.mount_file_system();
    std::uint64_t operation_count = 0;  // Since the release.
    const auto take_release = [&] {
      EXPECT_EQ(require_value(read_whole_file(*tenant, path)), file.content);
      require_value(remove_tree(*tenant, directory));
    };
    process->set_operation_hook([&](std::string_view, const std::string&) {
      if (operation_count == 0 && !require_value(tenant->has_path(directory))) return Result<>();
      if (operation_count == 0) take_release();
      if (operation_count++ == seed % 4) disk.lose_power();
      return Result<>();
    });
    std::ignore = file.deliver_file(*open_test_store(catalog, *process, {.seed = 1}));
    ASSERT_GT(operation_count, 0U);
    disk.lose_power();
    const bool is_removal_undone = require_value(tenant->has_path(directory));

    const auto next_process = disk.mount_file_system();
    const auto store = open_test_store(catalog, *next_process, {.seed = 2});
    for (int attempt = 0; attempt < 2; ++attempt) std::ignore = file.deliver_file(*store);
    ASSERT_EQ(describe_result(file.deliver_file(*store)), "ok") << "seed " << seed;
    const Result<Bytes> content = read_whole_file(*tenant, path);
    ASSERT_EQ(content.value_or(file.content), file.content) << "seed " << seed;
    // Only the tenant's own removal can leave an empty directory.
    ASSERT_EQ(require_value(tenant->has_path(directory)), content || is_removal_undone) << "seed " << seed;
    ++outcome_counts[fmt::format("is_removal_undone {}, has_file {}", is_removal_undone, content.has_value())];
  }
  for (const auto& [outcome, count] : outcome_counts) fmt::print("{}: {}\n", outcome, count);
  EXPECT_EQ(outcome_counts.size(), 4U);
}

}  // namespace
}  // namespace crossflow
