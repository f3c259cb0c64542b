#include "ground/releases/record_compaction.hpp"

#include <gmock/gmock.h>

#include "ground/ledger/rollback_detection/guarded_store.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/ledger/store_backends/record_pack.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

constexpr int kFileCount = 6;
/// A release alone in its batch has a ledger record, a proof, a mark, a history entry and a log entry.
constexpr int kRecordCountPerRelease = 5;

SampleFile make_file(int index) {
  SampleFile file({index % 2 == 0 ? "even" : "odd", std::to_string(index)}, index, 10);
  file.release.release_time += index * 1s;
  return file;
}

Result<std::uint64_t> compact_store(FileSystem& file_system, WallTime first_recent_time = WallTime::max()) {
  static std::uint64_t seed = 100;
  ASSIGN_OR_RETURN(const auto backend, open_directory_backend(file_system, "store", {.seed = ++seed}));
  return compact_records(*backend, [&](WallTime time) { return time >= first_recent_time; });
}

/// Returns the text of each permanent record by its key.
std::map<std::string, std::string> read_records(SimulatedDisk& disk) {
  const auto observer = disk.mount_observer();
  const auto backend = require_value(open_directory_backend(*observer, "store", {.is_read_only = true}));
  std::map<std::string, std::string> records;
  for (const std::string area : {"ledger", "marks", "history", "log"}) {
    for (const std::string& directory : require_value(backend->list_entries(area))) {
      for (const std::string& name : require_value(backend->list_entries(fmt::format("{}/{}", area, directory)))) {
        const std::string key = fmt::format("{}/{}/{}", area, directory, name);
        records[key] = require_value(backend->read_record(key)).value();
      }
    }
  }
  return records;
}

class RecordCompactionTest : public testing::Test {
 protected:
  RecordCompactionTest() {
    const auto ground = start_ground(1);
    for (int index = 0; index < kFileCount; ++index) require_value(make_file(index).deliver_file(*ground));
  }

  std::unique_ptr<GuardedStore> start_ground(NodeId node) {
    auto ground = std::make_unique<GuardedStore>(make_directory_location(*file_system_, "store"), StorePosition(),
                                                 DeliveryStoreSettings{.seed = node}, node);
    ground->set_known_stores({}, /*is_urgent=*/true, kStartTime);
    return ground;
  }

  std::string read_file(const std::string& key) {
    return std::string(as_string_view(require_value(read_whole_file(*file_system_, "store/.crossflow/" + key))));
  }

  SimulatedDisk disk_{1};
  const std::unique_ptr<SimulatedFileSystem> file_system_ = disk_.mount_file_system();
};

TEST_F(RecordCompactionTest, PacksEachOldRecordOnceAndOnlyWithThoseOfItsTenant) {
  const auto expected_records = read_records(disk_);
  EXPECT_EQ(compact_store(*file_system_, kStartTime + 4s), 4 * kRecordCountPerRelease);
  EXPECT_EQ(read_file("ledger/even/0.json"), read_file("ledger/even/2.json"));
  EXPECT_FALSE(find_packed_record(read_file("ledger/even/0.json"), "ledger/odd/1.json"));
  EXPECT_EQ(read_file("ledger/even/4.json"), expected_records.at("ledger/even/4.json"));
  EXPECT_EQ(compact_store(*file_system_), 2 * kRecordCountPerRelease);
  EXPECT_EQ(compact_store(*file_system_), 0);
  EXPECT_EQ(read_records(disk_), expected_records);
  for (const auto& [key, text] : expected_records) EXPECT_EQ(find_packed_record(read_file(key), key), text) << key;
}

TEST_F(RecordCompactionTest, PowerLossAtAnyOperationChangesNoRecord) {
  const auto expected_records = read_records(disk_);
  int failing_index = 0;
  for (bool has_failed = true; has_failed; ++failing_index) {
    SimulatedDisk disk = disk_.take_snapshot();
    const auto file_system = disk.mount_file_system();
    file_system->set_operation_hook([&, index = 0](std::string_view, const std::string&) mutable {
      if (index++ == failing_index) disk.lose_power();
      return Result<>();
    });
    has_failed = !compact_store(*file_system);
    ASSERT_EQ(read_records(disk), expected_records) << "operation " << failing_index;
    ASSERT_TRUE(compact_store(*disk.mount_file_system()));
    ASSERT_EQ(read_records(disk), expected_records) << "operation " << failing_index;
  }
  EXPECT_GT(failing_index, 2 * kFileCount * kRecordCountPerRelease);
}

TEST_F(RecordCompactionTest, NoFileIdIsReleasedAgainWhetherItsPackedRecordIsIntactDamagedOrLost) {
  const LedgerRecord expected_record = require_value(make_file(0).deliver_file(*start_ground(2)));
  require_value(compact_store(*file_system_));
  for (const char* path : {"store/even", "store/odd"}) require_value(remove_tree(*file_system_, path));
  const auto ground = start_ground(3);
  EXPECT_EQ(make_file(0).deliver_file(*ground), expected_record);

  const auto pack = require_value(file_system_->open_file("store/.crossflow/ledger/odd/1.json", OpenMode::Write));
  require_value(pack->write_bytes(100, as_byte_view("damage")));
  EXPECT_THAT(describe_result(make_file(3).deliver_file(*ground)), HasSubstr("invalid ledger record"));

  require_value(file_system_->remove_path("store/.crossflow/ledger/even/2.json"));
  EXPECT_THAT(describe_result(make_file(2).deliver_file(*ground)), HasSubstr("lost the record of even/2"));
  for (const char* path : {"store/even", "store/odd"}) EXPECT_EQ(file_system_->has_path(path), false);
}

TEST(RecordPackTest, HoldsIncompressibleRecordsOfTheLargestSize) {
  const std::vector<StoreRecord> records{
      {"log/a/b", std::string(as_string_view(generate_content(1, kMaxPackedRecordBytes)))}};
  EXPECT_TRUE(find_packed_record(require_value(encode_record_pack(records)), "log/a/b") == records[0].text);
}

}  // namespace
}  // namespace crossflow
