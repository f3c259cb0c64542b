// A store is lost between a publication and its transaction, while the store of the second copy fails.
#include <gmock/gmock.h>

#include "testbed/fault_trials/file_tree.hpp"
#include "tests/ground/catalog/catalog_site.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kStoreCount = 3;
const SampleFile kFile{{"acme", "scene"}, 1, 1000};

StoreIndices list_publishers(const CatalogSite& site) {
  StoreIndices indices;
  for (std::size_t index = 0; index < kStoreCount; ++index) {
    if (site.observer->has_path(CatalogSite::get_directory(index) + "/acme/scene") == true) indices.insert(index);
  }
  return indices;
}

/// Stops the node after its publication, before `files` has a row.
void interrupt_release(CatalogSite& site) {
  const auto store = site.start_process({[&] { return list_publishers(site).empty(); }});
  require_value(store->get_guard().set_copy_count("", 2));
  EXPECT_FALSE(kFile.deliver_file(*store));
}

TEST(OrphanedCopyTest, ArchiveBeforeTheImportCausesNoSecondPublication) {
  CatalogSite site("ddd", /*seed=*/1, /*server=*/nullptr);
  interrupt_release(site);
  const StoreIndices publishers = list_publishers(site);
  ASSERT_EQ(publishers.size(), 1);
  Database& database = site.catalog.get_database();
  const std::size_t copy_index =
      require_value(database.read_rows({"SELECT store_id FROM copies"})).at(0)[0].get_unsigned();
  require_value(remove_tree(*site.observer, CatalogSite::get_directory(*publishers.begin())));
  site.failing_directory = CatalogSite::get_directory(copy_index);
  const auto store = site.start_process();
  CatalogGuard& guard = store->get_guard();
  std::ignore = guard.retire_store(*publishers.begin(), /*is_lost=*/true);
  ASSERT_EQ(site.count_rows("copies WHERE state = 'orphaned'"), 1);

  site.failing_directory.clear();
  require_value(guard.check_store(copy_index));
  require_value(guard.check_catalog());
  require_value(store->collect_staging(kStartTime));  // It writes the archives that are due.
  for (int count = 0; count < 3; ++count) require_value(store->repair_copies(kStartTime));

  EXPECT_TRUE(kFile.deliver_file(*store));
  EXPECT_THAT(list_publishers(site), testing::IsEmpty());
  require_value(store->collect_staging(kStartTime));
  EXPECT_EQ(site.count_rows("sessions WHERE state = 'closed' AND archive_time = 0"), 0);
}

}  // namespace
}  // namespace crossflow
