// Stores that fail in part: one of several, a nearly full one, or one that refuses a tenant.

#include <utility>

#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

std::vector<TestFile> submit_mixed_files(TransferNetwork& network, std::uint64_t count) {
  std::vector<TestFile> files;
  for (std::uint64_t index = 0; index < count; ++index)
    files.push_back(network.submit_file({std::to_string(index), index % 2 == 0 ? 100'000U : 600'000U, index}));
  return files;
}

/// Submits `count` files of `size` bytes whose IDs select the store at `store_index`.
std::vector<TestFile> submit_files_to_store(TransferNetwork& network, std::size_t store_index, std::size_t count,
                                            std::uint64_t size) {
  std::vector<TestFile> files;
  for (std::uint64_t index = 0; files.size() < count; ++index) {
    const TestFile file{fmt::format("{}-{}", size, index), size, index};
    if (network.grounds[0].store->get_store_index(file.get_key()) == store_index)
      files.push_back(network.submit_file(file));
  }
  return files;
}

void expect_delivery_after_recovery(TransferNetwork& network, const std::vector<TestFile>& files) {
  network.grounds[0].store_file_system->set_operation_hook(nullptr);
  ASSERT_TRUE(network.run_until([&] { return network.finished_file_ids.size() == files.size(); }, 40s));
  for (const TestFile& file : files) {
    EXPECT_TRUE(network.deliver_file(file));
    EXPECT_EQ(network.release_counts[file.file_id], 1);
  }
}

class FailedStoreTest : public testing::TestWithParam<ErrorCode> {
 protected:
  static constexpr std::size_t kFirstStoreFileCount = 14;  ///< Of files_, by the hash of their IDs.

  void fail_paths(const std::string& prefix) {
    network_.grounds[0].store_file_system->set_operation_hook(
        [prefix](std::string_view operation, const std::string& path) -> Result<> {
          if (!path.starts_with(prefix)) return {};
          return make_error(GetParam(), "cannot {} {}", operation, path);
        });
  }

  TransferNetwork network_{{.ground_count = 1,
                            .store_directories = {"store-a", "store-b"},
                            .receiver = {.max_store_backlog_bytes = 1'000'000}}};
  std::vector<TestFile> files_ = submit_mixed_files(network_, 30);
  const Receiver& receiver_ = *network_.grounds[0].receiver;
};

INSTANTIATE_TEST_SUITE_P(ErrorCodes, FailedStoreTest,
                         testing::Values(ErrorCode::Io, ErrorCode::NoSpace, ErrorCode::Unavailable));

TEST_P(FailedStoreTest, OneOfTwoCausesNoBackpressureOrRetransmission) {
  fail_paths("store-b");
  EXPECT_FALSE(network_.run_until([&] { return receiver_.is_backlogged(); }, 5min));
  EXPECT_EQ(network_.finished_file_ids.size(), kFirstStoreFileCount);
  EXPECT_EQ(network_.get_sender().get_counters().repair_symbols, 0);
  EXPECT_TRUE(receiver_.get_counters().is_store_down);
  expect_delivery_after_recovery(network_, files_);
  EXPECT_FALSE(receiver_.get_counters().is_store_down);
}

TEST_P(FailedStoreTest, RestartedSourceResumesTheFilesOfTheWorkingStore) {
  fail_paths("store-b");
  network_.restart_source();
  network_.run_for(20s);
  EXPECT_EQ(network_.finished_file_ids.size(), kFirstStoreFileCount);
  expect_delivery_after_recovery(network_, files_);
}

TEST_P(FailedStoreTest, BackpressureLastsOnlyWhileAllStoresFail) {
  fail_paths("store");
  network_.run_for(30s);
  EXPECT_TRUE(receiver_.is_backlogged());
  EXPECT_EQ(receiver_.get_counters().deferred_segments, 0);
  fail_paths("store-b");
  network_.run_for(5s);
  EXPECT_FALSE(receiver_.is_backlogged());
  expect_delivery_after_recovery(network_, files_);
}

TEST_P(FailedStoreTest, ResumingFilesOfTheFailedStoreDoNotBlockLaterFiles) {
  fail_paths("store-b");
  std::ranges::copy(submit_files_to_store(network_, 1, 600, 5000), std::back_inserter(files_));
  files_.push_back(submit_files_to_store(network_, 0, 1, 5000).front());
  network_.restart_source();
  EXPECT_TRUE(network_.deliver_file(files_.back(), 10s));
  network_.run_for(1min);
  EXPECT_TRUE(network_.get_sender().get_ground_condition().is_store_down);
  expect_delivery_after_recovery(network_, files_);
}

TEST_P(FailedStoreTest, SourceStopsSendingALargeFileOfTheFailedStore) {
  expect_delivery_after_recovery(network_, files_);
  fail_paths("store-b");
  files_.push_back(submit_files_to_store(network_, 1, 1, 20'000'000).front());
  network_.run_for(1min);
  EXPECT_LT(network_.decoded_bytes[files_.back().file_id], 2'000'000);
  EXPECT_TRUE(network_.get_sender().get_ground_condition().is_store_down);
  expect_delivery_after_recovery(network_, files_);
}

TEST_P(FailedStoreTest, CancellationOfADeferredFileCompletesAfterTheRecovery) {
  fail_paths("store-b");
  const TestFile file = submit_files_to_store(network_, 1, 1, 5000).front();
  network_.run_for(20s);
  ASSERT_TRUE(network_.cancel_file(file));
  EXPECT_EQ(network_.run_until_final(file, 20s), TransferState::Cancelling);
  network_.grounds[0].store_file_system->set_operation_hook(nullptr);
  EXPECT_EQ(network_.run_until_final(file, 10s), TransferState::Cancelled);
}

class StoreIsolationTest : public testing::Test {
 protected:
  /// Calls to `hung_store` time out after an hour, and calls to `failed_store` fail at once.
  void set_faults(const std::optional<std::string>& hung_store, const std::optional<std::string>& failed_store = {}) {
    ground_.store_file_system->set_operation_hook([=, this](std::string_view, const std::string& path) -> Result<> {
      if (failed_store && path.starts_with(*failed_store)) return make_error(ErrorCode::Io, "cannot access {}", path);
      if (!hung_store || !path.starts_with(*hung_store)) return {};
      ground_.blocking_executor->block_running_job(1h);
      return make_error(ErrorCode::Unavailable, "timeout on {}", path);
    });
  }

  void set_job_duration(const std::string& store, Duration duration) {
    ground_.store_file_system->set_operation_hook([=, this](std::string_view, const std::string& path) {
      if (path.starts_with(store)) ground_.blocking_executor->block_running_job(duration);
      return Result<>();
    });
  }

  void expect_delivery_to_store(std::size_t store_index, const std::vector<TestFile>& files) {
    for (const TestFile& file : files) {
      if (ground_.store->get_store_index(file.get_key()) != store_index) continue;
      EXPECT_TRUE(network_.deliver_file(file, 0s));
    }
  }

  TransferNetwork network_{{.ground_count = 1,
                            .store_directories = {"store-a", "store-b", "store-c"},
                            .receiver = {.max_store_backlog_bytes = 1'000'000}}};
  TransferNetwork::Ground& ground_ = network_.grounds[0];
};

TEST_F(StoreIsolationTest, HungStoreOccupiesNeitherJobsNorBacklogOfTheOthers) {
  set_faults("store-b");
  const std::vector<TestFile> files = submit_mixed_files(network_, 60);
  network_.run_for(6s);
  EXPECT_EQ(ground_.receiver->get_counters().failed_stores, 1);
  EXPECT_FALSE(network_.run_until([&] { return ground_.receiver->is_backlogged(); }, 20s));
  for (const std::size_t store_index : {0, 2}) expect_delivery_to_store(store_index, files);
  ground_.blocking_executor->complete_jobs(TimePoint::max(), network_.now);
  expect_delivery_after_recovery(network_, files);
}

TEST_F(StoreIsolationTest, FailedStoreRecoversWhileAnotherHangs) {
  set_faults("store-a", "store-b");
  const std::vector<TestFile> files = submit_mixed_files(network_, 60);
  network_.run_for(30s);
  expect_delivery_to_store(2, files);
  set_faults("store-a");
  network_.run_for(20s);
  expect_delivery_to_store(1, files);
}

TEST_F(StoreIsolationTest, DeferredFilesOfOneStoreDoNotDelayTheRecoveryOfAnother) {
  set_faults(std::nullopt, "store-a");
  submit_files_to_store(network_, 0, 4000, 10);
  network_.run_for(60s);
  set_faults("store-b", "store-a");
  const TestFile file = submit_files_to_store(network_, 1, 1, 5000).front();
  network_.run_for(40s);
  set_faults(std::nullopt, "store-a");
  ground_.blocking_executor->complete_jobs(TimePoint::max(), network_.now);
  EXPECT_TRUE(network_.deliver_file(file, 15s));
}

TEST_F(StoreIsolationTest, HangOfAllStoresCausesBackpressureInsteadOfRetransmission) {
  set_job_duration("store", 1min);
  const std::vector<TestFile> files = submit_mixed_files(network_, 30);
  network_.run_for(50s);
  EXPECT_TRUE(ground_.receiver->is_backlogged());
  ground_.blocking_executor->complete_jobs(TimePoint::max(), network_.now);
  expect_delivery_after_recovery(network_, files);
  EXPECT_EQ(ground_.receiver->get_counters().deferred_segments, 0);
}

TEST_F(StoreIsolationTest, SlowStoreCountsAsFailedOnlyUntilItsFirstProbeReturns) {
  set_job_duration("store-b", 12s);
  const std::vector<TestFile> files = submit_mixed_files(network_, 30);
  network_.run_for(15s);
  EXPECT_FALSE(network_.run_until([&] { return ground_.receiver->get_counters().failed_stores > 0; }, 3min));
  expect_delivery_to_store(1, files);
}

TEST_F(StoreIsolationTest, SlowStoreThatBlocksNoOtherIsNotDown) {
  set_job_duration("store-b", 20s);
  const TestFile file = submit_files_to_store(network_, 1, 1, 600'000).front();
  EXPECT_FALSE(network_.run_until([&] { return ground_.receiver->get_counters().is_store_down; }, 25s));
  EXPECT_TRUE(network_.deliver_file(file, 0s));
  EXPECT_EQ(ground_.receiver->get_counters().deferred_segments, 0);
}

TEST_F(StoreIsolationTest, OneHungProbeDelaysNoFile) {
  bool has_hung = false;
  ground_.store_file_system->set_operation_hook([&](std::string_view, const std::string& path) {
    const bool is_probe = path.find("/probe_") != std::string::npos;
    if (path.starts_with("store-b") && is_probe && !std::exchange(has_hung, true))
      ground_.blocking_executor->block_running_job(45s);
    if (path.starts_with("store-b/.crossflow/staging") && !has_hung) ground_.blocking_executor->block_running_job(8s);
    return Result<>();
  });
  const TimePoint start_time = network_.now;
  EXPECT_TRUE(network_.deliver_file(submit_files_to_store(network_, 1, 1, 3'000'000).front(), 2min));
  EXPECT_LT(to_seconds(network_.now - start_time), 12);
  EXPECT_TRUE(has_hung);
  EXPECT_EQ(ground_.receiver->get_counters().deferred_segments, 0);
}

TEST_F(StoreIsolationTest, CallThatHangsInAWorkingStoreIsRepeated) {
  bool has_hung = false;
  ground_.store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) -> Result<> {
    if (operation != "write" || std::exchange(has_hung, true)) return {};
    ground_.blocking_executor->block_running_job(1h);
    return make_error(ErrorCode::Unavailable, "timeout on {}", path);
  });
  const TestFile file = submit_files_to_store(network_, 1, 1, 5000).front();
  EXPECT_FALSE(network_.run_until([&] { return network_.is_visible(file); }, 4min));
  EXPECT_TRUE(network_.deliver_file(file, 70s));
}

TEST_F(StoreIsolationTest, FilesOfAFailedStoreDoNotExhaustTheLimitOnOpenFiles) {
  set_faults(std::nullopt, "store-b");
  submit_files_to_store(network_, 1, 16'500, 0);
  network_.run_for(40s);
  EXPECT_TRUE(network_.deliver_file(submit_files_to_store(network_, 0, 1, 5000).front(), 2s));
}

TEST_F(StoreIsolationTest, CancellationFreesAStoreThatItsFileHasFilled) {
  constexpr std::uint64_t kFreeBytes = 50'000;
  const TestFile file = submit_files_to_store(network_, 1, 1, 10'000'000).front();
  ASSERT_TRUE(network_.run_until_sent(file, 0.5));
  ground_.store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) -> Result<> {
    const bool is_full = operation == "sync" && path.starts_with("store-b") &&
                         measure_tree_bytes(network_.store_disk, path) > kFreeBytes &&
                         measure_tree_bytes(network_.store_disk, "store-b/.crossflow/staging") >= file.size;
    if (is_full) return make_error(ErrorCode::NoSpace, "cannot sync {}", path);
    return {};
  });
  ASSERT_TRUE(network_.run_until([&] { return ground_.receiver->get_counters().failed_stores == 1; }));
  ASSERT_TRUE(network_.cancel_file(file));
  EXPECT_EQ(network_.run_until_final(file, 20s), TransferState::Cancelled);
  EXPECT_TRUE(network_.deliver_file(submit_files_to_store(network_, 1, 1, 100'000).front()));
}

TEST(StoreRecoveryTest, NearlyFullStoreCausesBackpressureInsteadOfRetransmission) {
  constexpr std::uint64_t kFreeBytes = 50'000;
  TransferNetwork network({.ground_count = 1, .receiver = {.max_store_backlog_bytes = 1'000'000}});
  network.grounds[0].store_file_system->set_operation_hook(
      [&](std::string_view operation, const std::string& path) -> Result<> {
        if (operation != "sync" || measure_tree_bytes(network.store_disk, path) <= kFreeBytes) return {};
        return make_error(ErrorCode::NoSpace, "cannot sync {}", path);
      });
  const std::vector<TestFile> files = submit_mixed_files(network, 10);
  network.run_for(3min);
  EXPECT_TRUE(network.grounds[0].receiver->is_backlogged());
  expect_delivery_after_recovery(network, files);
  EXPECT_EQ(network.get_sender().get_counters().repair_symbols, 0);
}

TEST(StoreRecoveryTest, RefusedFilesResumeSoonAfterALongRefusal) {
  for (const ErrorCode code : {ErrorCode::NoSpace, ErrorCode::Unavailable}) {
    TransferNetwork network({.ground_count = 1});
    network.grounds[0].store_file_system->set_operation_hook(
        [code](std::string_view operation, const std::string& path) -> Result<> {
          if (operation != "write" || path.find("/staging/") == std::string::npos) return {};
          return make_error(code, "cannot write {}", path);
        });
    const std::vector<TestFile> files = submit_mixed_files(network, 10);
    network.run_for(13min);
    const std::uint64_t sent_symbols = network.sent_symbols;
    network.run_for(2min);
    EXPECT_EQ(network.sent_symbols, sent_symbols);
    EXPECT_TRUE(network.finished_file_ids.empty());
    expect_delivery_after_recovery(network, files);
  }
}

}  // namespace
}  // namespace crossflow
