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
  EXPECT_FALSE(kFile.deliver_file(*store));
}

std::size_t read_store_index(CatalogSite& site, const std::string& tables) {
  return require_value(site.catalog.get_database().read_rows({"SELECT store_id FROM " + tables}))
      .at(0)[0]
      .get_unsigned();
}

/// Deletes and retires the store `lost_index` during an outage of the store `failed_index`.
std::unique_ptr<CatalogStore> lose_store(CatalogSite& site, std::size_t lost_index, std::size_t failed_index) {
  require_value(remove_tree(*site.observer, CatalogSite::get_directory(lost_index)));
  site.failing_directory = CatalogSite::get_directory(failed_index);
  auto store = site.start_process();
  std::ignore = store->get_guard().retire_store(lost_index, /*is_lost=*/true);
  EXPECT_EQ(site.count_rows("stores WHERE state = 'lost'"), 1);
  site.failing_directory.clear();
  return store;
}

TEST(OrphanedCopyTest, ArchiveBeforeTheImportCausesNoSecondPublication) {
  CatalogSite site("ddd", /*seed=*/1);
  require_value(site.start_process()->get_guard().set_copy_count("", 2));
  interrupt_release(site);
  const StoreIndices publishers = list_publishers(site);
  ASSERT_EQ(publishers.size(), 1);
  const std::size_t copy_index = read_store_index(site, "copies");
  const auto store = lose_store(site, *publishers.begin(), copy_index);
  ASSERT_EQ(site.count_rows("copies WHERE state = 'orphaned'"), 1);

  require_value(store->get_guard().check_store(copy_index));
  require_value(store->get_guard().check_catalog());
  require_value(store->collect_staging(kStartTime));  // It writes the archives that are due.
  for (int count = 0; count < 3; ++count) require_value(store->repair_copies(kStartTime));

  EXPECT_TRUE(kFile.deliver_file(*store));
  EXPECT_THAT(list_publishers(site), testing::IsEmpty());
  require_value(store->collect_staging(kStartTime));
  EXPECT_EQ(site.count_rows("sessions WHERE state = 'closed' AND archive_time = 0"), 0);
}

TEST(OrphanedCopyTest, RevokedClaimInAFailedStoreCausesNoSecondPublication) {
  int case_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CatalogSite site("ddd", seed);
    require_value(site.start_process()->get_guard().set_copy_count("", 2));
    EXPECT_FALSE(kFile.deliver_file(*site.start_process({[&] { return site.count_rows("claims") == 0; }})));
    const std::size_t claim_index = read_store_index(site, "claims JOIN sessions USING (session_id)");
    interrupt_release(site);
    const StoreIndices publishers = list_publishers(site);
    ASSERT_EQ(publishers.size(), 1);
    if (publishers.contains(claim_index)) continue;
    ++case_count;
    const auto store = lose_store(site, *publishers.begin(), claim_index);

    require_value(store->get_guard().check_store(claim_index));
    require_value(store->get_guard().check_catalog());
    for (int count = 0; count < 3; ++count) require_value(store->repair_copies(kStartTime));
    EXPECT_TRUE(kFile.deliver_file(*store));
    EXPECT_THAT(list_publishers(site), testing::IsEmpty());
  }
  EXPECT_GT(case_count, 0);
}

}  // namespace
}  // namespace crossflow
