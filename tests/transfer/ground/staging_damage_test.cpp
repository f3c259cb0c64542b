// Damage to segments between their write and the file's commit.
#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

bool is_staged_read(std::string_view operation, const std::string& path) {
  return operation == "read" && is_staged_path(path);
}

class StagingDamageTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(network_.run_until_sent(file_, 0.8)); }

  std::unique_ptr<File> open_staged_file() {
    std::string path = "store/.crossflow/staging/alpha";
    path += "/" + file_system_->list_directory(path).value().at(0) + "/content";
    return file_system_->open_file(path, OpenMode::Write).value();
  }

  void restart_ground_after_two_days() {
    network_.stop_ground(0);
    network_.now += 48h;
    network_.restart_ground(0);
  }

  /// Returns the number of reads of staged content.
  std::size_t deliver_and_count_reads() {
    std::size_t read_count = 0;
    network_.grounds[0].store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) {
      read_count += is_staged_read(operation, path);
      return Result<>();
    });
    EXPECT_TRUE(network_.deliver_file(file_, 5min));
    network_.grounds[0].store_file_system->set_operation_hook(nullptr);
    return read_count;
  }

  TransferNetwork network_{{.ground_count = 1}};
  TestFile file_ = network_.submit_file({.size = 20 * network_.settings.intake.min_segment_bytes});
  std::unique_ptr<FileSystem> file_system_ = network_.store_disk.mount_observer();
};

TEST_F(StagingDamageTest, ReadsEachSegmentOfARecentAttemptOnce) { EXPECT_EQ(deliver_and_count_reads(), 20); }

TEST_F(StagingDamageTest, ReadsEachSegmentOfAnOldAttemptOnce) {
  restart_ground_after_two_days();
  EXPECT_EQ(deliver_and_count_reads(), 20);
  EXPECT_EQ(network_.get_sender().get_counters().restarted_segments, 0);
}

TEST_F(StagingDamageTest, ReadBackContinuesWithoutFurtherQueries) {
  restart_ground_after_two_days();
  std::size_t read_count = 0;
  network_.grounds[0].store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) {
    read_count += is_staged_read(operation, path);
    return Result<>();
  });
  ASSERT_TRUE(network_.run_until([&] { return read_count > 4; }, 5min));
  network_.request_filter = [](GroundRequest&) { return false; };
  EXPECT_TRUE(network_.deliver_file(file_, 500ms));
}

TEST_F(StagingDamageTest, ResendsAnAttemptWithChangedBytes) {
  ASSERT_TRUE(open_staged_file()->write_bytes(file_.size / 2, Bytes(100)));
  EXPECT_TRUE(network_.deliver_file(file_, 5min));
  EXPECT_TRUE(network_.grounds[0].receiver->get_counters().last_store_error.starts_with("segment 10 of"));
}

TEST_F(StagingDamageTest, ReplacesADamagedManifest) {
  ASSERT_TRUE(network_.catalog.get_database().run_write({{"UPDATE uploads SET manifest = $1", {Bytes(10)}}}));
  EXPECT_TRUE(network_.deliver_file(file_));
}

TEST_F(StagingDamageTest, ResendsATruncatedAttemptOfAnyAge) {
  ASSERT_TRUE(open_staged_file()->set_size(1000));
  EXPECT_TRUE(network_.deliver_file(file_));
}

TEST_F(StagingDamageTest, ResendsAnAttemptThatIsTruncatedWhileItsPublicationFails) {
  ASSERT_TRUE(file_system_->open_file("store/alpha", OpenMode::CreateExclusive));  // Makes the publication fail.
  network_.run_for(20s);
  ASSERT_TRUE(open_staged_file()->set_size(1000));
  network_.run_for(60s);
  EXPECT_TRUE(network_.finished_file_ids.empty());
  EXPECT_EQ(network_.sources[0].spool->get_usage().file_count, 1);
  ASSERT_TRUE(file_system_->remove_path("store/alpha"));
  EXPECT_TRUE(network_.deliver_file(file_));
}

TEST_F(StagingDamageTest, ResendsCompleteFilesWhoseStagingIsRemoved) {
  ASSERT_TRUE(file_system_->open_file("store/alpha", OpenMode::CreateExclusive));  // Makes the publication fail.
  const TestFile small_file = network_.submit_file({"small", 1000});
  network_.run_for(20s);
  ASSERT_TRUE(remove_tree(*file_system_, "store/.crossflow/staging"));
  ASSERT_TRUE(file_system_->remove_path("store/alpha"));
  EXPECT_TRUE(network_.deliver_file(small_file));
  EXPECT_TRUE(network_.deliver_file(file_));
}

TEST(ReadBackTest, OneJobReadsBackOnlyOneOfManyCompleteAttempts) {
  TransferNetwork network({.ground_count = 1});
  TransferNetwork::Ground& ground = network.grounds[0];
  ground.store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) -> Result<> {
    if (!is_staged_read(operation, path)) return {};
    return make_error(ErrorCode::Unavailable, "cannot read {}", path);
  });
  network.request_filter = [](GroundRequest&) { return false; };
  std::vector<TestFile> files;
  for (std::uint64_t index = 0; index < 8; ++index)
    files.push_back(network.submit_file({std::to_string(index), 3 << 20, index}));
  network.run_for(40s);

  network.request_filter = nullptr;
  network.restart_source();  // The source then asks for all files in one request.
  ground.executor->set_max_delay(0s);
  std::size_t read_count = 0;
  ground.store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) {
    read_count += is_staged_read(operation, path);
    return Result<>();
  });
  std::size_t max_read_count = 0;
  EXPECT_TRUE(network.run_until([&] {
    network.now += network.settings.step_interval;
    for (read_count = 0; ground.executor->advance_job(network.now); read_count = 0)
      max_read_count = std::max(max_read_count, read_count);
    return network.finished_file_ids.size() == files.size();
  }));
  EXPECT_EQ(max_read_count, 4);  // read_back_bytes_per_call / min_segment_bytes
  for (const TestFile& file : files) EXPECT_TRUE(network.deliver_file(file));
}

}  // namespace
}  // namespace crossflow
