// On PostgreSQL, the records of segments take only the lock of their upload's row.
#include <gmock/gmock.h>

#include <future>

#include "ground/catalog/catalog_store.hpp"
#include "tests/support/postgres_server.hpp"

namespace crossflow {
namespace {

constexpr std::uint32_t kNodeCount = 6;
constexpr std::uint32_t kSegmentCount = 12;
constexpr std::size_t kSegmentBytes = 4096;

class SegmentRecordTest : public testing::Test {
 protected:
  SegmentRecordTest() {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      const DeliveryStoreSettings settings{.seed = node};
      const CatalogSettings catalog{open_server(), {{require_value(open_blob_store(directory.get_path(), settings))}}};
      nodes.push_back(std::make_unique<CatalogStore>(catalog, settings, node));
      require_value(nodes.back()->get_guard().check_catalog());
    }
  }

  std::shared_ptr<Database> open_server() const {
    return require_value(open_database(server.get_uri(), DatabaseAccess::Write));
  }
  static StagedFile make_file(int number) {
    return {{{"acme", fmt::format("scene-{}", number)}}, kSegmentCount * kSegmentBytes, kSegmentBytes};
  }
  Result<DeliveryStatus> write_segment(std::size_t node_index, int file_number, std::uint32_t index) {
    const ByteView pieces[] = {content};
    return nodes[node_index]->write_segment(make_file(file_number), index, {}, pieces, kStartTime);
  }
  std::int64_t read_number(std::string sql) {
    return require_value(database->read_rows({std::move(sql)})).at(0).at(0).get_integer();
  }

  PostgresServer server;
  TemporaryDirectory directory;
  const std::shared_ptr<Database> database = open_server();
  const Bytes content = generate_content(1, kSegmentBytes);
  std::vector<std::unique_ptr<CatalogStore>> nodes;
};

TEST_F(SegmentRecordTest, DoesNotWaitForTheWriteLock) {
  require_value(write_segment(0, 0, 0));
  const auto holder = std::async(std::launch::async, [this] { return database->run_write({{"SELECT pg_sleep(25)"}}); });
  const std::string sleepers = " FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
  while (read_number("SELECT COUNT(*)" + sleepers) == 0) std::this_thread::sleep_for(5ms);
  EXPECT_TRUE(write_segment(1, 0, 1));
  EXPECT_EQ(read_number("SELECT COUNT(pg_cancel_backend(pid))" + sleepers), 1);
  EXPECT_EQ(read_number("SELECT COUNT(*) FROM segments"), 2);
}

TEST_F(SegmentRecordTest, ConcurrentRecordsCountEachSegmentOnceAndOneNodeSeesAll) {
  for (int number = 0; number < 10; ++number) {
    std::atomic<int> complete_count = 0;
    const auto write_segments = [&](std::size_t node_index) -> Result<> {
      for (std::uint32_t index = node_index % 2; index < kSegmentCount; index += 2) {
        ASSIGN_OR_RETURN(const DeliveryStatus status, write_segment(node_index, number, index));
        complete_count += status.stored_segments.size() == kSegmentCount;
      }
      return {};
    };
    require_value(run_in_parallel(kNodeCount, write_segments, kNodeCount).get_first_failure());
    EXPECT_GE(complete_count, 1);
    EXPECT_EQ(read_number("SELECT COUNT(*) FROM uploads WHERE remaining_bytes <> 0"), 0);
  }
}

TEST_F(SegmentRecordTest, RemovalsOfTheUploadCauseNoDeadlockAndLeaveNoRecord) {
  const auto change_upload = [&](std::size_t node_index) -> Result<> {
    for (std::uint32_t round = 0; round < 60; ++round) {
      // A write into a directory that is being removed may fail.
      if (node_index > 0) std::ignore = write_segment(node_index, 0, round % 2);
      if (node_index == 0) RETURN_IF_ERROR(nodes[0]->discard_upload(make_file(0).key));
    }
    return {};
  };
  require_value(run_in_parallel(kNodeCount, change_upload, kNodeCount).get_first_failure());
  EXPECT_EQ(read_number("SELECT COUNT(*) FROM segments WHERE upload_id NOT IN (SELECT upload_id FROM uploads)"), 0);
  EXPECT_EQ(read_number("SELECT SUM(deadlocks) FROM pg_stat_database"), 0);
}

}  // namespace
}  // namespace crossflow
