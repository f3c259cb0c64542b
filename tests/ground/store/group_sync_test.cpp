// Batches of small files that are large enough to share their syncs.
#include <gtest/gtest.h>

#include "tests/ground/catalog/catalog_site.hpp"
#include "tests/support/test_stores.hpp"

namespace crossflow {
namespace {

class SampleBatch {
 public:
  SampleBatch(std::size_t first_index, std::size_t file_count) {
    for (std::size_t index = first_index; index < first_index + file_count; ++index)
      files.emplace_back(FileKey{"acme", std::to_string(index)}, index, 1000);
  }

  std::vector<Result<LedgerRecord>> release_files(CatalogStore& store) const {
    std::vector<ByteView> contents(files.size());
    std::vector<WholeFile> batch;
    for (const SampleFile& file : files)
      batch.push_back({file.key, file.release, {&(contents[batch.size()] = file.content), 1}});
    return store.release_files(batch);
  }

  std::vector<SampleFile> files;
};

/// One batch on a store whose operation `fault_index` fails, followed by a power loss and a second node's retries.
class BatchTrial {
 public:
  BatchTrial(std::uint64_t fault_index, bool loses_power, const DiskFaults& faults = {}) : site_("d", fault_index) {
    site_.disk.set_faults(faults);
    const auto store = site_.start_process({[this, fault_index, loses_power] {
      if (!operation_count || (*operation_count)++ != fault_index) return true;
      if (loses_power) site_.lose_power();
      return false;
    }});
    require_value(SampleBatch(0, 1).release_files(*store)[0]);  // Creates the tenant's directories.
    operation_count = 0;
    receipts_ = batch_.release_files(*store);
    site_.lose_power();
  }

  /// Returns "ok" or the first violation.
  std::string check_promises() {
    take_releases();
    const auto store = site_.start_process();
    if (const Result<> result = store->get_guard().check_catalog(); !result) return describe_result(result);
    for (const Result<LedgerRecord>& receipt : receipts_) {
      if (!receipt) continue;
      if (!releases_.contains(receipt->key.file)) return "a receipt has no release";
      if (store->read_record(receipt->key.file).value_or(std::nullopt) != *receipt)
        return "a receipt contradicts the ledger";
    }
    for (const Result<LedgerRecord>& record : batch_.release_files(*store)) {
      if (!record) return describe_result(record);
    }
    take_releases();
    for (const SampleFile& file : batch_.files) {
      if (releases_[file.key.file] != std::vector<Bytes>{file.content})
        return fmt::format("file ID {} was not released once and intact", file.key.file.file_id);
    }
    return "ok";
  }

  std::optional<std::uint64_t> operation_count;

 private:
  void take_releases() {
    for (const SampleFile& file : batch_.files) {
      for (Bytes& content : site_.take_releases(file.key.file, file.release.name))
        releases_[file.key.file].push_back(std::move(content));
    }
  }

  const SampleBatch batch_{1, 10};
  CatalogSite site_;
  std::vector<Result<LedgerRecord>> receipts_;
  std::map<FileKey, std::vector<Bytes>> releases_;
};

TEST(GroupSyncTest, BatchSurvivesAnErrorOrAPowerLossAtEveryOperation) {
  for (const bool loses_power : {false, true}) {
    for (std::uint64_t index = 0;; ++index) {
      BatchTrial trial(index, loses_power);
      ASSERT_EQ(trial.check_promises(), "ok") << "operation " << index << ", loses_power " << loses_power;
      if (trial.operation_count <= index) break;
    }
  }
}

TEST(GroupSyncTest, CheckDetectsADiskThatIgnoresSync) {
  EXPECT_NE(BatchTrial(UINT64_MAX, /*loses_power=*/false, {.ignores_sync = true}).check_promises(), "ok");
}

TEST(GroupSyncTest, SyncCountIsIndependentOfTheBatchSize) {
  const auto process = SimulatedDisk(1).mount_file_system();
  SimulatedCatalog catalog;
  const auto store = open_test_store(catalog, *process);
  int sync_count = 0;
  process->set_operation_hook([&](std::string_view operation, const std::string& /*path*/) {
    if (operation.starts_with("sync")) ++sync_count;
    return Result<>();
  });
  const auto count_syncs = [&](const SampleBatch& batch) {
    sync_count = 0;
    for (auto& record : batch.release_files(*store)) require_value(std::move(record));
    return sync_count;
  };
  count_syncs({0, 1});
  EXPECT_EQ(count_syncs({100, 10}), count_syncs({200, 200}));
}

}  // namespace
}  // namespace crossflow
