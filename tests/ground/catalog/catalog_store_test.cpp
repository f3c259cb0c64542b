// The choice of a store, and what a catalog makes of stores that are wrong, restored or incomplete.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "ground/queries/release_source.hpp"
#include "testbed/fault_trials/file_tree.hpp"
#include "tests/ground/catalog/catalog_site.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

SampleFile make_small_file(int number) {
  return {{"acme", std::to_string(number)}, static_cast<std::uint64_t>(number), 100};
}
SampleFile make_large_file(int number, std::uint64_t size = 3000) {
  return {{"acme", std::to_string(number)}, static_cast<std::uint64_t>(number), size, 1000};
}

void replace_directory(CatalogSite& site, const std::string& directory, const FileTree& tree) {
  remove_durably(*site.observer, directory);
  write_tree(*site.observer, directory, tree);
}

TEST(StoreChoiceTest, UploadGoesToTheStoreWithTheLeastRemainingBytesOfAllNodes) {
  CatalogSite site("ddd", 1);
  const auto start_upload = [&](int number, std::uint64_t size) {
    const auto store = site.start_process();
    const SampleFile file = make_large_file(number, size);
    require_value(file.write_segment(*store, 0));
    return store->find_content_store_index(file.key.file).value();
  };
  const std::vector indices{start_upload(0, 90'000), start_upload(1, 5000), start_upload(2, 50'000)};
  EXPECT_THAT(indices, testing::UnorderedElementsAre(0, 1, 2));
  EXPECT_EQ(start_upload(3, 60'000), indices[1]);
  EXPECT_EQ(start_upload(4, 2000), indices[2]);
}

TEST(StoreChoiceTest, SmallFilesAvoidAFailedStoreWithoutAnError) {
  CatalogSite site("dd", 1);
  const auto store = site.start_process();
  require_value(store->get_guard().check_catalog());
  site.failing_directory = CatalogSite::get_directory(0);
  for (int number = 0; number < 20; ++number) {
    site.now += StoreSelector::kErrorPenalty;
    EXPECT_EQ(require_value(make_small_file(number).deliver_file(*store)).store_index, 1U);
  }
  site.failing_directory.clear();
  site.now += StoreSelector::kErrorPenalty;
  std::set<std::size_t> indices;
  for (int number = 20; number < 40; ++number)
    indices.insert(require_value(make_small_file(number).deliver_file(*store)).store_index);
  EXPECT_THAT(indices, ElementsAre(0, 1));
}

TEST(StoreChoiceTest, UploadMovesOnceItsStoreHasFailedForAWhile) {
  CatalogSite site("dd", 1);
  const auto store = site.start_process();
  const SampleFile file = make_large_file(1);
  require_value(file.write_segment(*store, 0));
  const std::size_t first_index = store->find_content_store_index(file.key.file).value();
  site.failing_directory = CatalogSite::get_directory(first_index);
  EXPECT_FALSE(file.write_segment(*store, 1));
  site.now += 1s;
  EXPECT_FALSE(file.write_segment(*store, 1));
  EXPECT_THAT(require_value(store->get_status(file.key, kStartTime)).stored_segments, ElementsAre(0));
  site.now += 2s;
  EXPECT_FALSE(file.write_segment(*store, 1));
  EXPECT_EQ(require_value(file.deliver_file(*store)).store_index, 1 - first_index);
  site.failing_directory.clear();
  require_value(store->collect_staging(kStartTime));
  EXPECT_THAT(site.take_releases(file.key.file, file.release.name), ElementsAre(file.content));
  require_value(store->get_guard().check_store(1 - first_index));
  EXPECT_THAT(site.list_leftovers("acme"), IsEmpty());
}

TEST(CatalogStoreTest, RecoveryCreatesNoStoreInAMountPointThatAppearsAtAnyStep) {
  for (int step = 0;; ++step) {
    CatalogSite site("d", 1);
    require_value(make_small_file(0).deliver_file(*site.start_process()));
    site.catalog.restart_server();
    int remaining_count = step;
    const auto store = site.start_process({[&] {
      if (remaining_count-- != 0) return true;
      require_value(site.observer->rename_directory("store-0", "unmounted", /*leaves_tombstone=*/false));
      require_value(site.observer->create_directory("store-0"));
      return true;
    }});
    std::ignore = store->get_guard().check_catalog();
    if (remaining_count >= 0) break;  // The recovery has fewer steps.
    ASSERT_THAT(require_value(site.observer->list_directory("store-0")), IsEmpty()) << step;
  }
}

TEST(CatalogStoreTest, OpenSessionReleasesNothingIntoAnEmptiedBucket) {
  MockS3Server server;
  CatalogSite site("s", 1, &server);
  const auto store = site.start_process();
  require_value(make_small_file(0).deliver_file(*store));
  server.clear_bucket();
  EXPECT_THAT(describe_result(make_small_file(1).deliver_file(*store)), HasSubstr("holds no delivery store"));
}

void expect_recovery_without_a_store(bool is_restore) {
  CatalogSite site("dd", 1);
  const SampleFile file = make_small_file(0);
  const auto is_published = [&] {
    return *site.observer->has_path("store-0/acme/0") || *site.observer->has_path("store-1/acme/0");
  };
  // The node dies directly after its rename.
  EXPECT_FALSE(file.deliver_file(*site.start_process({[&] { return !is_published(); }})));
  const std::size_t index = *site.observer->has_path("store-0/acme/0") ? 0 : 1;
  EXPECT_THAT(site.take_releases(file.key.file, file.release.name), ElementsAre(file.content));
  site.failing_directory = CatalogSite::get_directory(index);
  is_restore ? site.catalog.restore_snapshot(site.catalog.take_snapshot()) : site.catalog.restart_server();
  const auto store = site.start_process();
  if (is_restore) {
    EXPECT_THAT(describe_result(make_small_file(1).deliver_file(*store)), HasSubstr("crossflow store skip"));
    site.catalog.restart_server();  // That does not make it complete.
    EXPECT_THAT(describe_result(store->get_guard().check_catalog()), HasSubstr("crossflow store skip"));
    EXPECT_THAT(require_value(store->get_guard().skip_failed_stores()), ElementsAre(site.failing_directory));
  }
  for (int number = 1; number < 10; ++number)
    EXPECT_EQ(require_value(make_small_file(number).deliver_file(*store)).store_index, 1 - index);
  EXPECT_FALSE(file.deliver_file(*store));

  site.failing_directory.clear();
  site.now += StoreSelector::kErrorPenalty;
  require_value(store->get_guard().check_store(index));
  EXPECT_EQ(require_value(file.deliver_file(*store)).store_index, index);
  EXPECT_THAT(site.take_releases(file.key.file, file.release.name), IsEmpty());
  std::set<std::size_t> indices;
  for (int number = 10; number < 30; ++number)
    indices.insert(require_value(make_small_file(number).deliver_file(*store)).store_index);
  EXPECT_THAT(indices, ElementsAre(0, 1));
}

TEST(CatalogStoreTest, RestartedCatalogSkipsAFailedStore) { expect_recovery_without_a_store(/*is_restore=*/false); }

TEST(CatalogStoreTest, RestoredCatalogWaitsForAFailedStoreUnlessItIsSkipped) {
  expect_recovery_without_a_store(/*is_restore=*/true);
}

TEST(CatalogStoreTest, RestartedCatalogThatAStoreShowsToBeSupersededSkipsNoStore) {
  CatalogSite site("dd", 1);
  require_value(make_small_file(0).deliver_file(*site.start_process()));
  const auto former_node = site.start_process({.stays_with_server = true});
  require_value(former_node->get_guard().check_catalog());
  site.failing_directory = CatalogSite::get_directory(0);
  site.catalog.restart_server();
  require_value(make_small_file(1).deliver_file(*site.start_process()));
  site.failing_directory.clear();
  // Only store 1 has the later epoch record.
  EXPECT_FALSE(former_node->get_guard().check_store(1));
  EXPECT_THAT(describe_result(former_node->get_guard().check_catalog()), HasSubstr("later state"));
  EXPECT_FALSE(make_small_file(1).deliver_file(*former_node));
}

TEST(CatalogStoreTest, RestoreThatRemovesOnlyTheClosureOfAnEmptySessionIsReported) {
  CatalogSite site("d", 1);
  // The node dies between the start of its session and its first entry.
  EXPECT_FALSE(make_small_file(0).deliver_file(*site.start_process({[&] {
    return site.catalog.get_database().read_rows({"SELECT 1 FROM sessions"}).value_or(std::vector<SqlRow>()).empty();
  }})));
  site.catalog.restart_server();
  std::optional<FileTree> backup;
  const auto store = site.start_process({[&] {
    if (!backup && site.count_rows("stores WHERE recorded_epoch = 2") > 0)
      backup = read_tree(*site.observer, "store-0");
    return true;
  }});
  require_value(store->get_guard().check_catalog());
  require_value(store->get_guard().check_store(0));
  ASSERT_EQ(site.count_rows("sessions WHERE state = 'closed' AND last_entry > 0 AND last_batch_entry = 0"), 1);
  replace_directory(site, "store-0", backup.value());
  EXPECT_THAT(describe_result(store->get_guard().check_store(0)), testing::StartsWith("conflict"));
}

/// Lists two of six releases, restores a backup with all six, and returns the file IDs of both listings.
std::vector<std::string> list_releases_across_a_restore(bool restores_older_backup_first) {
  CatalogSite site("d", 1);
  const std::unique_ptr<CatalogStore> stores[] = {site.start_process(), site.start_process()};
  require_value(stores[0]->get_guard().check_catalog());
  SimulatedDisk older_backup = site.catalog.take_snapshot();
  // An import numbers these releases by session, which is another order.
  for (int number = 0; number < 6; ++number) require_value(make_small_file(number).deliver_file(*stores[number % 2]));
  SimulatedDisk newer_backup = site.catalog.take_snapshot();
  restores_older_backup_first ? site.catalog.restore_snapshot(std::move(older_backup)) : site.catalog.restart_server();
  require_value(site.start_process()->get_guard().check_catalog());

  std::vector<std::string> file_ids;
  ReleaseQuery query{{"acme"}, ReleaseOrder::Log};
  const auto read_page = [&](std::size_t max_count) {
    const auto open_store = [&](const std::string& location) {
      return Result<std::unique_ptr<BlobStore>>(open_directory_blob_store(*site.observer, location, {}));
    };
    OpenCatalog catalog{.database = site.catalog.connect(), .stores = StoreSet(open_store)};
    query.max_count = max_count;
    const ReleasePage page = require_value(read_release_page(require_value(catalog.start_query()), query));
    for (const ListedRelease& release : page.releases) file_ids.push_back(release.record.key.file.file_id);
    query.cursor = page.cursor;
  };
  read_page(2);
  site.catalog.restore_snapshot(std::move(newer_backup));
  const auto store = site.start_process();
  require_value(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false));
  require_value(store->get_guard().check_catalog());
  read_page(10);
  return file_ids;
}

TEST(CatalogStoreTest, CursorSkipsNoReleaseIfANewerBackupReplacesAnOlderOne) {
  EXPECT_THAT(list_releases_across_a_restore(/*restores_older_backup_first=*/true),
              testing::IsSupersetOf({"0", "1", "2", "3", "4", "5"}));
}

TEST(CatalogStoreTest, CursorRepeatsNoReleaseThatTheOnlyRestoredBackupHas) {
  EXPECT_THAT(list_releases_across_a_restore(/*restores_older_backup_first=*/false),
              ElementsAre("0", "1", "2", "3", "4", "5"));
}

TEST(CatalogStoreTest, AdoptionOfAnUnusedStoreInPlaceOfTheFleetsNeedsCreate) {
  CatalogSite fleet_site("d", 1);
  const auto fleet_store = fleet_site.start_process();
  require_value(make_small_file(1).deliver_file(*fleet_store));
  CatalogSite site("d", 2);
  const auto store = site.start_process();
  CatalogGuard& guard = store->get_guard();
  require_value(guard.check_catalog());
  guard.set_known_stores(fleet_store->get_guard().get_announcement(), /*is_urgent=*/true, kStartTime);
  EXPECT_THAT(describe_result(make_small_file(1).deliver_file(*store)), HasSubstr("is not the store"));
  EXPECT_THAT(describe_result(guard.adopt_stores(std::nullopt, /*may_create=*/false)), HasSubstr("--create"));
  require_value(guard.adopt_stores(std::nullopt, /*may_create=*/true));
  require_value(make_small_file(1).deliver_file(*store));
}

TEST(StoreSelectorTest, OmitsABlockedStoreBesideASlowOne) {
  TimePoint now;
  StoreSelector selector(2, [&] { return now; }, /*seed=*/1);
  std::ignore = selector.measure_write(0, 0, 1, [&]() -> Result<> {
    std::ignore = selector.measure_write(1, 0, 1, [&]() -> Result<> { return now += 1s, Result<>(); });
    EXPECT_EQ(selector.list_candidates({}), (std::vector<std::size_t>{0, 1}));
    now += 2s;
    EXPECT_EQ(selector.list_candidates({}), std::vector<std::size_t>{1});
    EXPECT_EQ(selector.list_candidates({1}), std::vector<std::size_t>{0});
    return {};
  });
}

TEST(StoreSelectorTest, OmitsASlowOrHangingStoreUntilItsLatencyExpires) {
  TimePoint now;
  StoreSelector selector(3, [&] { return now; }, /*seed=*/1);
  for (const auto& [index, latency] : {std::pair(0, 10ms), std::pair(1, 30ms), std::pair(2, 500ms)})
    selector.measure_write(index, 0, 0, [&, latency = latency] { return now += latency; });
  EXPECT_THAT(selector.list_candidates({}), ElementsAre(0, 1));
  selector.measure_write(0, 0, 0, [&] {
    now += 2s;
    EXPECT_THAT(selector.list_candidates({}), ElementsAre(1));
    return true;
  });
  now += StoreSelector::kLatencyLifetime;
  EXPECT_THAT(selector.list_candidates({}), ElementsAre(0, 1, 2));
}

class RestoredStoreTest : public testing::Test {
 protected:
  RestoredStoreTest() {
    require_value(kept_file.deliver_file(*store));
    backup = read_tree(*site.observer, directory);
    catalog_backup = site.catalog.take_snapshot();
    require_value(lost_file.deliver_file(*store));
    known = store->get_guard().get_announcement();
    replace_directory(site, directory, backup);
  }

  CatalogSite site{"d", 1};
  const std::string directory = CatalogSite::get_directory(0);
  std::unique_ptr<CatalogStore> store = site.start_process();
  const SampleFile kept_file = make_small_file(1);
  const SampleFile lost_file = make_small_file(2);
  FileTree backup;
  std::optional<SimulatedDisk> catalog_backup;
  KnownStores known;
};

TEST_F(RestoredStoreTest, GivesNoReceiptForALostFileAndTakesNoNewOne) {
  EXPECT_THAT(describe_result(store->get_status(lost_file.key, kStartTime)),
              HasSubstr("older than the fleet's receipts"));
  EXPECT_EQ(store->get_closure_count(), 1U);
  EXPECT_FALSE(make_small_file(3).deliver_file(*store));
  EXPECT_THAT(describe_result(make_small_file(3).deliver_file(*site.start_process())),
              HasSubstr("older than the fleet's receipts"));
}

TEST_F(RestoredStoreTest, AfterAnAdoptionOnlyTheOperatorDecidesAboutALostFile) {
  EXPECT_THAT(require_value(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false)),
              ElementsAre(directory));
  EXPECT_TRUE(require_value(store->get_status(kept_file.key, kStartTime)).record);
  EXPECT_THAT(describe_result(lost_file.deliver_file(*store)),
              HasSubstr("nothing shows whether its tenant has had it"));
  require_value(store->get_guard().check_catalog());
  EXPECT_THAT(list_unresolved_files(*store), ElementsAre(lost_file.key.file));
  require_value(store->resolve_publication(lost_file.key.file, /*was_published=*/false));
  const LedgerRecord record = require_value(lost_file.deliver_file(*store));
  EXPECT_THAT(site.take_releases(lost_file.key.file, lost_file.release.name), ElementsAre(lost_file.content));

  // The catalog's backup has neither the adoption nor the resolution.
  site.catalog.restore_snapshot(std::move(*catalog_backup));
  store = site.start_process();
  require_value(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false));
  EXPECT_EQ(require_value(store->get_status(lost_file.key, kStartTime)).record, record);
}

TEST_F(RestoredStoreTest, OnlyTheFleetNoticesARestoreTogetherWithTheCatalog) {
  site.catalog.restore_snapshot(std::move(*catalog_backup));
  store = site.start_process();
  require_value(store->get_guard().check_catalog());
  store->get_guard().set_known_stores(known, /*is_urgent=*/true, kStartTime);
  EXPECT_THAT(describe_result(lost_file.deliver_file(*store)), HasSubstr("older than the fleet's receipts"));
  require_value(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false));
  require_value(make_small_file(3).deliver_file(*store));
  EXPECT_GT(store->get_guard().get_announcement().begin()->first.generation, known.begin()->first.generation);
}

TEST(CatalogStoreTest, ConcurrentAdoptionsLeaveAUsableStore) {
  for (int operation_index = 0, remaining_count = -1;; ++operation_index) {
    SCOPED_TRACE(operation_index);
    CatalogSite site("d", 1);
    require_value(make_small_file(1).deliver_file(*site.start_process()));
    const FileTree backup = read_tree(*site.observer, "store-0");
    require_value(make_small_file(2).deliver_file(*site.start_process()));
    replace_directory(site, "store-0", backup);
    const auto second = site.start_process();
    const auto adopt_store = [](CatalogStore& store) {
      return store.get_guard().adopt_stores(std::nullopt, /*may_create=*/false).has_value();
    };
    bool is_adopted = false;
    remaining_count = operation_index;
    const auto first = site.start_process({[&] {
      if (remaining_count-- == 0) is_adopted = adopt_store(*second);
      return true;
    }});
    is_adopted = adopt_store(*first) || is_adopted;
    const int count = std::exchange(remaining_count, -1);
    EXPECT_TRUE(is_adopted);
    for (const int number : {3, 4}) {
      CatalogStore& store = number == 3 ? *first : *second;
      require_value(store.get_guard().check_catalog());
      require_value(store.get_guard().check_store(0));
      require_value(make_small_file(number).deliver_file(store));
    }
    if (count >= 0) break;
  }
}

TEST(KnownStoresTest, MergeIsBoundedAndIndependentOfOrder) {
  Random random(1);
  std::vector<KnownStores> updates;
  for (std::uint64_t index = 0; index < 200; ++index) {
    const StoreIdentity identity{.generation = index % 2, .creation_time_ms = 1, .id = index % 2};
    const HistoryChain chain{static_cast<NodeId>(random.draw_below(2)), random.draw_below(8)};
    updates.push_back({{identity, {{chain, 1 + random.draw_below(100)}}}});
  }
  KnownStores expected;
  for (const KnownStores& update : updates) merge_known_stores(expected, update);
  ASSERT_EQ(expected.size(), 1U);
  EXPECT_EQ(expected.begin()->second.size(), 2 * kMaxChainCountPerNode);
  std::ranges::shuffle(updates, random);
  KnownStores known;
  for (const KnownStores& update : updates) merge_known_stores(known, update);
  EXPECT_EQ(known, expected);
  for (const KnownStores& update : updates) EXPECT_FALSE(merge_known_stores(known, update));
}

// Expected to fail: nothing remembers the release.
TEST_F(RestoredStoreTest, NeverRepeatsReleaseAfterARestoreOfTheStoreAndAllNodes) {
  site.catalog.restore_snapshot(std::move(*catalog_backup));
  const bool is_released_again = lost_file.deliver_file(*site.start_process()).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_released_again), "is_released_again");
}

TEST(CatalogStoreTest, DeletedTombstoneMakesAPublicationUnresolvedInsteadOfRepeatingIt) {
  const SampleFile file = make_small_file(1);
  CatalogSite site("d", 1);
  // The node dies directly after its rename.
  const auto dying_store = site.start_process({[&] { return !*site.observer->has_path("store-0/acme/1"); }});
  EXPECT_FALSE(file.deliver_file(*dying_store));
  EXPECT_THAT(site.take_releases(file.key.file, file.release.name), ElementsAre(file.content));
  remove_durably(*site.observer, "store-0/.crossflow/publishing");
  const auto store = site.start_process();
  EXPECT_THAT(describe_result(file.deliver_file(*store)), HasSubstr("nothing shows"));
  EXPECT_EQ(site.count_rows("releases"), 0U);
  require_value(store->resolve_publication(file.key.file, /*was_published=*/true));
  EXPECT_EQ(require_value(file.deliver_file(*store)).release, file.release);
  EXPECT_EQ(site.count_rows("releases"), 1U);
  EXPECT_THAT(site.take_releases(file.key.file, file.release.name), IsEmpty());
}

TEST(CatalogStoreTest, StagingHasNoLinkToAPublishedFile) {
  CatalogSite site("d", 1);
  // The node dies directly after its rename.
  EXPECT_FALSE(make_large_file(1).deliver_file(
      *site.start_process({[&] { return !*site.observer->has_path("store-0/acme/1"); }})));
  EXPECT_TRUE(*site.observer->has_path("store-0/acme/1"));
  site.lose_power();
  EXPECT_THAT(read_tree(*site.observer, "store-0/.crossflow/staging/acme"), IsEmpty());
}

TEST(CatalogStoreTest, OccupiedPathDelaysOnlyItsFileAndKeepsItsSegments) {
  CatalogSite site("d", 1);
  const auto store = site.start_process();
  const SampleFile file = make_large_file(1);
  require_value(store->get_guard().check_catalog());
  require_value(create_directories(*site.observer, "store-0/acme/1/foreign"));
  EXPECT_THAT(describe_result(file.deliver_file(*store)),
              testing::StartsWith("conflict: cannot publish store-0/acme/1"));
  require_value(make_small_file(2).deliver_file(*store));
  remove_durably(*site.observer, "store-0/acme/1");
  EXPECT_TRUE(require_value(file.commit_file(*store)).record);
}

TEST(CatalogStoreTest, FullSessionIsReplacedAndClosed) {
  CatalogSite site("d", 1);
  const auto store = site.start_process();
  for (int number = 0; number < 4100; ++number) require_value(store->cancel_file(make_small_file(number).key));
  require_value(store->get_guard().check_store(0));
  EXPECT_EQ(site.count_rows("sessions WHERE state = 'open'"), 1U);
  EXPECT_EQ(site.count_rows("sessions WHERE state = 'closed'"), 1U);
  site.catalog.restore_snapshot(SimulatedDisk(0));
  require_value(site.start_process()->get_guard().adopt_stores(std::nullopt, /*may_create=*/false));
  EXPECT_EQ(site.count_rows("files"), 4100U);
}

}  // namespace
}  // namespace crossflow
