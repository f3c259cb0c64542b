// The removal of a release whose retention has ended.
#include <gmock/gmock.h>

#include "ground/ledger/store_backends/open_store.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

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
    const auto store = require_value(open_directory_store(*process, "store", {.seed = seed}));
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

    EXPECT_THAT(require_value(process->list_directory("store/.crossflow/staging/imaging")),
                Not(Contains(HasSubstr("removed-"))));
    disk.lose_power();
    EXPECT_EQ(disk.mount_observer()->has_path("store/imaging/scene"), false);
  }
}

TEST(ReleaseRemovalTest, FailsIfTheStagingAreaIsDeletedBeforeTheRename) {
  SimulatedDisk disk(1);
  const auto process = disk.mount_file_system();
  const auto observer = disk.mount_observer();
  const auto store = require_value(open_directory_store(*process, "store", {}));
  const FileKey key{"imaging", "scene"};
  require_value(SampleFile(key, 1, 10).deliver_file(*store));
  const LedgerRecord record = require_value(store->read_record(key)).value();

  process->set_operation_hook([&](std::string_view operation, const std::string& /*path*/) {
    return operation.starts_with("rename") ? remove_tree(*observer, "store/.crossflow/staging") : Result<>();
  });
  EXPECT_FALSE(store->remove_release(record));
  EXPECT_EQ(observer->has_path("store/imaging/scene"), true);
}

}  // namespace
}  // namespace crossflow
