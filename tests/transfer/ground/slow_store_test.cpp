// One of three stores needs seconds for each write. Its segments wait on the ground node's scratch disk.
#include "base/wire/protobuf_bytes.hpp"
#include "tests/transfer/transfer_network.hpp"
#include "transfer/format/status_format.pb.h"
#include "transfer/ground/slow_store_detector.hpp"
#include "transfer/ground/store_queue.hpp"
#include "transfer/ground/stream_assembly.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kSlowStore = 1;
constexpr std::uint64_t kMemoryBytes = 2'000'000;

class SlowStoreTest : public testing::Test {
 protected:
  explicit SlowStoreTest(std::optional<std::uint64_t> queue_bytes = std::nullopt)
      : network_({.ground_count = 1,
                  .store_directories = {"store-a", "store-b", "store-c"},
                  .sender = {.express_file_bytes = 200'000},
                  .receiver = {.max_store_backlog_bytes = kMemoryBytes,
                               .max_store_queue_bytes = queue_bytes,
                               .max_small_file_bytes = 200'000,
                               .store_names = {"store-a", "store-b", "store-c"}}}) {
    set_write_duration("store-b", 700ms);
  }

  /// The store writes one segment of a large file at a time. Small files and probes stay fast.
  void set_write_duration(const std::string& store, Duration duration) {
    ground_.store_file_system->set_operation_hook([=, this](std::string_view operation, const std::string& path) {
      // Only the store that a large file's ID names has space for it.
      if (operation == "statfs" && path.starts_with("store"))
        return Result<>(make_error(ErrorCode::NoSpace, "{} is full", path));
      const std::size_t offset = path.find("/large-");
      if (offset == std::string::npos) return Result<>();
      if (operation == "resize" && !path.starts_with(network_.settings.store_directories.at(path[offset + 7] - '0')))
        return Result<>(make_error(ErrorCode::NoSpace, "cannot allocate {}", path));
      if (operation == "write" && path.starts_with(store)) {
        store_idle_time_ = std::max(store_idle_time_, network_.now) + duration;
        ground_.blocking_executor->block_running_job(store_idle_time_ - network_.now);
      }
      return Result<>();
    });
  }

  TestFile submit_file(std::size_t store_index, std::uint64_t size) {
    ++file_count_;
    const std::string prefix = size > 200'000 ? fmt::format("large-{}", store_index) : "small";
    return network_.submit_file({fmt::format("{}-{}", prefix, file_count_), size, file_count_});
  }

  [[nodiscard]] const ReceiverCounters& get_counters() const { return ground_.receiver->get_counters(); }

  [[nodiscard]] std::vector<ComponentFault> list_faults() const {
    std::vector<ComponentFault> faults;
    ground_.receiver->add_faults(faults);
    return faults;
  }

  /// Returns the largest size of the scratch directory.
  std::uint64_t run_without_backpressure(Duration duration) {
    std::uint64_t max_scratch_bytes = 0;
    EXPECT_FALSE(network_.run_until(
        [&] {
          max_scratch_bytes = std::max(max_scratch_bytes, get_counters().store_queue_bytes);
          return ground_.receiver->is_backlogged();
        },
        duration));
    return max_scratch_bytes;
  }

  void expect_single_transmission(const TestFile& file) {
    set_write_duration("store-b", 0s);
    EXPECT_TRUE(network_.deliver_file(file, 2min));
    EXPECT_EQ(get_counters().non_innovative_symbols, 0);
    EXPECT_EQ(network_.decoded_bytes[file.file_id], file.size);
    network_.run_for(2s);
    EXPECT_EQ(measure_tree_bytes(ground_.scratch_disk, "scratch"), 0);
    EXPECT_EQ(get_counters().store_queue_bytes, 0);
  }

  TransferNetwork network_;
  TransferNetwork::Ground& ground_ = network_.grounds[0];
  std::uint64_t file_count_ = 0;
  TimePoint store_idle_time_;
};

TEST_F(SlowStoreTest, SegmentsWaitOnDiskAndDelayNoOtherFile) {
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  run_without_backpressure(25s);
  EXPECT_EQ(network_.decoded_bytes[file.file_id], file.size);
  EXPECT_GT(measure_tree_bytes(ground_.scratch_disk, "scratch"), 5 * kMemoryBytes);
  EXPECT_TRUE(network_.deliver_file(submit_file(0, 100'000), 1s));
  EXPECT_TRUE(network_.deliver_file(submit_file(0, 1'000'000), 2s));
  expect_single_transmission(file);
}

TEST_F(SlowStoreTest, FaultNamesTheStoreUntilItsQueueIsEmpty) {
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  network_.run_for(9s);
  EXPECT_TRUE(list_faults().empty());
  network_.run_for(16s);
  ASSERT_EQ(list_faults().size(), 1);
  EXPECT_EQ(list_faults()[0].component, "slow store 1");
  EXPECT_TRUE(list_faults()[0].message.starts_with("store-b: "));
  EXPECT_EQ(get_counters().slow_stores, 1);
  expect_single_transmission(file);
  EXPECT_TRUE(list_faults().empty());
}

TEST_F(SlowStoreTest, RestartedSourceSendsNoQueuedSegmentAgain) {
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  network_.run_for(25s);
  network_.restart_source();
  network_.run_for(10s);
  expect_single_transmission(file);
}

TEST_F(SlowStoreTest, SourceSendsTheQueueAgainAfterACrashOfTheGroundNode) {
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  network_.run_for(25s);
  network_.restart_ground(0);
  EXPECT_TRUE(network_.deliver_file(file));
  EXPECT_GT(network_.decoded_bytes[file.file_id], file.size);
}

TEST_F(SlowStoreTest, DamagedScratchFileIsSentAgain) {
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  network_.run_for(25s);
  ASSERT_GT(get_counters().store_queue_bytes, 0);
  const auto scratch = ground_.scratch_disk.mount_observer();
  const std::string path = "scratch/" + scratch->list_directory("scratch").value().back();
  ASSERT_TRUE(scratch->open_file(path, OpenMode::Write).value()->write_bytes(50'000, as_byte_view("damage")));
  set_write_duration("store-b", 0s);
  EXPECT_TRUE(network_.deliver_file(file));
  EXPECT_EQ(get_counters().corrupt_segments, 1);
}

TEST_F(SlowStoreTest, RemovedScratchDirectoryIsCreatedAgain) {
  network_.run_for(1s);
  ASSERT_TRUE(remove_tree(*ground_.scratch_disk.mount_observer(), "scratch"));
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  EXPECT_GT(run_without_backpressure(25s), 5 * kMemoryBytes);
  expect_single_transmission(file);
}

TEST_F(SlowStoreTest, FaultNamesTheErrorOfAnUnusableScratchDirectory) {
  network_.run_for(1s);
  const auto scratch = ground_.scratch_disk.mount_observer();
  ASSERT_TRUE(remove_tree(*scratch, "scratch"));
  ASSERT_TRUE(scratch->open_file("scratch", OpenMode::Create));
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  const auto has_fault = [&] { return std::ranges::count(list_faults(), "scratch", &ComponentFault::component) > 0; };
  EXPECT_TRUE(network_.run_until(has_fault, 9s));
  set_write_duration("store-b", 0s);
  EXPECT_TRUE(network_.deliver_file(file, 2min));
  EXPECT_FALSE(has_fault());
}

TEST_F(SlowStoreTest, UrgentFileOvertakesTheQueue) {
  submit_file(kSlowStore, 15'000'000);
  network_.run_for(14s);
  ASSERT_GT(get_counters().store_backlog_bytes, 10'000'000);
  const TestFile urgent{"large-1-urgent", 300'000, /*seed=*/1, Priority::Urgent};
  EXPECT_TRUE(network_.deliver_file(network_.submit_file(urgent), 9s));
  EXPECT_GT(get_counters().store_backlog_bytes, 5'000'000);
}

TEST_F(SlowStoreTest, QueuedSegmentsMoveToAnotherStoreDuringAnOutage) {
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  network_.run_for(15s);
  ground_.store_file_system->set_operation_hook([](std::string_view, const std::string& path) {
    return path.starts_with("store-b") ? make_error(ErrorCode::Unavailable, "cannot reach {}", path) : Result<>();
  });
  run_without_backpressure(1min);
  EXPECT_TRUE(network_.deliver_file(file, 0s));
  EXPECT_LT(network_.decoded_bytes[file.file_id], 1.3 * file.size);
}

TEST_F(SlowStoreTest, FullScratchDiskHoldsTheFileInsteadOfTheCredit) {
  ground_.scratch_disk.set_faults({.is_full = true});
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  EXPECT_EQ(run_without_backpressure(15s), 0);
  EXPECT_TRUE(network_.deliver_file(submit_file(0, 1'000'000), 2s));
  set_write_duration("store-b", 0s);
  EXPECT_TRUE(network_.deliver_file(file));
}

class FullStoreQueueTest : public SlowStoreTest {
 protected:
  static constexpr std::uint64_t kQueueBytes = 6'000'000;
  FullStoreQueueTest() : SlowStoreTest(kQueueBytes) {}
};

TEST_F(FullStoreQueueTest, HoldsOnlyTheLargeFilesOfThatStore) {
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  EXPECT_LE(run_without_backpressure(20s), kQueueBytes);
  EXPECT_LT(network_.decoded_bytes[file.file_id], 15'000'000);
  const TestFile next_file = submit_file(kSlowStore, 30'000'000);
  EXPECT_TRUE(network_.deliver_file(submit_file(0, 100'000), 1s));
  EXPECT_TRUE(network_.deliver_file(submit_file(0, 1'000'000), 3s));
  EXPECT_LE(run_without_backpressure(20s), kQueueBytes);
  EXPECT_EQ(get_counters().deferred_segments, 0);
  set_write_duration("store-b", 0s);
  EXPECT_TRUE(network_.deliver_file(next_file, 2min));
  expect_single_transmission(file);
}

TEST_F(FullStoreQueueTest, DefersTheFileOfASourceThatIgnoresTheHold) {
  network_.reply_filter = [](Bytes& payload) {
    auto reply = parse_protobuf<status_format::Reply>(payload).value();
    for (status_format::StreamReport& report : *reply.mutable_streams()) report.clear_is_queue_full();
    payload = encode_protobuf(reply);
    return true;
  };
  const TestFile file = submit_file(kSlowStore, 25'000'000);
  EXPECT_LE(run_without_backpressure(30s), kQueueBytes);
  EXPECT_GT(get_counters().deferred_segments, 0);
  set_write_duration("store-b", 0s);
  EXPECT_TRUE(network_.deliver_file(file, 2min));
}

TEST(StoreOutageTest, ErrorsDoNotGrowWithTheWaitingFiles) {
  TransferNetwork network({.ground_count = 1, .symbols_per_step = 64});
  network.store_disk.set_faults({.is_full = true});
  for (int index = 0; index < 3000; ++index) network.submit_file({std::to_string(index), 100});
  network.run_for(20s);
  const std::uint64_t error_count = network.sum_counter(&ReceiverCounters::store_errors);
  const std::uint64_t request_bytes = network.get_sender().get_counters().request_bytes;
  network.run_for(60s);
  EXPECT_LT(network.sum_counter(&ReceiverCounters::store_errors) - error_count, 60 * 300);
  EXPECT_LT(network.get_sender().get_counters().request_bytes - request_bytes, 60 * 10'000);
  network.store_disk.set_faults({});
  EXPECT_TRUE(network.run_until([&] { return network.finished_file_ids.size() == 3000; }, 5s));
}

TEST(SegmentQueueTest, DividesAStoreByWeightAndMixesTenantsInABatch) {
  const auto assembly = std::make_shared<StreamAssembly>(/*stream_id=*/1, SymbolFormat{}, /*observer=*/nullptr);
  SegmentQueue queue({.job_count = 1, .batch_size = 40, .batch_bytes = 1 << 30});
  for (const auto& [tenant, weight] : {std::pair("alpha", 1.0), std::pair("beta", 3.0)}) {
    for (int count = 0; count < 100; ++count)
      queue.add_task({.assembly = assembly, .tenant = tenant, .backlog_bytes = 1000, .weight = weight});
  }
  EXPECT_EQ(std::ranges::count(queue.start_job(TimePoint(1s)).tasks, "alpha", &SegmentTask::tenant), 10);
  EXPECT_EQ(queue.get_waiting_bytes("beta"), 70'000);
  EXPECT_FALSE(queue.get_start_time());
}

TEST(SlowStoreDetectorTest, BlamesNoSingleStoreIfMostAreSlow) {
  SlowStoreDetector detector(/*store_count=*/3);
  std::vector<ComponentFault> faults;
  detector.update_delays({{0, {11s, 11s}}, {1, {4s, 4s}}, {2, {0s, 10ms}}}, {});
  detector.add_faults({"a", "b", "c"}, faults);
  detector.update_delays({{0, {6s, 11s}}, {1, {0s, 10ms}}, {2, {0s, 10ms}}}, {});
  detector.add_faults({"a", "b", "c"}, faults);
  ASSERT_EQ(faults.size(), 2);
  EXPECT_EQ(faults[0].component, "slow storage");
  EXPECT_EQ(faults[1].component, "slow store 0");
}

}  // namespace
}  // namespace crossflow
