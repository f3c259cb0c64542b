// Batches of small files that are large enough to share their syncs.
#include <gtest/gtest.h>

#include "ground/ledger/store_backends/open_store.hpp"
#include "tests/ground/store/store_fixture.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

class SampleBatch {
 public:
  SampleBatch(std::size_t first_index, std::size_t file_count) {
    for (std::size_t index = first_index; index < first_index + file_count; ++index)
      files.emplace_back(FileKey{"acme", std::to_string(index)}, index, 1000);
  }

  std::vector<Result<LedgerRecord>> release_files(DeliveryStore& store) const {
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
  BatchTrial(std::uint64_t fault_index, bool loses_power, const DiskFaults& faults = {})
      : fixture_(make_directory_fixture(fault_index, faults)) {
    const auto store = require_value(fixture_->open_store([this, fault_index, loses_power] {
      if (!operation_count || (*operation_count)++ != fault_index) return true;
      if (loses_power) fixture_->lose_power();
      return false;
    }));
    require_value(SampleBatch(0, 1).release_files(*store)[0]);  // Creates the tenant's directories.
    operation_count = 0;
    receipts_ = batch_.release_files(*store);
    fixture_->lose_power();
  }

  /// Returns "ok" or the first violation.
  std::string check_promises() {
    take_releases();
    const auto store = fixture_->open_store([] { return true; });
    if (!store) return describe_result(store);
    for (const Result<LedgerRecord>& receipt : receipts_) {
      if (!receipt) continue;
      if (!releases_.contains(receipt->key.file)) return "a receipt has no release";
      if ((*store)->read_record(receipt->key.file).value_or(std::nullopt) != *receipt)
        return "a receipt contradicts the ledger";
    }
    for (const Result<LedgerRecord>& record : batch_.release_files(**store)) {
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
      if (auto content = fixture_->take_release(file.key.file, file.release.name))
        releases_[file.key.file].push_back(std::move(*content));
    }
  }

  const SampleBatch batch_{1, 10};
  std::unique_ptr<StoreFixture> fixture_;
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
  const auto store = require_value(open_directory_store(*process, "/store", {.seed = 1}));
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
