#include "storage/store/release_log.hpp"

#include <gtest/gtest.h>

#include "storage/store/file_id_marks.hpp"
#include "storage/store/guarded_store.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/storage/test_support.hpp"

namespace crossflow {
namespace {

class ReleaseLogTest : public testing::Test {
 protected:
  /// Entry `index` has one release at kStartTime + `index` seconds.
  void write_chain(std::uint64_t start_time_ms, int entry_count) {
    ReleaseLogWriter writer(*backend_, "acme", {.node = 1, .start_time_ms = start_time_ms});
    LedgerRecord record{file_.key, file_.release, "w1"};
    for (int index = 0; index < entry_count; ++index, record.release->release_time += 1s)
      require_value(writer.append_items({&record, 1}));
  }

  ReleaseLogPage read_page(std::optional<WallTime> start_time = {}) {
    operation_count_ = 0;
    file_system_->set_operation_hook(
        [&](std::string_view, const std::string&) { return ++operation_count_, Result<>(); });
    ReleaseLogReader reader(*backend_, "acme", parse_mark(cursor_), start_time, /*thread_count=*/1);
    ReleaseLogPage page;
    require_value(reader.extend_page(page));
    cursor_ = encode_mark(reader.get_cursor());
    return page;
  }

  SimulatedDisk disk_{1};
  std::unique_ptr<SimulatedFileSystem> file_system_ = disk_.mount_file_system();
  std::unique_ptr<StoreBackend> backend_ = require_value(open_directory_backend(*file_system_, "store", {}));
  SampleFile file_{{"acme", "scene"}, 1, 10};
  std::string cursor_;
  int operation_count_ = 0;
};

TEST_F(ReleaseLogTest, CursorAndPollStaySmallAfterManyRestarts) {
  for (int index = 0; index < 30; ++index) write_chain(index, 40);
  const ReleaseLogPage page = read_page();
  EXPECT_FALSE(page.is_last);
  EXPECT_EQ(page.releases.size() + read_page().releases.size(), 1200U);
  EXPECT_TRUE(read_page().releases.empty());
  EXPECT_LE(operation_count_, 37);
  EXPECT_EQ(parse_mark(cursor_).size(), kMaxChainCountPerNode);
}

TEST_F(ReleaseLogTest, StartTimeTakesALogarithmicNumberOfReads) {
  write_chain(1, 1000);
  EXPECT_EQ(read_page(kStartTime + 998s).releases.size(), 2U);
  EXPECT_LT(operation_count_, 80);
}

TEST_F(ReleaseLogTest, ReportsExpiredEntriesAndContinues) {
  write_chain(1, 10);
  for (int number = 1; number <= 4; ++number)
    require_value(backend_->remove_record(fmt::format("log/acme/1-1-0-{:012}", number)));
  const ReleaseLogPage page = read_page();
  EXPECT_EQ(page.releases.size(), 6U);
  EXPECT_EQ(page.losses.size(), 1U);
}

TEST_F(ReleaseLogTest, ReportsEntriesThatWereRemovedAfterTheCursor) {
  write_chain(1, 5);
  for (const int number : {2, 3, 1}) {
    require_value(backend_->remove_record(fmt::format("log/acme/1-1-0-{:012}", number)));
    cursor_ = encode_mark({{{1, 1, 0}, 1}});
    const ReleaseLogPage page = read_page();
    EXPECT_EQ(page.releases.size(), number == 2 ? 3U : 2U);
    EXPECT_EQ(page.losses.size(), 1U);
  }
}

TEST_F(ReleaseLogTest, ReceiptImpliesAnEntryAfterAPowerLossAtAnyOperation) {
  for (int operation_index = 0, remaining_count = -1; remaining_count < 0; ++operation_index) {
    SimulatedDisk disk(operation_index);
    remaining_count = operation_index;
    for (std::uint64_t seed = 0;; ++seed) {
      ASSERT_LT(seed, 2U);
      const auto process = disk.mount_file_system();
      process->set_operation_hook([&](std::string_view, const std::string&) {
        if (remaining_count-- == 0) disk.lose_power();
        return Result<>();
      });
      GuardedStore store(make_directory_location(*process, "store"), {}, {.seed = seed}, /*node=*/1);
      if (file_.deliver_file(store)) break;
    }
    disk.lose_power();
    file_system_ = disk.mount_file_system();
    backend_ = require_value(open_directory_backend(*file_system_, "store", {}));
    cursor_.clear();
    ASSERT_FALSE(read_page().releases.empty()) << operation_index;
  }
}

}  // namespace
}  // namespace crossflow
