// Faults that appear only once a queue or a history has reached its limit.

#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

std::vector<TestFile> submit_files(TransferNetwork& network, std::uint64_t count, std::uint64_t size) {
  std::vector<TestFile> files;
  for (std::uint64_t index = 0; index < count; ++index) {
    files.push_back(network.submit_file(
        {.file_id = std::to_string(index), .size = size, .source_index = index % network.sources.size()}));
  }
  return files;
}

/// A regular file has the path of the tenant's directory, so every publication fails.
void block_tenant_directory(TransferNetwork& network) {
  ASSERT_TRUE(network.store_disk.mount_observer()->open_file("store/alpha", OpenMode::Create));
}

TEST(HistoryLimitTest, ReusedFileIdDoesNotInheritAcknowledgementThatSpoolHasForgotten) {
  TransferNetwork network({.spool = {.directory = "spool", .max_final_record_count = 1}});
  ASSERT_TRUE(network.deliver_file(network.submit_file({"reused", 1000, 1})));
  ASSERT_TRUE(network.deliver_file(network.submit_file({"other", 1000, 2})));
  EXPECT_EQ(network.run_until_final(network.submit_file({"reused", 1000, 3})), TransferState::Conflict);
  EXPECT_EQ(network.sources[0].spool->get_usage().file_count, 1);
}

TEST(SlowStoreTest, RestartedSourcesResumeAlthoughTheyAskFasterThanStoreAnswers) {
  TransferNetwork network({.source_count = 8, .ground_count = 1});
  const std::vector<TestFile> files = submit_files(network, 2000, 5000);
  network.grounds[0].executor->set_max_delay(5s);  // About 60 ms for each query, as on S3.
  for (std::size_t index = 0; index < network.sources.size(); ++index) network.restart_source(index);
  for (const TestFile& file : files) ASSERT_TRUE(network.deliver_file(file, 5min));
}

TEST(BlockedTenantTest, CausesNoBackpressureAndRepeatsOnlySmallFilesAtGrowingIntervals) {
  TransferNetwork network({.ground_count = 1, .receiver = {.max_store_backlog_bytes = 500'000}});
  block_tenant_directory(network);
  std::vector<TestFile> files = submit_files(network, 10, 100'000);
  files.push_back(network.submit_file());
  network.run_for(10s);
  const ReceiverCounters& counters = network.grounds[0].receiver->get_counters();
  const std::uint64_t error_count = counters.store_errors;
  network.run_for(60s);
  EXPECT_FALSE(network.grounds[0].receiver->is_backlogged());
  EXPECT_FALSE(network.get_sender().get_ground_condition().is_store_down);
  EXPECT_GT(counters.store_errors, error_count);
  EXPECT_EQ(counters.last_store_error, "store/alpha: Not a directory");
  EXPECT_TRUE(network.finished_file_ids.empty());

  ASSERT_TRUE(network.store_disk.mount_observer()->remove_path("store/alpha"));
  for (const TestFile& file : files) EXPECT_TRUE(network.deliver_file(file, 10s));
  EXPECT_EQ(network.decoded_bytes[files.back().file_id], files.back().size);
  EXPECT_LE(network.decoded_bytes[files.front().file_id], 5 * files.front().size);
}

TEST(BlockedTenantTest, SmallFileOfABlockedTenantIsSentOnce) {
  TransferNetwork network({.ground_count = 1});
  block_tenant_directory(network);
  const TestFile file = submit_files(network, 1, 100'000)[0];
  network.run_for(70s);
  EXPECT_EQ(network.decoded_bytes[file.file_id], file.size);
  ASSERT_TRUE(network.store_disk.mount_observer()->remove_path("store/alpha"));
  EXPECT_TRUE(network.deliver_file(file, 10s));
  EXPECT_EQ(network.decoded_bytes[file.file_id], file.size);
}

TEST(BlockedTenantTest, DoesNotBlockResumptionOfOtherTenant) {
  TransferNetwork network;
  block_tenant_directory(network);
  submit_files(network, 300, 5000);
  network.run_for(10s);
  const TestFile other = network.submit_file({.tenant = "beta"});
  network.restart_source();
  EXPECT_TRUE(network.deliver_file(other));
}

class PermanentStoreErrorTest : public testing::TestWithParam<ErrorCode> {};

TEST_P(PermanentStoreErrorTest, DoesNotCauseBackpressureAndLosesNothing) {
  TransferNetwork network({.ground_count = 1, .receiver = {.max_store_backlog_bytes = 1'000'000}});
  TransferNetwork::Ground& ground = network.grounds[0];
  ground.store_file_system->set_operation_hook([](std::string_view operation, const std::string& path) -> Result<> {
    if (operation != "write" || path.find("unwritable") == std::string::npos) return {};
    return make_error(GetParam(), "cannot write {}", path);
  });
  std::vector files{network.submit_file({"unwritable", 3'000'000})};
  for (int index = 0; index < 20; ++index)
    files.push_back(network.submit_file({.file_id = std::to_string(index), .size = 100'000, .name = "unwritable"}));
  constexpr std::uint64_t kTotalBytes = 5'000'000;

  EXPECT_FALSE(network.run_until([&] { return ground.receiver->is_backlogged(); }, 10min));
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::store_backlog_bytes), 0);
  EXPECT_LT(network.sent_symbols * SymbolFormat{}.get_symbol_bytes(), 6 * kTotalBytes);
  EXPECT_TRUE(network.finished_file_ids.empty());
  EXPECT_TRUE(network.deliver_file(network.submit_file({.tenant = "beta"}), 3s));
  EXPECT_TRUE(network.deliver_file(network.submit_file({"same-tenant"}), 3s));

  ground.store_file_system->set_operation_hook(nullptr);
  for (const TestFile& file : files) {
    EXPECT_TRUE(network.deliver_file(file, 16min));
    EXPECT_EQ(network.release_counts[file.file_id], 1);
  }
}

INSTANTIATE_TEST_SUITE_P(ErrorCodes, PermanentStoreErrorTest,
                         testing::Values(ErrorCode::Io, ErrorCode::NoSpace, ErrorCode::Unavailable));

}  // namespace
}  // namespace crossflow
