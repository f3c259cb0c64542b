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
  EXPECT_EQ(network_.finished_file_ids.size(), files_.size());
  EXPECT_EQ(network_.get_sender().get_counters().repair_symbols, 0);
  EXPECT_EQ(receiver_.get_counters().failed_stores, 1);
  expect_delivery_after_recovery(network_, files_);
  EXPECT_FALSE(receiver_.get_counters().is_store_down);
}

TEST_P(FailedStoreTest, RestartedSourceResumesItsFilesInTheWorkingStore) {
  fail_paths("store-b");
  network_.restart_source();
  network_.run_for(20s);
  EXPECT_EQ(network_.finished_file_ids.size(), files_.size());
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

TEST_P(FailedStoreTest, LargeFileLeavesItsFailedStoreAndDelaysNoOther) {
  expect_delivery_after_recovery(network_, files_);
  const TestFile file = network_.submit_file({"large", 20'000'000});
  ASSERT_TRUE(network_.run_until_sent(file, 0.1));
  fail_paths(network_.settings.store_directories.at(
      network_.grounds[0].store->find_content_store_index(file.get_key()).value()));
  network_.run_for(3s);
  EXPECT_TRUE(network_.deliver_file(network_.submit_file({.file_id = "small", .size = 5000, .tenant = "beta"}), 10s));
  EXPECT_TRUE(network_.deliver_file(file, 1min));
  EXPECT_LT(network_.decoded_bytes[file.file_id], 1.5 * file.size);
}

TEST_P(FailedStoreTest, CancellationNeedsAnyOneStore) {
  fail_paths("store");
  const TestFile file = network_.submit_file({"large", 50'000'000});
  network_.run_for(20s);
  ASSERT_TRUE(network_.cancel_file(file));
  EXPECT_EQ(network_.run_until_final(file, 20s), TransferState::Cancelling);
  fail_paths("store-b");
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

  void expect_delivery(const std::vector<TestFile>& files) {
    for (const TestFile& file : files) EXPECT_TRUE(network_.deliver_file(file, 0s));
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
  EXPECT_FALSE(network_.run_until([&] { return ground_.receiver->is_backlogged(); }, 20s));
  expect_delivery(files);
  ground_.blocking_executor->complete_jobs(TimePoint::max(), network_.now);
  expect_delivery_after_recovery(network_, files);
}

TEST_F(StoreIsolationTest, FailedStoreRecoversWhileAnotherHangs) {
  set_faults("store-a", "store-b");
  const std::vector<TestFile> files = submit_mixed_files(network_, 60);
  network_.run_for(30s);
  expect_delivery(files);
  set_faults("store-a", "store-c");
  EXPECT_TRUE(network_.deliver_file(network_.submit_file({"later", 100'000}), 20s));
  EXPECT_TRUE(network_.deliver_file(network_.submit_file({"later-large", 600'000}), 20s));
}

TEST_F(StoreIsolationTest, SmallFilesResumeAfterAnOutageOfAllStoresAlthoughOneHangs) {
  set_faults(std::nullopt, "store");
  std::vector<TestFile> files;  // StalledStoreTest covers large files, because it simulates the duration of a write.
  for (std::uint64_t index = 0; index < 60; ++index)
    files.push_back(network_.submit_file({std::to_string(index), 100'000, index}));
  network_.run_for(30s);
  set_faults("store-a");
  network_.run_for(20s);
  expect_delivery(files);
}

TEST_F(StoreIsolationTest, MixedFilesResumeAfterAnOutageOfAllStoresAlthoughOneHangs) {
  set_faults(std::nullopt, "store");
  const std::vector<TestFile> files = submit_mixed_files(network_, 60);
  network_.run_for(30s);
  set_faults("store-a");
  network_.run_for(20s);
  EXPECT_EQ(network_.finished_file_ids.size(), files.size());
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

TEST_F(StoreIsolationTest, SlowStoreCausesNeitherAnOutageNorADeferral) {
  set_job_duration("store-b", 12s);
  const std::vector<TestFile> files = submit_mixed_files(network_, 30);
  EXPECT_FALSE(network_.run_until([&] { return ground_.receiver->get_counters().is_store_down; }, 3min));
  expect_delivery(files);
  EXPECT_EQ(ground_.receiver->get_counters().deferred_segments, 0);
}

TEST_F(StoreIsolationTest, OneHungProbeDelaysNoFile) {
  bool has_hung = false;
  ground_.store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) {
    const bool is_probe = operation == "write" && path.find("/temporary/") != std::string::npos;
    if (is_probe && !std::exchange(has_hung, true)) ground_.blocking_executor->block_running_job(45s);
    if (operation == "write" && is_staged_path(path) && !has_hung) ground_.blocking_executor->block_running_job(8s);
    return Result<>();
  });
  EXPECT_TRUE(network_.deliver_file(network_.submit_file({"large", 3'000'000}), 12s));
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
  EXPECT_TRUE(network_.deliver_file(network_.submit_file({"small", 5000}), 10s));
  EXPECT_TRUE(has_hung);
}

TEST(StoreRecoveryTest, CancellationFreesAStoreThatItsFileHasFilled) {
  constexpr std::uint64_t kFreeBytes = 50'000;
  TransferNetwork network({.ground_count = 1, .receiver = {.max_store_backlog_bytes = 1'000'000}});
  const TestFile file = network.submit_file({"large", 10'000'000});
  ASSERT_TRUE(network.run_until_sent(file, 0.5));
  network.grounds[0].store_file_system->set_operation_hook(
      [&](std::string_view operation, const std::string& path) -> Result<> {
        const bool is_full = operation == "sync" && measure_tree_bytes(network.store_disk, path) > kFreeBytes &&
                             measure_tree_bytes(network.store_disk, "store/.crossflow/staging") >= file.size;
        return is_full ? make_error(ErrorCode::NoSpace, "cannot sync {}", path) : Result<>();
      });
  ASSERT_TRUE(network.run_until([&] { return network.grounds[0].receiver->get_counters().is_store_down; }));
  ASSERT_TRUE(network.cancel_file(file));
  EXPECT_EQ(network.run_until_final(file, 20s), TransferState::Cancelled);
  EXPECT_TRUE(network.deliver_file(network.submit_file({"small", 100'000})));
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
          if (operation != "write" || !is_staged_path(path)) return {};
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
