// A node fails at every operation of a command that adds, retires or gives up a store, and the command is repeated.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "ground/catalog/archives.hpp"
#include "tests/ground/catalog/catalog_site.hpp"

namespace crossflow {
namespace {

constexpr int kFileCount = 4;

SampleFile make_file(int number) { return {{"acme", std::to_string(number)}, static_cast<std::uint64_t>(number), 100}; }

/// Returns how many of the files are in each store.
std::map<std::size_t, int> deliver_files(CatalogStore& store, int first_number = 0) {
  std::map<std::size_t, int> counts;
  for (int number = first_number; number < first_number + kFileCount; ++number)
    ++counts[require_value(make_file(number).deliver_file(store)).store_index];
  return counts;
}

std::unique_ptr<CatalogStore> rebuild_catalog(CatalogSite& site) {
  site.catalog.restore_snapshot(SimulatedDisk(0));
  auto store = site.start_process();
  require_value(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false));
  return store;
}

/// `check_site` gets the site after a power loss has interrupted `run_command`, and another node has repeated it.
void interrupt_at_every_operation(const std::string& kinds, const auto& prepare_site, const auto& run_command,
                                  const auto& check_site) {
  bool is_interrupted = true;
  for (int count = 1; is_interrupted && !testing::Test::HasFailure(); ++count) {
    SCOPED_TRACE(fmt::format("operation {}", count));
    CatalogSite site(kinds, count);
    prepare_site(site);
    std::optional<int> remaining_count;
    const auto store = site.start_process({[&] { return !remaining_count || --*remaining_count > 0; }});
    require_value(store->get_guard().check_catalog());
    remaining_count = count;
    std::ignore = run_command(store->get_guard());
    is_interrupted = remaining_count <= 0;
    site.lose_power();
    require_value(run_command(site.start_process()->get_guard()));
    check_site(site);
  }
}

/// Leaves all files in store 1.
void fill_second_store(CatalogSite& site) {
  const auto store = site.start_process();
  require_value(store->get_guard().check_catalog());
  site.failing_directory = CatalogSite::get_directory(0);
  EXPECT_FALSE(store->get_guard().check_store(0));
  EXPECT_EQ(deliver_files(*store)[1], kFileCount);
  site.failing_directory.clear();
}

TEST(StoreChangeTest, AddedStoreTakesFilesAndIsPartOfARebuild) {
  interrupt_at_every_operation(
      "d", [](CatalogSite& site) { deliver_files(*site.start_process()); },
      [](CatalogGuard& guard) { return guard.add_store("added"); },
      [](CatalogSite& site) {
        const auto store = site.start_process();
        ASSERT_EQ(site.count_rows("stores"), 2);
        int number = kFileCount;
        while (deliver_files(*store, number)[1] == 0) ASSERT_LT(number += kFileCount, 100);
        rebuild_catalog(site);
        EXPECT_EQ(site.count_rows("releases"), number + kFileCount);
      });
}

// The S3 client reads 64 MiB at most, which 17,000 files with the largest metadata exceed. Here, fewer have more.
TEST(StoreChangeTest, ArchivesOfFilesWithLargeMetadataCanBeReadFromABucket) {
  MockS3Server server;
  CatalogSite site("s", 1, &server);
  const auto store = site.start_process();
  for (int number = 0; number < 70; ++number) {
    SampleFile file = make_file(number);
    file.release.metadata["footprint"] = std::string(1 << 20, 'x');
    require_value(file.deliver_file(*store));
  }
  rebuild_catalog(site);
  const auto database = site.catalog.connect();
  S3Settings settings = server.get_settings();
  settings.prefix = CatalogSite::get_directory(0) + "/";
  settings.credentials = make_fixed_credentials({"0", "test-password"});
  require_value(complete_archives(*database,
                                  StoreTable(std::array{CatalogLocation{open_s3_blob_store(settings, {})}}, {}),
                                  require_value(read_catalog_state(*database)), 0, kStartTime));
  rebuild_catalog(site);
  EXPECT_EQ(site.count_rows("releases"), 70);
}

TEST(StoreChangeTest, RetiredStoreIsNotNeededToPreventASecondRelease) {
  interrupt_at_every_operation(
      "dd",
      [](CatalogSite& site) {
        fill_second_store(site);
        for (int number = 0; number < kFileCount; ++number)
          site.take_releases(make_file(number).key.file, make_file(number).release.name);
      },
      [](CatalogGuard& guard) { return guard.retire_store(1, /*is_lost=*/false); },
      [](CatalogSite& site) {
        site.failing_directory = CatalogSite::get_directory(1);
        const auto store = rebuild_catalog(site);
        EXPECT_EQ(deliver_files(*store)[1], kFileCount);
        EXPECT_EQ(deliver_files(*store, kFileCount)[0], kFileCount);
        EXPECT_EQ(require_value(site.observer->list_directory("store-0/acme")).size(), kFileCount);
      });
}

TEST(StoreChangeTest, FilesOfALostStoreAreListedAndGetNoReceipt) {
  interrupt_at_every_operation(
      "dd",
      [](CatalogSite& site) {
        fill_second_store(site);
        site.failing_directory = CatalogSite::get_directory(1);
      },
      [](CatalogGuard& guard) { return guard.retire_store(1, /*is_lost=*/true); },
      [](CatalogSite& site) {
        for (const bool is_rebuilt : {false, true}) {
          const auto store = is_rebuilt ? rebuild_catalog(site) : site.start_process();
          const LossReport report = require_value(read_losses(site.catalog.get_database(), 0, 100));
          EXPECT_EQ(report.files.size(), kFileCount);
          EXPECT_TRUE(report.is_complete);
          EXPECT_THAT(describe_result(make_file(is_rebuilt).deliver_file(*store)), testing::HasSubstr("is absent"));
        }
      });
}

TEST(StoreChangeTest, VolumesThatAreSwappedAtAnyOperationWorkAgainAfterTheCorrection) {
  bool is_swapped = true;
  for (int count = 1; is_swapped && !HasFailure(); ++count) {
    SCOPED_TRACE(fmt::format("operation {}", count));
    CatalogSite site("dd", count);
    const auto swap_stores = [&] {
      for (const auto& [source, target] : {std::pair("store-0", "x"), {"store-1", "store-0"}, {"x", "store-1"}})
        require_value(site.observer->rename_directory(source, target, /*leaves_tombstone=*/false));
      return true;
    };
    int remaining_count = -1;
    const auto store = site.start_process({[&] { return --remaining_count != 0 || swap_stores(); }});
    require_value(store->get_guard().check_catalog());
    remaining_count = count;
    std::ignore = make_file(0).deliver_file(*store);
    is_swapped = std::exchange(remaining_count, -1) <= 0 && swap_stores();
    for (const std::size_t index : {0, 1}) EXPECT_TRUE(store->get_guard().check_store(index));
    const LedgerRecord record = require_value(make_file(0).deliver_file(*store));
    EXPECT_TRUE(store->open_release(record));
    EXPECT_EQ(site.take_releases(record.key.file, record.release->name).size(), 1);
    EXPECT_EQ(require_value(rebuild_catalog(site)->read_record(record.key.file)), record);
  }
}

TEST(ArchiveTest, DamagedArchiveIsRewrittenAtItsNextCheck) {
  CatalogSite site("d", 1);
  deliver_files(*site.start_process());
  site.catalog.restart_server();
  const auto store = site.start_process();
  require_value(store->collect_staging(kStartTime));
  const std::string directory = "store-0/.crossflow/archives";
  const std::string path = directory + "/" + require_value(site.observer->list_directory(directory)).at(0);
  require_value(require_value(site.observer->open_file(path, OpenMode::Write))->set_size(40));
  require_value(store->collect_staging(kStartTime + 31 * 24h));
  require_value(remove_tree(*site.observer, "store-0/.crossflow/journal"));
  rebuild_catalog(site);
  EXPECT_EQ(site.count_rows("releases"), kFileCount);
  EXPECT_EQ(site.count_rows("journal_gaps"), 0);
}

TEST(SlowBucketTest, ChangeOfAnotherStoreWaitsForFewRequests) {
  MockS3Server server;
  CatalogSite site("ds", 1, &server);
  const auto store = site.start_process();
  ASSERT_GT(deliver_files(*store)[1], 0);
  std::atomic<int> request_count = 0;
  server.set_interceptor([&](MockS3Server::Request&, const auto& execute) { return ++request_count, execute(); });
  require_value(store->get_guard().add_store("store-2"));
  // Nearly all are sequential, and an overloaded server takes seconds for each.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(request_count, 5), "request_count");
}

}  // namespace
}  // namespace crossflow
