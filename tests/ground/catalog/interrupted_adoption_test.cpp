// An adoption that a crash or a mount interrupts.
#include <gtest/gtest.h>

#include "tests/ground/catalog/catalog_site.hpp"
#include "tests/support/test_stores.hpp"

namespace crossflow {
namespace {

TEST(InterruptedAdoptionTest, LossOfAnUnsyncedEpochRecordIsNoRestoreOfTheStore) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedDisk disk(seed);
    SimulatedCatalog catalog;
    std::uint64_t process_count = 0;
    // Runs a process that is killed at its first `operation` on a path of the epoch records.
    const auto run_process = [&](std::string_view operation, bool should_adopt) {
      const auto process = disk.mount_file_system();
      process->set_operation_hook([&](std::string_view current_operation, const std::string& path) {
        if (current_operation == operation && path.find("/epochs") != std::string::npos) process->kill_process();
        return Result<>();
      });
      const auto store = open_simulated_store(catalog.connect(), *process, {"store"}, {.seed = ++process_count});
      if (should_adopt) std::ignore = store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false);
      return store->get_guard().check_catalog();
    };
    require_value(run_process("", /*should_adopt=*/false));
    catalog.restart_server();
    ASSERT_FALSE(run_process("sync_directory", /*should_adopt=*/false));
    catalog.restore_snapshot(SimulatedDisk(0));
    ASSERT_FALSE(run_process("link", /*should_adopt=*/true));
    disk.lose_power();
    require_value(run_process("", /*should_adopt=*/true));
    EXPECT_EQ(require_value(catalog.get_database().read_rows({"SELECT generation FROM stores"})).at(0)[0], 0);
  }
}

TEST(InterruptedAdoptionTest, StoreThatIsMountedMeanwhileKeepsItsIdentity) {
  for (int operation_index = 0, remaining_count = -1; remaining_count < 0; ++operation_index) {
    SCOPED_TRACE(operation_index);
    CatalogSite site("dd", 1);
    require_value(SampleFile({"acme", "scene"}, 1, 100).deliver_file(*site.start_process()));
    site.catalog.restore_snapshot(SimulatedDisk(0));
    require_value(site.observer->rename_path("store-0", "volume"));
    require_value(site.observer->create_directory("store-0"));
    remaining_count = operation_index;
    const auto store = site.start_process({[&] {
      if (remaining_count-- != 0) return true;
      require_value(remove_tree(*site.observer, "store-0"));
      return site.observer->rename_path("volume", "store-0").has_value();
    }});
    std::ignore = store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false);
    if (remaining_count >= 0) break;
    require_value(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false));
    EXPECT_EQ(require_value(site.catalog.get_database().read_rows({"SELECT MAX(generation) FROM stores"})).at(0)[0], 0);
  }
}

TEST(InterruptedAdoptionTest, RecoveryByAnotherNodeDoesNotFailTheCommand) {
  for (const bool starts_epoch : {false, true}) {
    for (int operation_index = 0, remaining_count = -1; remaining_count < 0; ++operation_index) {
      SCOPED_TRACE(fmt::format("operation {}, starts_epoch {}", operation_index, starts_epoch));
      CatalogSite site("dd", 1);
      require_value(SampleFile({"acme", "scene"}, 1, 100).deliver_file(*site.start_process()));
      site.catalog.restore_snapshot(SimulatedDisk(0));
      remaining_count = operation_index;
      const auto other_store = site.start_process();
      const auto store = site.start_process({[&] {
        if (remaining_count-- == 0 && other_store->get_guard().check_catalog() && starts_epoch)
          require_value(other_store->get_guard().set_copy_count("other", 1));
        return true;
      }});
      const auto locations = store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false);
      ASSERT_TRUE(locations) << locations.error().message;
      EXPECT_EQ(locations->size(), 2);
      EXPECT_EQ(site.count_rows("files"), 1);
    }
  }
}

}  // namespace
}  // namespace crossflow
