// Stores that fail in part: one of several, a nearly full one, or one that refuses a tenant.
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
