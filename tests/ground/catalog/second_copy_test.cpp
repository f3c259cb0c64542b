// Two copies: a node fails at every operation of a release or a repair, and a store is then lost.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "ground/catalog/archives.hpp"
#include "ground/catalog/copy_rows.hpp"
#include "ground/store/release_content.hpp"
#include "testbed/fault_trials/file_tree.hpp"
#include "testbed/fault_trials/store_trial.hpp"
#include "tests/ground/catalog/catalog_site.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

const FileKey kKey{"acme", "scene"};
const SampleFile kSmallFile{kKey, 1, 1000};
const SampleFile kLargeFile{kKey, 2, 3000, 2000};

class SecondCopyTest : public testing::TestWithParam<std::string> {
 protected:
  void start_site(std::uint64_t seed = 1) {
    store.reset();
    site.emplace(GetParam(), seed, &server_);
    store = site->start_process();
    require_value(store->get_guard().set_copy_count("", 2));
  }

  /// Runs the checks that are due within a week.
  CopyReport repair_copies() {
    for (std::size_t index = 0; index < GetParam().size(); ++index) std::ignore = store->get_guard().check_store(index);
    now_ += 8 * 24h;
    for (int count = 0; count < 10; ++count) {
      const CopyReport report = require_value(store->repair_copies(now_));
      if (!report.has_more) return report;
    }
    ADD_FAILURE() << "the repair does not end";
    return {};
  }

  void lose_store(std::size_t index, bool loses_catalog) {
    site->failing_directory = CatalogSite::get_directory(index);
    if (loses_catalog) site->catalog.restore_snapshot(SimulatedDisk(0));
    store = site->start_process();
    if (loses_catalog) {
      require_value(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false, index));
    } else {
      require_value(store->get_guard().retire_store(index, /*is_lost=*/true));
    }
  }

  /// Returns the working stores that hold the content of `file`, under any name.
  StoreIndices list_holders(const SampleFile& file) {
    StoreIndices holders;
    for (std::size_t index = 0; index < GetParam().size(); ++index) {
      if (store->get_guard().get_report().stores[index].use == StoreUse::Lost) continue;
      BlobStore& blobs = *store->get_guard().get_locations()[index].store;
      std::vector<std::string> paths{"acme/" + file.key.file.file_id + "/" + file.release.name};
      for (const std::string& name : blobs.list_entries("objects/acme").value_or(std::vector<std::string>()))
        paths.push_back(".crossflow/objects/acme/" + name);
      for (const std::string& path : paths) {
        const auto content = blobs.open_release(path);
        if (content && verify_content(**content, file.release)) holders.insert(index);
      }
    }
    return holders;
  }

  /// Returns the directory stores, lost or not, in which the tenant can see the file.
  StoreIndices list_publishers() {
    StoreIndices indices;
    for (std::size_t index = 0; index < GetParam().size(); ++index) {
      if (site->observer->has_path(CatalogSite::get_directory(index) + "/acme/scene") == true) indices.insert(index);
    }
    return indices;
  }

  std::vector<std::string> list_lost_ids() {
    const LossReport report = require_value(read_losses(site->catalog.get_database(), 0, 100));
    EXPECT_TRUE(report.is_complete);
    std::vector<std::string> file_ids;
    for (const LossReport::File& file : report.files) file_ids.push_back(file.key.file_id);
    return file_ids;
  }

  /// Calls `check_site` after a power loss has interrupted `run_task` at each of its operations.
  void interrupt_at_every_operation(const auto& prepare_site, const auto& run_task, const auto& check_site) {
    const int step = GetParam().find('s') == std::string::npos ? 1 : 2;
    bool is_interrupted = true;
    for (int count = 1; is_interrupted && !HasFailure(); count += step) {
      SCOPED_TRACE(fmt::format("operation {}", count));
      start_site(count);
      prepare_site();
      const auto remaining_count = std::make_shared<int>(INT_MAX);
      store = site->start_process({[=] { return --*remaining_count > 0; }});
      require_value(store->get_guard().check_catalog());
      *remaining_count = count;
      run_task();
      is_interrupted = *remaining_count <= 0;
      site->lose_power();
      store = site->start_process();
      check_site(count);
    }
  }

  void reset_time() { now_ = kStartTime; }
  [[nodiscard]] WallTime get_later_time() const { return now_ + 8 * 24h; }

 private:
  MockS3Server server_;
  WallTime now_ = kStartTime;

 protected:
  std::optional<CatalogSite> site;
  std::unique_ptr<CatalogStore> store;
};

INSTANTIATE_TEST_SUITE_P(, SecondCopyTest, testing::Values("ddd", "dss"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(SecondCopyTest, ReleaseSurvivesTheLossOfAnyStoreAfterAPowerLossAtEveryOperation) {
  for (const SampleFile* file : {&kSmallFile, &kLargeFile}) {
    for (const bool loses_catalog : {false, true}) {
      SCOPED_TRACE(fmt::format("size {}, loses_catalog {}", file->release.size, loses_catalog));
      Result<LedgerRecord> receipt;
      const auto check_site = [&](int count) {
        const StoreIndices publishers = list_publishers();
        const std::size_t lost_index = publishers.empty() || count % 4 == 0 ? count / 2 % 3 : *publishers.begin();
        require_value(store->get_guard().check_catalog());
        if (receipt || !publishers.empty()) {
          EXPECT_EQ(list_holders(*file).size(), 2);
        }
        lose_store(lost_index, loses_catalog);
        EXPECT_EQ(repair_copies().degraded_file_count, 0);
        const auto record = require_value(store->read_record(kKey));
        EXPECT_TRUE(record || (!receipt && publishers.empty()));
        if (record) {
          EXPECT_EQ(list_holders(*file).size(), 2);
        }
        std::ignore = file->deliver_file(*store);  // This try may find that progress was revoked.
        const LedgerRecord repetition = require_value(file->deliver_file(*store));
        EXPECT_EQ(repetition, record.value_or(repetition));
        EXPECT_EQ(list_holders(*file).size(), 2);
        EXPECT_EQ(site->count_rows("releases"), 1);
        EXPECT_LE(list_publishers().size(), 1);
        EXPECT_THAT(list_lost_ids(), testing::IsEmpty());
      };
      interrupt_at_every_operation([] {}, [&] { receipt = file->deliver_file(*store); }, check_site);
    }
  }
}

TEST_P(SecondCopyTest, CopyInAFailedStoreKeepsAFileOfALostStoreFromASecondPublication) {
  int orphan_count = 0;
  const auto check_site = [&](int /*count*/) {
    const StoreIndices publishers = list_publishers();
    if (publishers.empty() || site->count_rows("files") > 0) return;
    ++orphan_count;
    const auto copies = require_value(site->catalog.get_database().read_rows({"SELECT store_id FROM copies"}));
    require_value(remove_tree(*site->observer, CatalogSite::get_directory(*publishers.begin())));
    site->failing_directory = CatalogSite::get_directory(copies.at(0)[0].get_unsigned());
    std::ignore = store->get_guard().retire_store(*publishers.begin(), /*is_lost=*/true);
    repair_copies();
    site->failing_directory.clear();
    for (int count = 0; count < 2; ++count) {
      for (std::size_t index = 0; index < 3; ++index) std::ignore = store->get_guard().check_store(index);
      require_value(store->get_guard().check_catalog());
      std::ignore = kSmallFile.deliver_file(*store);
    }
    repair_copies();
    EXPECT_TRUE(kSmallFile.deliver_file(*store));
    EXPECT_THAT(list_publishers(), testing::IsEmpty());
    EXPECT_EQ(list_holders(kSmallFile).size(), 2);
  };
  interrupt_at_every_operation([] {}, [&] { std::ignore = kSmallFile.deliver_file(*store); }, check_site);
  EXPECT_TRUE(orphan_count > 0 || GetParam() != "ddd");
}

TEST(UnresolvedCopyTest, CopyDoesNotResolveAPublicationInAnIntactStore) {
  for (const bool was_published : {false, true}) {
    SCOPED_TRACE(fmt::format("was_published {}", was_published));
    CatalogSite site("dd", 1);
    require_value(site.start_process()->get_guard().set_copy_count("", 2));
    // The node dies directly before or after its rename.
    const auto is_running = [&] {
      if (!was_published) return site.count_rows("claims WHERE state = 'pinned'") == 0;
      return !*site.observer->has_path("store-0/acme/scene") && !*site.observer->has_path("store-1/acme/scene");
    };
    EXPECT_FALSE(kSmallFile.deliver_file(*site.start_process({is_running})));
    EXPECT_EQ(site.take_releases(kKey, kSmallFile.release.name).size(), was_published ? 1 : 0);
    for (const std::string directory : {"store-0/.crossflow/publishing", "store-1/.crossflow/publishing"}) {
      if (*site.observer->has_path(directory)) remove_durably(*site.observer, directory);
    }
    const auto store = site.start_process();
    WallTime now = kStartTime;
    const auto deliver_after_repairs = [&] {
      for (int count = 0; count < 3; ++count) {
        std::ignore = kSmallFile.deliver_file(*store);
        require_value(store->repair_copies(now += 8 * 24h));
      }
      return kSmallFile.deliver_file(*store);
    };
    EXPECT_THAT(describe_result(deliver_after_repairs()), HasSubstr("unresolved publication"));
    ASSERT_EQ(site.count_rows("releases"), 0);
    require_value(store->resolve_publication(kKey, was_published));
    EXPECT_EQ(require_value(deliver_after_repairs()).release, kSmallFile.release);
    EXPECT_EQ(site.count_rows("releases"), 1);
    require_value(store->repair_copies(now += 8 * 24h));  // It removes the copy of the last repetition.
    EXPECT_EQ(site.count_rows("copies WHERE state <> 'removed'"), was_published ? 0 : 1);
    EXPECT_EQ(site.take_releases(kKey, kSmallFile.release.name).size(), was_published ? 0 : 1);
  }
}

TEST_P(SecondCopyTest, RepairResumesAfterAPowerLossAtEveryOperation) {
  interrupt_at_every_operation(
      [&] { lose_store(require_value(kLargeFile.deliver_file(*store)).store_index, /*loses_catalog=*/false); },
      [&] { std::ignore = store->repair_copies(get_later_time()); },
      [&](int /*count*/) {
        repair_copies();
        EXPECT_EQ(repair_copies().degraded_file_count, 0);
        EXPECT_EQ(list_holders(kLargeFile).size(), 2);
        EXPECT_EQ(site->count_rows("copies"), 2);
      });
}

TEST_P(SecondCopyTest, CancellationsSurviveTheLossOfAnyStoreWithTheCatalog) {
  for (std::size_t index = 0; index < 3; ++index) {
    start_site();
    require_value(store->cancel_file(kSmallFile.key));
    require_value(store->cancel_product({"acme", "order"}));
    lose_store(index, /*loses_catalog=*/true);
    EXPECT_FALSE(require_value(kSmallFile.deliver_file(*store)).release);
    EXPECT_GT(site->count_rows("cancelled_products"), 0);
    EXPECT_EQ(store->get_guard().get_report().copy_counts, (CopyCounts{{"", 2}}));
  }
}

TEST_P(SecondCopyTest, TakenFileLosesItsCopyAndIsNotLostWithItsStore) {
  for (const bool loses_catalog : {false, true}) {
    start_site();
    const LedgerRecord record = require_value(kSmallFile.deliver_file(*store));
    repair_copies();
    EXPECT_EQ(list_holders(kSmallFile).size(), 2);
    site->take_releases(kKey, kSmallFile.release.name);
    repair_copies();
    repair_copies();
    EXPECT_THAT(list_holders(kSmallFile), testing::IsEmpty());
    lose_store(record.store_index, loses_catalog);
    EXPECT_EQ(repair_copies().degraded_file_count, 0);
    EXPECT_THAT(list_lost_ids(), testing::IsEmpty());
    EXPECT_EQ(require_value(kSmallFile.deliver_file(*store)), record);
    repair_copies();
    EXPECT_THAT(list_holders(kSmallFile), testing::IsEmpty());
  }
}

TEST_P(SecondCopyTest, CopyIsReplacedAfterItsStoreIsLostOrRetired) {
  for (const std::string_view event : {"loss", "loss with the catalog", "retirement"}) {
    SCOPED_TRACE(event);
    start_site();
    const std::size_t own_index = require_value(kLargeFile.deliver_file(*store)).store_index;
    StoreIndices holders = list_holders(kLargeFile);
    holders.erase(own_index);
    const std::size_t index = *holders.begin();
    if (event == "retirement") {
      EXPECT_EQ(require_value(store->get_guard().retire_store(index, /*is_lost=*/false)).copy_count, 1);
      repair_copies();
      EXPECT_EQ(require_value(store->get_guard().retire_store(index, /*is_lost=*/false)).use, StoreUse::Retired);
    } else {
      lose_store(index, event != "loss");
      EXPECT_EQ(require_value(count_degraded_files(site->catalog.get_database(), {})), 1);
      EXPECT_THAT(describe_result(kLargeFile.deliver_file(*store)), HasSubstr("waits for the repair"));
      EXPECT_EQ(repair_copies().degraded_file_count, 0);
    }
    EXPECT_EQ(list_holders(kLargeFile), (StoreIndices{own_index, 3 - own_index - index}));
    EXPECT_THAT(describe_result(store->get_guard().retire_store(own_index, /*is_lost=*/false)), HasSubstr("store add"));
    lose_store(own_index, /*loses_catalog=*/true);
    EXPECT_EQ(repair_copies().degraded_file_count, 1);
    EXPECT_EQ(list_holders(kLargeFile).size(), 1);
    EXPECT_THAT(list_lost_ids(), testing::IsEmpty());
  }
}

TEST_P(SecondCopyTest, EarlierFileGetsItsCopyAfterAPowerLossAtEveryOperation) {
  LedgerRecord record;
  const auto release_single_file = [&] {
    require_value(store->get_guard().set_copy_count("", 1));
    record = require_value(kLargeFile.deliver_file(*store));
    repair_copies();
    EXPECT_EQ(list_holders(kLargeFile).size(), 1);
    require_value(store->get_guard().set_copy_count("acme", 2));
  };
  interrupt_at_every_operation(
      release_single_file, [&] { std::ignore = store->repair_copies(get_later_time()); },
      [&](int count) {
        repair_copies();
        EXPECT_EQ(repair_copies().degraded_file_count, 0);
        EXPECT_EQ(list_holders(kLargeFile).size(), 2);
        EXPECT_EQ(site->count_rows("copies"), 1);
        lose_store(record.store_index, /*loses_catalog=*/count % 4 == 1);
        repair_copies();
        EXPECT_EQ(list_holders(kLargeFile).size(), 2);
        EXPECT_EQ(require_value(kLargeFile.deliver_file(*store)), record);
      });
}

class DirectoryCopyTest : public SecondCopyTest {
 protected:
  void damage_file(const std::string& path) {
    require_value(require_value(site->observer->open_file(path, OpenMode::Write))->write_bytes(0, Bytes(8)));
  }
  std::string find_copy(std::size_t index) {
    const std::string directory = CatalogSite::get_directory(index) + "/.crossflow/objects/acme";
    return directory + "/" + require_value(site->observer->list_directory(directory)).at(0);
  }
};

INSTANTIATE_TEST_SUITE_P(, DirectoryCopyTest, testing::Values("dd"));

TEST_P(DirectoryCopyTest, OneWorkingStoreReleasesOnlyTheFilesThatNeedOneCopy) {
  start_site();
  site->failing_directory = CatalogSite::get_directory(1);
  EXPECT_THAT(describe_result(store->probe_write_access(1)), HasSubstr("only one store works"));
  require_value(store->get_guard().set_copy_count("other", 1));
  for (const SampleFile* file : {&kSmallFile, &kLargeFile}) EXPECT_FALSE(file->deliver_file(*store));
  EXPECT_FALSE(store->cancel_file(kSmallFile.key));
  EXPECT_THAT(list_holders(kSmallFile), testing::IsEmpty());
  EXPECT_TRUE(SampleFile({"other", "scene"}, 3, 100).deliver_file(*store));
  EXPECT_TRUE(store->probe_write_access(1));
  EXPECT_EQ(site->count_rows("files"), 1);
  EXPECT_TRUE(store->cancel_file({{kEventTenant, "command"}}));
  require_value(store->get_guard().retire_store(1, /*is_lost=*/true));
  EXPECT_THAT(describe_result(store->get_guard().set_copy_count("third", 2)), HasSubstr("store add"));
}

TEST_P(DirectoryCopyTest, RepeatedAdditionOfAStoreSyncsTheRecordOfTheInterruptedOne) {
  const std::string directory = CatalogSite::get_directory(2);
  const auto lacks_record = [&] {
    const auto names = site->observer->list_directory(directory + "/.crossflow/epochs");
    return !names || std::ranges::all_of(*names, [](const std::string& name) { return name.starts_with('.'); });
  };
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {  // A power loss keeps some unsynced entries.
    start_site(seed);
    EXPECT_FALSE(site->start_process({lacks_record})->get_guard().add_store(directory));
    EXPECT_FALSE(
        site->start_process({[&] { return site->count_rows("stores") == 2; }})->get_guard().add_store(directory));
    ASSERT_EQ(site->count_rows("stores"), 3);
    site->lose_power();
    store = site->start_process();
    require_value(store->get_guard().check_catalog());
    ASSERT_TRUE(store->get_guard().check_store(2)) << "seed " << seed;
  }
}

TEST_P(DirectoryCopyTest, RestoredStoreDoesNotCostAFileItsCopy) {
  start_site();
  const FileTree backups[] = {read_tree(*site->observer, "store-0"), read_tree(*site->observer, "store-1")};
  const LedgerRecord record = require_value(kSmallFile.deliver_file(*store));
  const std::string directory = CatalogSite::get_directory(record.store_index);
  require_value(remove_tree(*site->observer, directory));
  write_tree(*site->observer, directory, backups[record.store_index]);
  std::ignore = store->repair_copies(get_later_time());
  EXPECT_EQ(list_holders(kSmallFile).size(), 1);
  require_value(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false));
  EXPECT_EQ(repair_copies().degraded_file_count, 0);
  EXPECT_EQ(list_holders(kSmallFile).size(), 2);
  EXPECT_THAT(list_lost_ids(), testing::IsEmpty());
  EXPECT_EQ(require_value(kSmallFile.deliver_file(*store)), record);
}

TEST_P(DirectoryCopyTest, CheckDuringTheDeletionOfAStoreRemovesNoCopy) {
  start_site();
  const std::size_t index = require_value(kSmallFile.deliver_file(*store)).store_index;
  require_value(remove_tree(*site->observer, CatalogSite::get_directory(index) + "/acme"));
  repair_copies();
  require_value(remove_tree(*site->observer, CatalogSite::get_directory(index)));
  repair_copies();
  lose_store(index, /*loses_catalog=*/false);
  repair_copies();
  EXPECT_EQ(list_holders(kSmallFile).size(), 1);
}

TEST_P(DirectoryCopyTest, DeletedCopyIsReplaced) {
  start_site();
  require_value(site->observer->remove_path(find_copy(1 - require_value(kSmallFile.deliver_file(*store)).store_index)));
  EXPECT_EQ(repair_copies().degraded_file_count, 0);
  EXPECT_EQ(list_holders(kSmallFile).size(), 2);
}

TEST_P(DirectoryCopyTest, FileWhoseLastCopyIsDamagedIsListedAsLost) {
  start_site();
  const std::size_t index = require_value(kSmallFile.deliver_file(*store)).store_index;
  damage_file(find_copy(1 - index));
  require_value(store->get_guard().add_store("added"));
  lose_store(index, /*loses_catalog=*/false);
  repair_copies();
  repair_copies();
  EXPECT_THAT(list_lost_ids(), testing::ElementsAre("scene"));
  EXPECT_THAT(describe_result(kSmallFile.deliver_file(*store)), HasSubstr("is absent"));
}

TEST_P(DirectoryCopyTest, EarlierFilesAreCountedUntilTheyAreCopiedOrTakenOrNeedOneCopyAgain) {
  for (const std::string_view event : {"copied", "taken", "one copy"}) {
    SCOPED_TRACE(event);
    start_site();
    require_value(store->get_guard().set_copy_count("", 1));
    const std::size_t index = require_value(kSmallFile.deliver_file(*store)).store_index;
    require_value(store->get_guard().set_copy_count("", 2));
    site->failing_directory = CatalogSite::get_directory(1 - index);
    EXPECT_EQ(repair_copies().degraded_file_count, 1);
    if (event == "taken") site->take_releases(kKey, kSmallFile.release.name);
    if (event == "one copy") require_value(store->get_guard().set_copy_count("", 1));
    site->failing_directory.clear();
    EXPECT_EQ(repair_copies().degraded_file_count, 0);
    EXPECT_EQ(site->count_rows("copies"), event == "copied" ? 1 : 0);
    EXPECT_THAT(list_lost_ids(), testing::IsEmpty());
    require_value(store->get_guard().set_copy_count("", 2));
    repair_copies();
    EXPECT_EQ(list_holders(kSmallFile).size(), event == "taken" ? 0 : 2);
  }
}

TEST_P(DirectoryCopyTest, FlippedBitsAreRepairedAfterAReportOrWithinTheScrubInterval) {
  for (const auto& [is_original, is_reported] : {std::pair{false, false}, {false, true}, {true, false}, {true, true}}) {
    SCOPED_TRACE(fmt::format("is_original {}, is_reported {}", is_original, is_reported));
    reset_time();
    start_site();
    const LedgerRecord record = require_value(kSmallFile.deliver_file(*store));
    damage_file(is_original ? store->get_location(record) : find_copy(1 - record.store_index));
    repair_copies();
    EXPECT_EQ(list_holders(kSmallFile).size(), 1);
    if (is_reported) {
      ASSERT_TRUE(site->catalog.get_database().run_write({make_damage_report(kKey)}));
    }
    for (int count = 0; count < (is_reported ? 1 : 3); ++count) EXPECT_EQ(repair_copies().degraded_file_count, 0);
    EXPECT_EQ(list_holders(kSmallFile).size(), 2);
    EXPECT_EQ(site->count_rows("copies"), is_original ? 2 : 1);
    EXPECT_THAT(list_lost_ids(), testing::IsEmpty());
    if (!is_original) continue;
    require_value(store->resolve_publication(kKey, /*was_published=*/true));
    repair_copies();
    EXPECT_THAT(list_holders(kSmallFile), testing::IsEmpty());
  }
}

using QuarantineTest = DirectoryCopyTest;
INSTANTIATE_TEST_SUITE_P(, QuarantineTest, testing::Values("ddd"));

TEST_P(QuarantineTest, RetirementAfterAnInterruptedRepairCostsNoCopy) {
  std::size_t index = 0;
  int retirement_count = 0;
  interrupt_at_every_operation(
      [&] {
        const LedgerRecord record = require_value(kSmallFile.deliver_file(*store));
        index = record.store_index;
        damage_file(store->get_location(record));
        require_value(
            require_value(site->observer->open_file(store->get_location(record), OpenMode::Write))->sync_data());
        ASSERT_TRUE(site->catalog.get_database().run_write({make_damage_report(kKey)}));
      },
      [&] { std::ignore = store->repair_copies(get_later_time()); },
      [&](int /*count*/) {
        retirement_count += require_value(store->get_guard().retire_store(index, /*is_lost=*/false)).is_empty();
        repair_copies();
        repair_copies();
        EXPECT_EQ(list_holders(kSmallFile).size(), 2);
      });
  EXPECT_GT(retirement_count, 0);
}

TEST_P(DirectoryCopyTest, FileWhoseLastCopyIsDeletedIsListedAsLost) {
  start_site();
  const std::size_t index = require_value(kSmallFile.deliver_file(*store)).store_index;
  require_value(site->observer->remove_path(find_copy(1 - index)));
  lose_store(index, /*loses_catalog=*/false);
  repair_copies();
  EXPECT_THAT(list_lost_ids(), testing::ElementsAre("scene"));
}

TEST_P(DirectoryCopyTest, CountOfOneLetsAReceiptRepeatAfterTheLossOfItsCopy) {
  start_site();
  const LedgerRecord record = require_value(kSmallFile.deliver_file(*store));
  lose_store(1 - record.store_index, /*loses_catalog=*/false);
  repair_copies();
  EXPECT_THAT(describe_result(store->get_status(kSmallFile.key, kStartTime)), HasSubstr("waits for the repair"));
  require_value(store->get_guard().set_copy_count("", 1));
  EXPECT_EQ(require_value(kSmallFile.deliver_file(*store)), record);
}

TEST_P(DirectoryCopyTest, InterruptedCopyIsRemovedAfterALossOfTheCatalog) {
  start_site();
  const auto lacks_copy = [&] {
    return std::ranges::all_of(std::array{0, 1}, [&](std::size_t index) {
      const std::string directory = CatalogSite::get_directory(index) + "/.crossflow/objects/acme";
      return site->observer->list_directory(directory).value_or(std::vector<std::string>()).empty();
    });
  };
  EXPECT_FALSE(kSmallFile.deliver_file(*site->start_process({lacks_copy})));
  ASSERT_FALSE(lacks_copy());
  site->catalog.restore_snapshot(SimulatedDisk(0));
  store = site->start_process();
  require_value(store->get_guard().adopt_stores(std::nullopt, /*may_create=*/false));
  require_value(store->collect_staging(get_later_time()));
  repair_copies();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(lacks_copy()), "lacks_copy");
}

TEST(StoreTrialTest, SeedsBreakNoPromise) {
  for (std::uint64_t seed = 0; seed < get_seed_count(60); ++seed) {
    TrialResult result;
    run_store_trial(seed, result);
    for (const Violation& violation : result.violations) ADD_FAILURE() << "seed " << seed << ": " << violation.message;
  }
}

}  // namespace
}  // namespace crossflow
